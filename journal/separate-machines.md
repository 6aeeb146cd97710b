# The whole system on separate machines

## Problem

Until these runs, the replicas had only met on loopback, which uses TCP, and no disk had lost power.
[Another entry](separate-machine-figures.md) has the machines, the method and the figures. The last two sections are about release 0.2.0 and
later commits, and the others about 0.1.0. Those have one run per figure, at 400,000 commands/s unless stated. Nothing was run three times, and no change was timed by alternation.
The runs at 0, 1 and 5% loss and with jitter used commit b98cda7 with temporary logging in the transport.

## Latency spikes without any loss

The first three runs had a p99 of 743, 599 and 859 ms, with false suspicions.

| Guess | Test | Result |
|---|---|---|
| The tunnel, the disk or the scheduler stalls | A separate process timed sleeps, fsyncs and datagrams | Wrong: no sleep or fsync over 40 ms, no gap over 60 ms |
| The datagram stream loses bursts | Counters per stream and second | Wrong: no loss and no retransmission, but the receiving thread ran up to 200 ms late |
| Cold code | The warm-up used neither TLS nor UDP, and the first seconds were the worst | It now uses both. The gain alone was not measured |
| First use of memory | Touching 5 GiB took 0.7 s per GiB at first, then 4 s | Right: safepoints took up to 40 ms to reach |

Pre-touching the replicas' heaps ended the suspicions, but the p99 stayed at 829 ms while the replicas' own histograms had
almost nothing above 500 ms. Pre-touching the generator's heap too gave 216 ms. With the new warm-up and default options on
the replicas, the p99 is 720 ms over the first 30 s, and 217-309 ms per second from the eighth second on. Pre-touching is not the
default, because the right heap size depends on the rate.

## Catch-up

All fault runs had 1% loss, jitter and reordering. Times are seconds until the replica serves.

| Build | Pause of 10 s | Partition of 10 s | Restart that needs a snapshot |
|---|---|---|---|
| Start | 11.1 | 13, 19 | 74, after the load had ended |
| Pull timeouts count from the last delivery; pulls use several peers; `BULK` starts at 8 MB/s; snapshot packs | 8.3 | 8, 10 | 61, after the load had ended; 52; two at once: **never** |
| `BULK` starts at 2 MB/s again, but recovers faster; snapshot transfers survive stalls | 7.4 | not repeated | 40 with an empty disk; two at once: 44, 62 |

The rows change several things at once, so they do not show what each gains.

- **Pulls were repeated while they were arriving.** A gap of about 130 MB on the wire cost the peers about 300 MB. The timeout of
  0.8-1.2 s was shorter than an 8 MiB answer takes on a new stream.
- **One stall of a cold receiver cut `BULK` to 0.3 MB/s.** Steps of 2% then needed 14 s to get from 2.9 to 50 MB/s. An episode of
  congestion now halves the step, so only repeated episodes make it small.
- **Two restarted replicas fetched snapshots for over 3 minutes and finished none.** A silence of 1.2 s discarded all parts, and
  a silence of 250 ms requested the whole 32 MiB window again, behind the copy that was still queued. Each received part now
  extends the timeout, and a silence repeats only the last request.
- **The receiver's socket overflowed,** by 13,000 to 90,000 datagrams per run. Repair symbols on `BULK` now cover 32 source symbols
  instead of 255, which is less work at both ends. The overflow in a pause run was still 30,000 datagrams.

`BULK` policies in the simulated path. Delays are the consensus p99 in ms beside unlimited catch-up, for two seeds. Times are
for 27 MB at a 200 ms round trip, without and with 0.8 s of 50% loss at the start.

| Initial MB/s, largest step, step after congestion | 5 MB/s link | 10 MB/s link, 1% loss | Time, s |
|---|---|---|---|
| 2, 25%, 2% (before) | 49, 173 | 95, 118 | 3.8, 16.9 |
| 2, 25%, half | 115, 173 | 116, 145 | 3.8, 8.6 |
| **2, 50%, half** | 128, 173 | 247, 661 | 2.6, 6.2 |
| 2, 100%, a third | 169, 176 | 1,202, 743 | 1.9, 5.3 |
| 4, 50%, half | 199, 1,857 | 1,159, 101 | 2.1, 5.6 |
| 8, 25%, half | 1,909, 1,926 | 49, 105 | 2.1, 6.5 |

The choice trades consensus delay on a narrow link for catch-up time. Starting at 8 MB/s, the first attempt, failed the test that
catch-up yields to consensus. Keeping half the step on `CONSENSUS` too failed the test against flooding.

### What remained

- The goals of 5 s after a pause and 30 s after a long outage were missed, and one replay ended 11 s before a power loss.
  [catch-up.md](catch-up.md#between-machines) has the causes and the fixes.
- With two replicas failing to catch up, and default heap options on a third, 700,000 commands were refused within 17 s. The run after
  the fixes, with pre-touched heaps, refused none.

## Power loss on all five

The first two checks were incomplete. The first guess was that the replicas kept no history of their replay without
`[emulation]`, hence `startup_history`. That was not enough: a history stream only reads, so it never noticed that its machine had
lost power. It now sends a status request after each second of silence. The third check was clean, with 27.6 million commands.
The runs with a power loss on one and on two replicas ended in those incomplete checks. Their replies up to the
loss of all five replayed without a violation, but no final state was compared.

## Throughput

| Cores | Commands/s | Histories checked | p99, ms | Refused | Load machine's tunnel, % of a core |
|---|---|---|---|---|---|
| 2 | 400,000 | 5 | 267 | 0 | 72 |
| 2 | 700,000 | 5 | 361 | 0 | 88 |
| 2 | 900,000 | 5 | 1,329 | 0.9% | 97 |
| 4 | 1,000,000 | 5 | 810 | 0 | 98 |
| 8 | 1,000,000, 25 s | 5 | 389 | 0 | 99 |
| 8 | 1,000,000, 70 s | 5 | 2,425 | 0.6% | 99 |
| 8 | 1,200,000 | 5 | 3,562 | 0.9% | 98 |
| 8 | 1,500,000 | 5 | 4,239 | 9.5% | 99 |
| 8 | 1,000,000, 70 s | 1 | 250 | 0 | 69 |
| 8 | 1,250,000 | 1 | at most 357 in any second | 0 | 74 |

The first run at 1,000,000/s passed and the longer one did not. The load machine received 190 MB/s, nearly all of it history. Following
one history, by a temporary change to `BenchRun`, removed the problem. The 2-core limit may partly be that tunnel too. The check at
1,250,000/s had not finished when the machines were returned. A larger MTU was not tried.

## Is one replica group enough?

Yes, for this sale: 400,000/s takes 2 of a replica's 8 cores, and three times that rate still ran. Sharding by event would have to
begin at the first of these limits. Both are extrapolated, not measured.

1. **Catch-up, at about 1,000,000/s.** A snapshot holds the retry window, 20 bytes per command, so it has 1.2 GB there. At the 50 MB/s
   that `BULK` reached, that is 24 s, and 256 MiB of retained instances then cover a pause of only about 8 s. A shorter retry window
   moves this limit.
2. **Single threads, at about 1,700,000 to 2,500,000/s on these processors.** The executor and the datagram receiver each took 50-70%
   of a core at 1,250,000/s. Every replica runs both for every command.

Commands of different events share no seats, so separate clusters need no coordination.

## Release 0.2.0

All runs had 1% loss and a clean, complete check. At 1,000,000 commands/s for 60 s:

| Replicas' heap | Histories | p99, ms | Refused | Cause |
|---|---|---|---|---|
| Default | 5 | 2,535 | 8.6% | The load machine received 200 MB/s, with its tunnel at 97% of a core |
| Default | 1 | 1,615; 1,848 | 5.7%; 5.8% | Stalls from the 38th second on, when the heap outgrew the 2 GiB that the warm-up had touched |
| 5 GiB | 1 | 438 | 0 | |
| 4 GiB | 1 | 272 | 0 | |
| 4 GiB | 1 | 1,614; 1,495 | 3.3%; 3.5% | One host withheld over 3 of 8 cores. The second run also had 15,426 unknown outcomes |
| 4 GiB, with that machine replaced | 1 | 477; 265 | 0 | |

`bench --histories` replaces the temporary change of the earlier runs, and also compares the other replicas' final states.
Three machines were replaced because of their hosts, each after runs that this file or catch-up.md reports.

At 400,000/s, the p99 at 1% loss was 258, 247, 255 and 294 ms with a steal of 1.0, 1.2, 1.6 and 2.5 cores. At 5% it was 362, 1,107 and
859 ms with 2.2, 3.1 and 3.8. After a pause of 10 s a replica served again in 3.3 to 5.9 s, and after 5 minutes down in 34 s.

- **One slow replica slows all.** With lookahead every command waits for each replica's announcement, and a replica that loses
  3 cores is late without being suspected for long. At this rate, retransmissions after a stall then triple its inbound traffic.
- **The generator's heap stalls too.** One run opened with 1.8 s latencies while the replicas' lag stayed at 0.2 s. Most later
  fault runs gave `bench` an `-Xms`. The runs without faults in sizing.md did not need one.
- **A failover is refused in part.** After its silence timeout a client sends about 80,000 commands at once. The next replica's
  window is 8,192 per core plus half its rate, and the retry budget counts those attempts as refused retries. That is the likely
  cause, from reading the code, of 10,000 to 17,000 refusals per silent failure, on 0.1.0 too.
  [client-failover.md](client-failover.md#the-burst-after-a-silence) has the reproduction and the fix.

## With a prefaulted heap

[jvm-options.md](jvm-options.md#growing-the-heap) has the change that lets default options hold 1,000,000/s. These runs used a new set of
machines, none of which was replaced. Their steal was at most 1.2 cores, so they were quieter than those above.

### What the p99 consists of

The floor is 200 ms. At 400,000/s the p99 was 228 ms without loss, 228 to 238 ms at 1% and 226 ms at 5%, so repair adds nothing that shows.
Temporary logging at 1,000,000/s and 1% loss agreed: a gap in a stream lasted 0.6 ms on average, five of over 40,000 lasted more than
20 ms, and there was one retransmission in 60 s. The transport was therefore left unchanged.

On the same machines, with `--histories 1`, release 0.2.0 had a p99 of 257 ms with a steal of 1.2, and the new heap 231 ms with 0.6.
That pair does not separate the heap from the steal. Steal is the likelier cause, since neither heap grows much at that rate.

### Spikes in one region

At 1,000,000/s, each region's latency rose by about 130 ms every 10 to 30 s, while the other regions were unaffected.

| Guess | Test | Result |
|---|---|---|
| Retransmissions or slow syncs | Logging in the transport and `FileDisk` | Wrong: none at those times |
| The executor captures a snapshot | The duration of every worker's turns | Wrong: at most 42 ms. But at several spikes the replica sent a burst on all four links, so its input had stalled |
| An event loop of the client or the API is busy | Stack samples every 10 ms | Wrong: no busy period matched |
| BBR's RTT probe on the client's connection | The machines' default changed from BBR to CUBIC for one run | Three spikes in 60 s instead of about ten, and a p99 of 243 ms instead of 266 to 324 |

BBR cuts its window to four packets for 200 ms when its RTT sample is 10 s old. The three remaining spikes were all in Sydney, which also sends
the history, and are unexplained. All runs in the tables of sizing.md keep the machines' default.

### Runs that sizing.md does not list

| Run | p99, ms | Refused |
|---|---|---|
| 8 cores, 1,000,000/s, three with temporary logging | 279, 278, 251 | 0 |
| 400,000/s, Frankfurt down for 30 s, on 0.2.0 | 300 | 0 |

### The highest rate

The limit on 8 cores is no longer the executor, which used about 40% of a core at 1,750,000/s, but the thread that sends datagrams. It averaged
60 to 66% there, and reached 99% in a backlog at 2,000,000/s. The tunnel was near its own limit, so the two are not separated. Sharding by
event would begin above 1,500,000/s on these machines, unless that thread is split by peer.
