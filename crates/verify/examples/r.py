# r.py NAME PROG dirs...   (results cached in res/NAME/)
import json,sys,os,subprocess,tempfile
from concurrent.futures import ThreadPoolExecutor
name,prog=sys.argv[1:3]; os.makedirs('res/'+name,exist_ok=True)
def one(d):
    o=f'res/{name}/{os.path.basename(d)}.json'
    if os.path.exists(o): return
    f=[d+'/grid.json',d+'/scenario.json']
    if 'one-' in prog: t=subprocess.run([prog,d,'0'],capture_output=True,text=True).stdout
    else:
      with tempfile.TemporaryDirectory(dir='.') as x:
        own=subprocess.run([prog,'sim',*f,'--out',x],capture_output=True).returncode
        t=subprocess.run(['larkspur','check','--json',*f,x],capture_output=True,text=True).stdout
    r=json.loads(t); r={k:r.get(k) for k in('violations','figures','faults','verdicts','failure')}
    if 'one-' not in prog: r['own']=own
    json.dump(r,open(o,'w'))
with ThreadPoolExecutor(int(os.environ.get('J',9))) as p: list(p.map(one,sorted(sys.argv[3:],key=lambda d:-int(d.split('-n')[-1]))))
