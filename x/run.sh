. ../candidate/x/lib.sh
if [ ! -f $S/out ]; then {
up ../candidate
WARM=12 ph 400000 5 a=0 a=1 a=0 a=1 a=0 a=0,prof1=0
ph 1000 5 a=0 a=0
H=1 WARM=12 ph 2500000 6 a=0 prof3=0;  awk '/^Udp: [0-9]/{print " rcvbuferr",$6}' /proc/net/snmp; python3 -c "
import json;print([(x['p99Ms']) for x in json.load(open('$S/b.json'))['timeline']])"
down
python3 $X/top.py $S/prof1.txt . 60 | grep -v ^INC; python3 $X/top.py $S/prof3.txt . 25 | grep -v ^INC
for i in 1 2 3; do for v in start candidate; do (echo $v $(java -XX:+UseZGC -Xms3g -Xmx3g -XX:+AlwaysPreTouch -cp $S/$v:../$v/target/launcher/seatlog.jar io.seatlog.applier.ApplierBenchmark 400000 30 RECENT | cut -c1-34)) ; done; done
sc 0-15 candidate --scenario kill-one --duration 32s & sc 16-31 candidate --scenario pause --duration 32s; wait $!
sc 0-15 candidate --scenario stutter --duration 32s & sc 16-31 candidate --loss 0.05 --duration 32s; wait $!
} > $S/out 2>&1; fi; emit
