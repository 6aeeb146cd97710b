# A retry's waits leave nothing of the 5 s bound

**Found by** runs of `bench --scenario recovery-storm-unbatched`, one of which took 5.7 s beside a build.

**Cause.** A retry could wait 2.5 s for admission, before its deadline of 2.5 s began.

**Fix.** It is refused after 1.5 s. **Cost:** clients repeat more retries under overload.

**Test.** `RepairTrafficTest.refusesRetryThatHasWaitedForOneAndAHalfSeconds`.

**Still open.** The storm itself misses its requirements on 12 cores of a busy machine (seed 2). Its size depends on how many instances the
coordinator can propose before the kill. The load of the machine differed between the runs, so they do not show which build is faster.

| Build | Recovered commands | Decided after the kill, s | Slowest answer, s |
|---|---|---|---|
| d081118 | 8,000 | 1.7 | 4.96 |
| With the fix | 14,250 and 38,408 | 2.6 and 3.2 | 5.5 and 6.1 |
