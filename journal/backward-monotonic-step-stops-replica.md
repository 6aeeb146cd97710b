# A backward step of the monotonic clock stopped a replica

**Found by** a developer (a model), who followed a lead about a negative sync duration.

**How it showed.** libfaketime set one replica's clocks back by 0.3 s at a time, under load. It stopped with `IllegalArgumentException: 0 > -289655` in `SyncLatency`.

**Cause.** A sync is measured by `MonotonicClock`, which passed on a backward step of `System.nanoTime`. That takes a faulty clock source or hypervisor; a step of the
wall clock alone cannot cause it. The whole pipeline and the core assume that this clock never decreases.

**Fix.** `MonotonicClock` continues from its latest reading after a step of over 20 ms, and stands still for a smaller one. A check in `SyncLatency` would have left the other readers exposed.

**Rejected.** Standing still for every step would stop all timers for an hour after a step of an hour. Compensating every step would speed up a clock that differs between processors.

**Cost.** One atomic update per reading; not measured. If `/proc/uptime` stepped back too, later suspends are undercounted by that step.
The transport and Netty read `System.nanoTime` directly, so by the code their pending timers are still late by the step.

**Rerun.** On three processes, all served after 60 such steps, and after one step of an hour.

**The first fix was incomplete.** An independent tester (a model) stepped one replica back by an hour. It reported `SERVING`, but served no seat map and did not
reconnect to restarted peers, because the timers of Netty and Guava stalled. A step of over 1 s now stops the replica with a message, so that its supervisor restarts it.

**So was the second.** It threw from every reading, and the paths that wake or stop a worker read the clock too. A third independent tester (a model) saw an idle
replica hang in 7 of 8 steps, and an embedded `close()` release nothing. The clock now always continues, and reports the step once, on another thread.
The same tester then stalled a replica with 100 steps of 0.9 s, so steps that the clock has not regained now add up (`reportsSmallBackwardStepsOnlyIfTheClockDoesNotRegainThem`).

**A step during the start** was not reported, since the clock was first read after the replay of the log. With a step of an hour just after the server had created its first timers, the replica
was ready and its seat map hung, in 4 of 4 runs. The server now reads the clock before it creates a timer, and the start fails with the same message, in 4 of 4. A first version reported the step on
another thread, which met a half-constructed replica. `largeBackwardStepBeforeTheFirstReaderFailsOneCheck` covers the check; that the server calls it was shown only on processes, with a preloaded library.

**Steps during the stop** delayed the exit by the time that the clock lost, as a fourth tester showed. That was first left to the supervisor's SIGKILL, but no supervisor sends it to a process that stops by itself, and that stop had no timeout at all.
Every timed wait of the JVM uses the clock, and the wall clock can step with it. So `StopTimeout` polls, adds up only the forward steps, and halts the process after 20 s.
It costs up to one core during a stop. An embedded `close()` has no such limit.

With a step every 0.5 s, a replica that failed or got SIGTERM now exited after 22 s, and before had not after 45 s.
The timeout loses the intervals in which its thread had no core during a step. A first version yielded its core; with 20 steps per second and a load average of 250, one exit took 35 s, and one had not come after 45 s.

**Tests.** In `MonotonicClockTest`, `continuesAfterBackwardStepOfAwakeClock` and `reportsLargeBackwardStepOnceToEachExistingReader`. `StopTimeoutTest` covers the sum; the exit was shown only on processes.
