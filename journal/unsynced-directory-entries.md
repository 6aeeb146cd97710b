# Unsynced directory entries and file sizes

An independent tester (a model) suspected that a power loss could drop them. The storage's own changes were already synced: the crash tests
drop unsynced creations, renames and sizes at every step, and `SystemCallTest` checks the real calls. Reading the code showed two gaps in what
others had written before a start. Neither was tried with a real power loss.

| Gap | Fix | Test |
|---|---|---|
| The entry of an existing data directory was never synced, and `server` creates it before storage opens | Opening syncs all ancestors that it can | `SystemCallTest.syncsTheEntriesOfAnExistingDirectoryAndItsAncestors` |
| After a copy, only the last segment and the manifests were synced | A start syncs every live file | `MigrationTest.copiedFilesAreDurableOnceTheyAreOpen` |

**Cost.** One sync per ancestor and live file at each start.

## Generated files

An independent tester (a model) then traced `configure`, `renew` and `cluster`: none synced its keys. After emptying those files, as a power loss can,
a local cluster no longer started. Storage, the local cluster and `--trust-disk` each had their own sync code, and the generators had none. All now use `DurableFiles`.
`DurableOutputTest` traces the commands, and also requires that nothing is renamed before it is synced.
