# Isolated regions and random faults in the benchmark

## Problem

`partition` cut only the links between replicas. The clients of a cut-off region failed over to the majority, which no
real client could do, so no backlog of retries met the cluster at the heal. Every schedule was also a fixed file.

## Cutting off the clients

| Option | Verdict |
|---|---|
| The replica ignores the clients of some regions | Not built. Clients would have to state a region, and the front end would carry test code. |
| A switch in the client library, beside its emulated delay | Not built. It would act above gRPC, so flow control and reconnection would not be exercised. |
| A TCP relay per client and remote replica | Chosen. Client and server run unchanged. |

A relay cannot drop bytes without corrupting the stream, so it withholds them, and closes too. Commands of abandoned
attempts can therefore arrive after the heal, as retransmitted ones do. Two differences from a real network remain: a
connect to a blocked relay succeeds and then stays silent, and there is no retransmission backoff. Only runs with
`isolate` use relays.

## Drawing faults

The schedule is drawn before the load, by rejection sampling. A generator that watches the replicas could guarantee a
serving majority, but its schedule would depend on timing and not on the seed alone. Instead a restarted replica counts as
faulty for 10 s. That is an allowance, not a guarantee: at a load average of 150 on 32 cores, five replicas that restarted
together needed 15 s.

## Check of the test

With half the emulated round trip, the failover test measured 117 ms where it expects 200 or more. Without the relays, an
isolated client had its answer after 207 ms where it expects 1,500 or more.
