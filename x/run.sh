. ../candidate/x/lib.sh
fr(){ f=$S/f; timeout 200 ../$1/bin/seatlog bench --json --warmup 5s --duration 57s --faults $X/faults.csv > $f 2>$f.e; python3 -c "
import json
j=json.load(open('$f')); t=j['timeline']
print('$1',{k:j[k] for k in ('refused','unknown','retried','violations')},'cores %.2f'%(j['replicaCpuSeconds']/j['durationSeconds']),'; '.join('%s p99 %.0f max %.0f'%(n,sorted(x['p99Ms'] for x in t[a:b])[(b-a)//2],max(x['maxMs'] for x in t[a:b])) for n,a,b in (('calm',1,12),('1%',13,20),('5%',21,29),('stutter',33,39),('pause',41,46),('resume',46,52),('kill',53,58))))" || tail -3 $f.e; }
if [ ! -f $S/out ]; then {
fr candidate; fr start; fr candidate; fr start
for i in 1 2; do for v in crc same oneload noverify noseq; do d=candidate; [ $v = crc ] && d=start; echo $v $(java -XX:+UseZGC -Xms3g -Xmx3g -XX:+AlwaysPreTouch -cp $S/$v:../$d/target/launcher/seatlog.jar io.seatlog.applier.ApplierBenchmark 400000 25 RECENT 2>&1| cut -c1-34); done; done
} > $S/out 2>&1; fi; emit
