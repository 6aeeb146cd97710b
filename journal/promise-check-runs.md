# Runs of the promise check

## Release 0.4.0

On commit 702e484 of 0.4.0, one run of `--seed 2 --faults all --background-rate 400000` passes on 24 cores, with 432,294 calls and a slowest answer of 2.3 s.
It takes 15 minutes, and its checks about as long again.
On commit 26c5ab0, the separate checker of an independent tester (a model) passed one record of 30 million commands at 400,000/s. It had an outage, a partition, a slow disk,
a kill of all five and a rollback, and the slowest answer with a quorum took 3.0 s.

The other results under load predate hedging, relaying, the admission controller and release 0.4.0. Eleven seeds at 100,000 background commands/s and twelve at 60,000 pass on virtual machines with 8 cores, as do `kill-all-for-each-quorum`
and `slow-laggard`. The slowest answer took 2.7 s.
