# Native helpers, and threads that died silently

Found by a tester (a model) in a review of 0.5.0; the first three were shown on processes.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| `/tmp` is `noexec` | No feed was written, and the cluster later refused everything | The Java fallback of the compressor accepts only its default level | `Zstd` selects that level without the native library |
| Any start | 1 MB stayed in `/tmp` | The library relies on `deleteOnExit`, and a replica halts | It is extracted into a directory of its own, which is deleted once it is loaded |
| A kernel with `UDP_SEGMENT` but no `UDP_GRO` | The start failed | One probe stood for both | The option's failure is ignored |
| An exception on a background thread or in a periodic task | The process stayed ready without that work | No default handler, and a scheduled executor keeps exceptions in futures | The handler halts with 1, and `SupervisedScheduler` reaches it |
| An `IllegalArgumentException` in a running replica | Exit code 2, which systemd does not restart | One mapping for the start and the rest | Only a start exits with 2 |
| SIGTERM during a reader's start | Exit code 143 | The hook came after the start | It comes first |

A directory for the library below the data directory was the tester's proposal. Deleting it at once needs no cleanup at the next start, and also covers the tools.
The warm-up's disposable cluster and an orderly stop only log their exceptions.

**Cost.** A bug in background work now restarts the replica, where it had disabled one function.

A reviewer (a model) saw that the thread of a history stream rethrew its exceptions, so one call could now have ended the process. It logs them, like the other threads that serve single calls.
Four malformed requests also used up that stream's subscribers, since gRPC closes such a call without cancelling it. `HistoryStreamTest` covers both.

No test had run without the native libraries. `ProcessSupervisionTest` does; the kernel's case was checked only with a preloaded library on processes.
