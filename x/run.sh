. ../candidate/x/lib.sh
if [ ! -f $S/out ]; then {
sc 0-31 candidate --warmup 5s --duration 30s; sc 0-31 candidate --warmup 5s --duration 10s --rate 1000
} > $S/out 2>&1; fi; emit
