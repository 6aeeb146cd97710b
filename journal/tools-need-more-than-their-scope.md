# Tools ignore `SEATLOG_TOKEN`, or need more than their scope

**Found by** testers (models). `backup-feed` and a reader's copy of the feed sent `client-token`, and hid the denial. `owner` and a resumed `import` needed `read`. The PostgreSQL example had no credentials, and no example built from the archive.

**Cause.** `GrpcFeedPeer` was written for voters, and read their token itself. The Java client reads only from replicas with an open stream, which `feed` could not open. An import compares the events that exist.

**Fix.** The peer gets its credentials from its caller, and each failure is printed or logged. `feed` may open a stream, on which every command is still checked. `catalog` may read an event, whose version its changes need anyway.
The archive's examples have their own POMs, which CI builds.

**Cost.** The scope `catalog` also shows an event's counts.

**Tests.** `DocumentedScopesTest` runs each client command as a process with one scope, and fails if a command is not listed; `FeedCopierTest`. The earlier tests ran the tools only as `admin`, and checked scopes only by route.
