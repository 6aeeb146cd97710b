# How an import resumes and yields

## Resuming

Every step of an import is safe to repeat, so it resumes by sending everything again. Two ways to skip the loaded part were rejected:

- A progress file can outlive the cluster that it describes, and then skips carts that were never loaded.
- Comparing each section's sold count with the file's needs no state, but reports a corrected file with the same totals as loaded.

Either mistake would open an event with sold seats free. The price is that a resumed import takes as long as a whole one.

## Pacing

Admission counts commands, and one import command has 256 carts, so the cluster does not see its cost until a queue forms.
The import therefore sets its own rate from the latency of its commands. The figures are from `ImportPacerTest`'s model: a round trip of 200 ms,
and capacity for 300,000 carts/s.

| Version | Result |
|---|---|
| A rate, adjusted once per round | Queue of up to 159 ms. When the capacity fell to a tenth, it still sent 145,000/s 10 to 30 s later: a round ends with an answer, and the answers were in the queue. |
| Plus a window of the rate times the latency | 275,000/s with a queue of up to 73 ms, and 19,000/s after that fall. On a real cluster on overloaded cores, it mostly stayed at 2,000 to 15,000/s. |
| Plus 16 samples per round, and growth that accelerates | 270,000/s, up to 97 ms. From the minimum rate, with 80 ms of mean jitter: 240,000/s, where the previous version stayed at 1,800/s. |

The wrong guess was that the lowest latency of 250 ms is free of jitter. At 2,000 carts/s that is one or two commands.
A first test of jitter passed on the faulty version, because it began at a high rate.

On a real cluster (three replicas with emulated delays, on cores shared with other work, load 30 to 60, one run each), that version still
sent only about 10,000 carts/s: a single slow round cut the rate from 49,000 to 19,000. It now takes two slow rounds in a row, and a cut is by a fifth.
That gave about 46,000 carts/s over 22 s, and 278,000 in the model. With a tolerated delay of 200 ms instead of 20, the same cluster took 1,700,000 carts at
80,000 to 300,000/s, so the pacer was the limit, not the cluster. `--min-rate` exists for that case. Not yet measured: an idle machine, and the effect on concurrent sales.

An initial load should need no option. The import now reads one replica's count of executed commands each second, and tolerates 200 ms while that count has no commands but its own.
Checking the files takes about 1 s per million carts.
