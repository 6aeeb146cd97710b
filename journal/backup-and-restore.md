# Backup and restore

A backup must hold every command acknowledged before it began, on any replica, and a restored cluster must never mix with the
old one. No replica is a leader, so none has "the latest" state.

## Taking a backup

| Option | Verdict |
|---|---|
| Copy a replica's files | Not built. The snapshot is up to 10 s old, segments are reused during the copy, and the log has the old cluster's identity. |
| Wait until the executed watermark passes the wall clock | Not built. Timestamps can lead the clock, so the promise would depend on clocks. |
| Commit a barrier, then wait for a watermark 1 s above its timestamp | Chosen. It follows from the staleness bound alone, and costs a round trip and a second. |

The barrier is a command with a request ID from 1970. It is ordered like any other and ends as `REQUEST_EXPIRED`, so it needs
no new message and no support from the state machine. A backup during `bench` at 50,000 commands/s refused no command, and the
p99 of those seconds stayed between 217 and 237 ms.

The first version always needed a quorum. Trying the runbook for three lost disks showed the flaw: two survivors held nearly
everything, and the only way forward was an older backup. `--allow-stale` skips the barrier for that case.

## Restoring

| Option | Verdict |
|---|---|
| Submit holds and purchases to an empty cluster | Not built. It loses the deduplication table and exact expiry times, and works only for seats. |
| Keep the backup as every replica's initial state | Not built. A replica with a lost disk would need the file forever. |
| Write it as each replica's first snapshot | Chosen. |

A replica that has never proposed announces all its past timestamps as unused. The guess was that a peer with an empty disk
would then find nothing to fetch, and serve an empty inventory, so the restore records a previous instance below the snapshot's
watermark. `OperationsTest` empties one directory before the first start, but passed without that record too, probably because
nobody announces the empty replica's own timestamps. The record stays, so that a restored cluster is in a state that an ordinary
one can reach.

An operator could also restore on some machines and run a plain `init` on others. The backup's checksum is therefore in
`cluster.toml` and in the fingerprint, and `init` requires the matching file.
