#!/usr/bin/env python3
# run.py run PROG OUT seeds dirs... | show A B..
import json,sys,os,subprocess,re,statistics as st
from concurrent.futures import ThreadPoolExecutor
def kind(v):
    p=v['promise']
    if p=='refuse': return 'refuse' if ('busy at' in v['sentence'] or 'no_capacity' in v['sentence']) else 'reason'
    return p if p in('restore','operator') else 'other'
def fs(r,ks): return {(kind(v),(re.search(r'"(S\d+F\d+|[^"]+)',v['sentence']) or [0,0])[1]) for v in r['violations'] if kind(v) in ks}
def show(ps):
    R=[json.load(open(p)) for p in ps]; N=sorted(set.intersection(*map(set,R))); print(len(N),'runs')
    for p,r in zip(ps,R):
        F=lambda f:[f(r[n]) for n in N]; E=lambda f:st.pstdev([f(r[n])-f(R[0][n]) for n in N])*len(N)**.5
        M=lambda x:len(fs(x,('restore','operator','refuse'))); K=lambda x:x['figures']['on_time_kw']/1e3; G=lambda k:sum(F(lambda x:x['figures'][k]))
        storms=len({(n.split('-')[1],n.split('/')[1]) for n in N if M(r[n])})
        t=[x for x in F(lambda x:x['figures']['time_to_restore_ms']['p50']) if x]; ops=sum(F(lambda x:(x['figures']['operations_per_fault']['p50'] or 0)+(x['figures']['operations_per_fault']['max'] or 0)))
        print(f"{os.path.basename(p)[:-5]:22} st{storms:3} miss{sum(F(M)):4}±{E(M):2.0f} "+' '.join(f"{k[:4]}{sum(F(lambda x:len(fs(x,[k])))):3}" for k in('restore','operator','refuse','reason','other'))+f" pan{sum(F(lambda x:bool(x['failure'] and not x['violations'])))} {G('on_time_kw')/max(1,G('restorable_kw')):.2%} {sum(F(K)):.0f}±{E(K):.0f}MW p50 {st.median(t or [0]):.0f} ops{ops:.0f} bl{G('blinked_untouched_kw'):.0f} dr{G('dropped_kw'):.0f} {sum(F(lambda x:x['figures']['harness']['datagrams']))/1e6:.1f}M")
if sys.argv[1]=='show': show(sys.argv[2:])
else:
    prog,out,seeds=sys.argv[2:5]
    def one(j): return os.path.basename(j[0])+'/'+j[1],json.loads(subprocess.run([prog,*j],capture_output=True,text=True).stdout)
    with ThreadPoolExecutor(int(os.environ.get('J',16))) as p: json.dump(dict(p.map(one,[(d,s) for s in seeds.split(',') for d in sys.argv[5:]])),open(out,'w'))
