# A laggard behind an emulated TCP link exited with 1

**Found by** a developer (a model), in one [rerun of a tester's script](unmarked-retries-miss-the-reserve.md) whose log was lost. The cause below fits
all that is known of that run: the exit code, the small heap, the TCP carrier and a backlog that was not yet full.

**How it showed.** Five replicas with 450 MiB and `--peer-carrier tcp` were offered 7,000 commands/s of 64 seats on busy cores, with 150 KB/s into one.
Its direct memory grew to 441 MiB in 140 s, beside 12 MB of instances, and it ended with `Cannot reserve ... direct buffer memory`.
With 1.1 MB/s and 5,000/s, direct memory reached 81 MiB.

**Cause.** `EmulatedConnection` keeps Netty's read buffers until the link has room. At a full window it turned off automatic reads, but the TLS
handler requests a read after each incomplete record, which is the usual case on a slow link. The buffers thus had no limit. Real networks and the UDP carrier do not keep these buffers.

**Fix.** A full window passes on no request to read. It also counts the buffers' capacity instead of their content, and is at most 1/64
of the maximum direct memory, since a replica has eight inbound connections.

**Failed fix.** With only the latter two changes, the same run ended in the same way after 80 s.

**Cost.** Below 2 GiB of direct memory, an emulated TCP connection has a smaller window: 7 MiB at 450 MiB.

**Tests.** `EmulationTest.ignoresReadRequestsOfTlsAtFullWindow` and `countsTheCapacityOfPartlyFilledReadBuffers`.
