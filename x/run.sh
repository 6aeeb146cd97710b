#!/bin/bash
# Each repeat measures other variants.
x=$(dirname "$(readlink -f "$0")"); n=$(( $(cat .count 2>/dev/null || echo 0) + 1 )); echo $n > .count
source bin/find-jdk.sh; require_jdk; export PATH=$JAVA_HOME/bin:$PATH W=$PWD/w; mkdir -p $W
m() { python3 $x/m.py $PWD r "$@" 2>&1; }
if [[ ! -d x ]]; then
  case $n in 1) CS=1 LEAD=15 m 400000:8::/ 1000:8;; 2) LEAD=10 m 400000:8::/;; 3) LEAD=10 GEN=1 DATA=/dev/shm/seatlog-bench m 3000000:8;; esac; exit 0
fi
case $n in
 1) LEAD=25 m 400000:8::turn=4000/inline=0/inline=1,pacer=0/pacer=1,critical=0/critical=1,early=1/early=0,own=0/own=1,emu=0/emu=1,tail=0/tail=1;;
 2) CS=1 LEAD=20 m 400000:8::turn=4000/turn=3000/turn=2000/turn=6000/turn=4000 1000:8::turn=4000/turn=6000;;
 3) LEAD=10 GEN=1 DATA=/dev/shm/seatlog-bench m 2000000:8 3000000:8 4000000:8::/;;
esac
