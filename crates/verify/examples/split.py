#!/usr/bin/env python3
# split.py OUT storms... : one folder per independent group with a fault
import json,sys,os
from pathlib import Path
out=Path(sys.argv[1])
for f in map(Path,sys.argv[2:]):
    g=json.load(open(f/'grid.json')); s=json.load(open(f/'scenario.json'))
    free={x['id'] for x in g['sources'] if 'capacity_kw' not in x}
    p={}
    def r(x):
        while p.setdefault(x,x)!=x: p[x]=p[p[x]]; x=p[x]
        return x
    for w in g['switches']:
        for e in w['ends']:
            if e not in free: p[r(e)]=r(w['id'])
    def ev(e): return r(e.get('switch') or e.get('section'))
    roots=list(dict.fromkeys(ev(e) for e in s['events']))
    for n,root in enumerate(roots):
        sw=[w for w in g['switches'] if r(w['id'])==root]; ends={e for w in sw for e in w['ends']}
        gg=dict(g,switches=sw,sources=[x for x in g['sources'] if x['id'] in ends],sections=[x for x in g['sections'] if x['id'] in ends])
        dep={x['id']:0 for x in gg['sources']}; ch=True
        while ch:
            ch=False
            for w in sw:
                if w['normal']=='closed':
                    for a,b in (w['ends'],w['ends'][::-1]):
                        if a in dep and b not in dep: dep[b]=dep[a]+1; ch=True
        if len(sw)>330 or max(dep.values())<24: continue
        d=out/f"{f.name}-{n}-d{max(dep.values())}-n{len(sw)}"; d.mkdir(parents=True,exist_ok=True)
        json.dump(gg,open(d/'grid.json','w')); json.dump(dict(s,events=[e for e in s['events'] if ev(e)==root]),open(d/'scenario.json','w'))
