. ../candidate/x/lib.sh
if [ ! -f $S/out ]; then {
sysctl net.core.rmem_max
up ../candidate
WARM=14 ph 400000 5 tick=3000 tick=0 tick=2000 tick=4000 tick=3000,light=0 light=1,poll=0 poll=1,gso=0 gso=1,a=1 a=0,b=5000 b=0 prof1=0
ph 1000 5 tick=3000 tick=0 tick=4000 tick=3000,poll=0 poll=1
(sleep 14; mon 4 > $S/m) & H=1 WARM=5 ph 2500000 6 tick=3000 prof3=0; cat $S/m
down
for t in transport protocol 'executor|dedup' api; do python3 $X/top.py $S/prof1.txt "^\[(seatlog-)?($t)" 22 | grep -v Worker.l; done; python3 $X/top.py $S/prof3.txt . 45 | grep -v ^INC
up ../start; WARM=8 ph 400000 6 a=0 a=0; down
for i in 1 2 3; do for v in start candidate; do (echo $v $(taskset -c $((i*8+${#v}/9*4))-$((i*8+${#v}/9*4+3)) java -XX:+UseZGC -Xms3g -Xmx3g -XX:+AlwaysPreTouch -cp $S/$v:../$v/target/launcher/seatlog.jar io.seatlog.applier.ApplierBenchmark 400000 30 RECENT | cut -c1-40)) ; done; done
PIN="taskset -c 0-15"; K=tick=2000,gso=1,cover=32 JO="-Dx.oneloop=true -Dx.api=1" up ../proto
(sleep 12; mon 12 > $S/m) & k=tick=2000,gso=1,cover=32; ph 1000000 6 $k tick=0 $k tick=4000,cover=32 $k | cut -c1-210; wait $!; cat $S/m; grep -hE 'WARN|ERROR|Suspected' $S/cl/*.log | cut -c12-130 | tail -8; down
} > $S/out 2>&1; fi; emit
