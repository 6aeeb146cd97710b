# The cluster version of a new cluster

Fixes that change results need cluster version 2. In 0.5.0 the first epoch is implicit and has version 1, so a new cluster would have started with the old bugs.
An existing cluster in its first epoch must stay at version 1 until `upgrade finalize`, with the same `cluster.toml`.

| Option | Why not |
|---|---|
| A fixed key in `cluster.toml`, which `configure` writes | The manual's hand-written file lacks it, so such a cluster would start with version 1, unnoticed. |
| Finalize by itself after the first start | It needs every member, leaves a window with the old results, and renumbers the epochs. |
| `init` writes the seal of an epoch 2 | Members from an older `init` would decide commands in epoch 1, and then discard them. |
| A seal that opens epoch 1 | Envelopes name an epoch only by its number, so an empty disk could execute under version 1 before it hears of the seal. |
| **The directory's identity and the peers' fingerprint include the version** | Chosen. |

Release 0.5.0 then rejects both the directory and the peers of a new cluster, with no new format. A snapshot of the first epoch has the version too, for backups and exports.
Position markers leave it out, so that they still stop an `init` of a member that has run.

An empty disk cannot know the version. It assumes the highest. If a peer's fingerprint differs only by a lower one, `server` starts the replica again in the same process, before it has any state.
Only lower versions are adopted, or two empty replicas could swap theirs for ever. That costs a second start of an empty replica in a cluster that 0.5.0 created, and a warning about the fingerprint on each side.

A restored cluster keeps its backup's version, since the state is known to fit that one.

Test: `FirstClusterVersionTest`. The tests of upgrades now go from version 2 to 3.
