#!/bin/bash
# Each repeat has the reference load, and the candidate's have other loads after it.
x=$(dirname "$(readlink -f "$0")"); n=$(( $(cat .count 2>/dev/null || echo 0) + 1 )); echo $n > .count
b() { python3 $x/b.py "$@" 2>&1; }
raft() { timeout 120 bin/compare-raft --phases latency --runs 1 --systems jraft "$@" 2>&1 | grep -a "run 1\|rror\|xception" | head -3; }
b --rate 400000 --duration 15s
[[ -d x ]] || exit 0
case $n in
 1) b --scenario recovery-storm-unbatched; raft --seconds 15 --warmup-seconds 0;;
 2) b --scenario kill-one --duration 26s;;
 3) b --rate 2500000 --warmup 4s --duration 16s;;
esac
exit 0
