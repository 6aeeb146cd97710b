#!/bin/bash
# Each repeat measures other loads.
x=$(dirname "$(readlink -f "$0")"); n=$(( $(cat .count 2>/dev/null || echo 0) + 1 )); echo $n > .count
source bin/find-jdk.sh; require_jdk; export PATH=$JAVA_HOME/bin:$PATH W=$PWD/w; mkdir -p $W
m() { python3 $x/m.py $PWD r "$@" 2>&1; }
b() { python3 $x/b.py "$@" 2>&1; }
if [[ ! -d x ]]; then
  case $n in 1) b --rate 400000 --duration 20s;; 2) b --rate 400000 --duration 30s;; 3) b --rate 1000 --duration 5s;; esac; exit 0
fi
case $n in
 1) b --rate 400000 --duration 30s; CS=1 LEAD=20 m 400000:7::turn=4000/emu=0/emu=1,turn=5000/turn=6000/turn=4000 1000:8::turn=4000/emu=0;;
 2) b --rate 400000 --duration 30s; b --scenario kill-one --duration 32s; b --scenario pause --duration 30s; b --scenario stutter --duration 25s; b --scenario recovery-storm-unbatched; b --loss 0.05 --duration 12s;;
 3) export DATA=/dev/shm/seatlog-bench GEN=1; LEAD=15 m 2500000:8::/; SEATLOG_JAVA_OPTS=-XX:ZTenuringThreshold=1 LEAD=15 m 2500000:8::/; unset GEN DATA; SEATLOG_JAVA_OPTS=-XX:ZTenuringThreshold=1 LEAD=20 m 400000:12::/;;
esac
