# `bench --config` refused a directory

**Found by** an independent tester (a model). It printed only `Is a directory`, although the manual allows a `cluster.toml` or its directory.

**Cause.** `bench` has its own option, which did not resolve a directory.

**Fix.** It uses the function of the other commands. There is no cost.

**Test.** `InventoryGuardTest.benchReadsTheConfigurationInADirectory`.
