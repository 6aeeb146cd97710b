# `--version 2` skips a command, with exit code 0

**Found by** a tester (a model).

**Symptom.** `seatlog cart transfer ... --version 2` printed the release, and exited with 0. A script took the cart for transferred.

**Cause.** The API's field is `version`, but the option is `--if-version`. Every subcommand inherits `--version`, which turns off the validation of all other arguments.

**Fix.** With any other argument, `--version` is an error with exit code 2. Defining it only at the top level failed, since picocli's own subcommands bring the standard options with them.

**Test.** A row of `ArgumentsTest`.
