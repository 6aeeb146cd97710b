#!/bin/bash
M=$(cd "$(dirname "$0")"; pwd); export SWITCH_FILE=/tmp/switches.txt; echo > $SWITCH_FILE; m(){ echo "400000:7:sw=pacing.mode=$1"; }
L="400000:8:loss=0.01 400000:8:loss=0.05"
if [[ -d measure ]]; then
  SEATLOG_JAVA_OPTS=-javaagent:$M/switches.agent=$SWITCH_FILE python3 $M/threads.py bin/seatlog 400000:15 $(m 0) $(m 2) $(m 3) 1000:6 $L 400000:14:--scenario=stutter 400000:9:fault=pause 400000:5:fault=kill
else python3 $M/threads.py bin/seatlog 400000:15 $L
fi 2>&1 | sed -E 's/ (overview-sample|switches) [0-9\/]+//g; s/400000:7:sw=pacing.//; s/400000://'
