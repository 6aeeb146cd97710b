# `configure` accepted hosts that no client can use

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** It wrote certificates for `0.0.0.0` and `a_b`.

**Cause.** One pattern covered both the address to listen on and the address to connect to.

**Fix.** `configure` and `renew` require a unicast address in its standard form or a valid DNS name, before they write a file. Existing files load as before.

**Cost.** A cluster with such a host must correct it before `renew`.

**Test.** `WrongConfigurationTest.configureRejectsHostThatClientsCannotUse`.
