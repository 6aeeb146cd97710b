# A token without the scope `read` could read section maps

**Found by** a tester (a model). A token with only the scope `catalog` got 403 for a section map, read an event on the same connection, and then got the map.

**Cause.** A repeated GET takes its route's shortcut, which checks no access. Events and section maps share one. That was safe until the scope `catalog` was allowed to read events; only a comment required equal access.

**Fix.** A connection takes a shortcut only if its caller has the access of every route with that shortcut (`Router.permitsShortcut`). One shortcut per route would have slowed connections that alternate between both.

**Cost.** A `catalog` token's reads of events pass the decoder.

**Test.** `NamedTokenTest.readOfAnEventDoesNotPermitItsMapOnThatConnection`. The table of scopes was tested with one connection per request, and the simulator has no HTTP.
