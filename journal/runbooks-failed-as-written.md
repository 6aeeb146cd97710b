# Runbooks that failed as written

Found by models that followed the manual of 0.5.0 on real processes.

| Step | What happened | Cause | Fix |
|---|---|---|---|
| Add a member, or restore | The new machine was ready, and answered 401 to every named token | The table of files lacked `security/tokens` | The table, the restore and the output of `configure` name it |
| Rotate the credentials | HAProxy took all replicas out, until its reload | Proxies read `ca.pem` only at their start, and the runbook omitted them | It reloads them after each change of that file, as does "Change an address" |
| The token commands, and `status --wait` | Exit code 2 | They lacked `--config` | They have it |
| A second `renew` | Exit code 2 | Two runbooks named the same directory | They differ |
| A cart read on a reader with a fast clock | 503 | Its request ID came from the local clock | It comes from the voter's time |
| A feed filter of 256 events | The request line was too long | Two limits were set apart | The line's limit covers the largest filter |

The tester also listed ten pairs of statements that contradicted each other. Each now says the same in both places.

**Why the tests missed them.** They only parsed the command lines, and `--config` is optional to the parser, since a variable can replace it.
`DocumentedCommandsTest` now requires it in the runbooks, runs the commands for tokens and renewal, and compares the files that they write with the table.
`ProxyConfigurationTest` takes a named token through a rotation and a replacement, behind both proxies. The steps that need systemd are not run by any test.
