# s.py PREFIXRE names...
import json,sys,os,re,statistics as st,collections as C
def kind(v):
    p=v['promise']
    if p=='refuse': return 'refuse' if v['late'] else 'reason'
    return p if p in('restore','operator') else 'other'
def fs(r,ks): return {(kind(v),(re.search(r'"(S\d+F\d+|[^"]+)',v['sentence']) or [0,0])[1]) for v in r['violations'] if kind(v) in ks}
def load(pre,ps):
    N=sorted(n for n in set.intersection(*[set(os.listdir('res/'+p)) for p in ps]) if re.match(pre,n))
    return N,[{n:json.load(open(f'res/{p}/{n}')) for n in N} for p in ps]
def dark(x):
    return sum(s['load_kw']*min(5000,(s['back_ms'] or 1e9)-f['at_ms'])/1e6 for f in x['faults'] for s in f['sections'] if not s['faulted'])
if __name__=='__main__':
  ps=sys.argv[2:]; N,R=load(sys.argv[1],ps); print(len(N),'groups',len({n.split('-')[1] for n in N}),'storms')
  for p,r in zip(ps,R):
    F=lambda f:[f(r[n]) for n in N]; E=lambda f:st.pstdev([f(r[n])-f(R[0][n]) for n in N])*len(N)**.5
    M=lambda x:len(fs(x,('restore','operator','refuse'))); K=lambda x:x['figures']['on_time_kw']/1e3; G=lambda k:sum(F(lambda x:x['figures'][k]))
    T=lambda x:min(x['figures']['time_to_restore_ms']['p50'] or 0,6000)/len(N)
    L=C.Counter()
    for n in N: L.update(r[n]['figures']['lost_kw'])
    print(f"{p:14} st{len({n.split('-')[1] for n in N if M(r[n])})} miss {sum(F(M))}±{E(M):.0f} "+' '.join(f"{k[:4]}{sum(F(lambda x:len(fs(x,[k]))))}" for k in('restore','operator','refuse','reason','other'))+f" cases{sum(F(lambda x:len(x['violations'])))} {G('on_time_kw')/G('restorable_kw'):.2%} {sum(F(K)):.0f}±{E(K):.0f}/{G('restorable_kw')/1e3:.0f}MW t{sum(F(T)):.0f}±{E(T):.0f} ops{sum(F(lambda x:sum(len(f['moves']) for f in x['faults'] or [])))} bl{G('blinked_untouched_kw'):.0f} dr{G('dropped_kw'):.0f} {sum(F(lambda x:x['figures']['harness']['datagrams']))/1e6:.2f}M",{k[:10]:round(v/1e3) for k,v in sorted(L.items())})
