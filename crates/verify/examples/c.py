from s import *
N,R=load(sys.argv[1],sys.argv[2:])
def B(x): return {(f['section'],s['section']):s['back_ms']-f['at_ms'] for f in x['faults'] for s in f['sections'] if s['back_ms']}
for p,r in zip(sys.argv[2:],R):
    D=[];A=[]
    for n in N:
        a,b=B(R[0][n]),B(r[n]); d=[max(-500,min(500,b[k]-a[k])) for k in a if k in b]
        if d: D.append(st.mean(d)); A.append(st.mean(b.values()))
    print(f"{p:36} {st.mean(A):.0f} {st.mean(D):.0f}±{st.pstdev(D)/len(D)**.5:.0f}",sum(r[n]['figures']['harness']['datagrams'] for n in N)//1000)
