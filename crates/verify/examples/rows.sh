# rows.sh ROW FIRST_SEED STORMS TRY... : each repeat takes the next range of seeds, and the table pools them all.
E=crates/verify/examples; row=$1; n=$(ls -d in-$row-* 2>/dev/null | wc -l); seed=$(($2 + n * $3)); runs=$3; shift 3
target/quick/larkspur bench inputs --rows $row --seed $seed --runs $runs --out in-$row-$n >/dev/null 2>&1
ls -d in-$row-$n/inputs/* | xargs -P32 -n2 python3 $E/split.py g-$row-$n
for t in "$@"; do TRY=$t J=32 python3 $E/run.py run target/quick/examples/one part.json 0 $(ls -d g-$row-$n/* | grep -E -- "${DEEP:--d(2[4-9]|[34].)-}" | awk -F-n '{print $NF,$0}' | sort -rn | cut -d' ' -f2)
  mkdir -p $row; python3 -c "
import json,os;p='$row/$t.json';r=json.load(open(p)) if os.path.exists(p) else {};json.dump(r|json.load(open('part.json')),open(p,'w'))"; done
python3 $E/run.py show $(ls ../candidate/$row/old.json ../start/$row/*.json 2>/dev/null) $(for t in "$@"; do echo $row/$t.json; done) | sed -E 's/ +/ /g; s/ (pan|bl|othe) ?0//g; s/ reas ?[0-9]+//; s/rest ?/R/; s/oper ?/O/; s/refu ?/F/; s/miss ?//; s/p50 //; s/MW//'
