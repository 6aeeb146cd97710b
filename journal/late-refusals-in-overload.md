# Late refusals in the scenario `overload`

**Found by** a developer (a model), in [runs of the scenarios](scenario-runs.md). The slowest refusal took up to 4.2 s, against 2.5, and one answer 6.6 s. Release 0.5.0 passed on the same machine.

**Cause.** Admission had come to [ignore the two slowest executors](slow-executors.md), which was never measured on processes. In an overload their lag swung up to 2.4 s, and a hedge finds no faster replica there.
At the onset, the backlog also stops admission for so long that retries wait their full 1.5 s.

**Fix.** Once a replica's queue holds 160,000 commands more than 1.5 s of its recent rate, every executor but an outlier counts, by half instead of a quarter. That lasts until nothing has waited for 1 s.

| Every executor counts | Slowest refusal per run, ms | Steal, % |
|---|---|---|
| Never | 4,181; 2,515; 2,406 | 3.3; 0.4; 0.2 |
| A quarter, from the first refusal | 2,516; 2,680 | 4.6; 0.5 |
| A quarter, also from a queue of 1.5 s | 2,007; 1,946 | 0.2; 0.2 |
| Half, at the same signs | 1,515; 1,631 | 0.1; 0.5 |
| The same, with 40,000 more commands in that queue | 3,367 | 13.6 |
| **Half, only from the long queue** | 4,011; 2,795; 1,721 | 28.6; 18.3; 0.7 |

The steal is the mean of a whole run; during the two overloads with the most, the host took about 21 and 9 of the 32 cores.

**What failed.** With any refusal as the sign, or a queue of 40,000 more commands, long stalls of all executors became a lasting overload: 5 to 7% were refused in `OverloadSimulationTest`, which allows 2%.

**Cost.** In such an overload, a slow executor that is no outlier sets the rate of all. The executed rate did not fall measurably.

**Test.** `AdmissionTest.overloadIsAdmittedByEveryExecutorButAnOutlier`. The simulated overloads missed it, since they require only an answer within 5 s.
