# A stale position marker validated an old copy

**Found by** independent testers (models). A directory was moved and started with a true `--trust-disk`. An old copy at the old path then
matched the old marker, and a seat was sold twice. Another user ID or `SEATLOG_MARKER_ROOT` in place of the move did the same, in one run on
processes each. Containers with one `/dev/shm` overwrote or deleted each other's markers. Without a tmpfs `--trust-disk` had no
effect, and a full one caused a crash loop.

**Cause.** A rejoin takes a new incarnation, which makes earlier markers harmless; `--trust-disk` does not. Markers were named by path
alone, and every `init` and warm-up deleted those whose path it could not see.

**Fix.**

- The name has the replica's identity too, and nothing deletes a marker of another identity. The warm-up deletes its own.
- `marker-location` in the data directory records the last marker and its device. `--trust-disk` and `init` delete the replica's other markers
  first. They refuse if one is ahead of the log, belongs to another user, or is on a file system that is not mounted.
- The marker's memory is allocated when it is opened. Without a marker, the confirmation passes to the start inside the process.

**Rejected.** A new incarnation for `--trust-disk` does not help: the only peers that know it can be down. Naming by identity alone
would make a copy of a whole cluster count as five lost disks.

**Cost.** The marker of a deleted directory keeps 4 KiB until a reboot. After a change of user or container within one boot,
`--trust-disk` needs a manual step.

Markers that the previous build had left needed [another fix](stale-marker-survives-upgrade.md).

**Test.** `MarkerFileTest`.
