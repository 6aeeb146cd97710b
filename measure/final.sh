#!/bin/bash
# Run from each checkout in turn. The candidate's three runs end with different loads.
M=$(cd "$(dirname "$0")"; pwd); L="400000:15 400000:8:loss=0.01 400000:8:loss=0.05"; ulimit -n $(ulimit -Hn)
if [[ -d measure ]]; then
  n=$(( $(cat /tmp/run-count 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/run-count; L="$L 400000:8:fault=pause"
  ((n < 3)) && L="$L 400000:12:--interface=http:--connections=19500:--histories=1:skip=4" || L="$L 2500000:12:--histories=1:skip=4"
fi
V=/tmp/result python3 $M/threads.py bin/seatlog $L | sed -E 's/ (overview-sample|snap|soft-heap-limit) [0-9\/]+//g'
[[ -d measure ]] && python3 -c "
import json; j=json.load(open('/tmp/result-4.json')); print({k:v for k,v in j.items() if 'Cpu' in k or 'xecuted' in k or k=='durationSeconds'}); print([(x['executed']//1000,round(x.get('p99Ms') or x['latencyMs']['p99'])) for x in j['timeline']])"; true
