export S=/tmp/s JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64; export PATH=$JAVA_HOME/bin:$PATH; X=$(cd ../candidate/x; pwd); mkdir -p $S
down(){ [ -f $S/cl.pid ] || return 0; p=$(cat $S/cl.pid); kill $p; while kill -0 $p 2>/dev/null; do sleep .2; done; rm $S/cl.pid; }
up(){ down; rm -rf $S/cl; echo "${K:-a=0}" > $S/knobs; ln -sfn $(realpath $1) $S/cur; shift
JAVA_TOOL_OPTIONS="-Dx.file=$S/knobs $JO" $PIN $S/cur/bin/seatlog cluster --data-dir $S/cl --base-port 20000 "$@" > $S/cl.log 2>&1 &
echo $! > $S/cl.pid
for i in $(seq 90); do n=0; for p in 0 1 2 3 4; do curl -sf -o /dev/null 127.0.0.1:2000$p/health/ready && n=$((n+1)); done; [ $n = 5 ] && ! ls $S/cl/*/warmup-* >/dev/null 2>&1 && break; sleep 1; done; echo "up $(readlink $S/cur) after $i s"; }
ph(){ echo "# $1"; timeout 150 $PIN python3 $X/ph.py "$@"; }
mon(){ for i in $(seq $1); do sleep 3; for p in 0 1 2 3 4; do curl -s -m 1 127.0.0.1:2000$p/metrics | awk '/^seatlog_(execution_lag_seconds|queue_delay_seconds|recoveries_total|relayed_peers) /{printf "%.2g ",$2}'; echo -n '|'; done; awk '/^Udp: [0-9]/{print " rcvbuferr",$6}' /proc/net/snmp; done; }
emit(){ n=$(cat $S/n 2>/dev/null || echo 0); echo $((n+1)) > $S/n; tail -c +$((n*1950+1)) $S/out | head -c 1950; }
getap(){ mvn -q -B dependency:get -Dartifact=tools.profiler:async-profiler:4.6 && mkdir -p $S/ap && (cd $S/ap; jar xf ~/.m2/repository/tools/profiler/async-profiler/4.6/async-profiler-4.6.jar); }
