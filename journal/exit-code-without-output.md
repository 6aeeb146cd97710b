# Commands exited with 0 although their output was lost

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** With standard output on `/dev/full`, `watch`, `get` and `map` exited with 0.

**Cause.** `PrintStream` discards write errors, and only the exports asked for them.

**Fix.** `SeatlogCommand.main` checks `StandardOutput` after every command, prints the cause and exits with 1. A submission keeps its
exit code, since 1 would report an executed purchase as failed. A closed pipe is no error, as for `watch | head`.

**Cost.** A closed pipe is recognized by its English message, so in another locale it counts as an error.

**Test.** `LauncherTest.commandsFailIfTheirOutputCannotBeWritten`.
