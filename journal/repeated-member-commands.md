# Repeated member commands misreported the epoch

Found by testers (models) on 0.5.0. A `member add` that was repeated with a corrected `--replace` exited with 0, and told the operator to delete the disk of a member that still voted.
A `member remove` that was repeated after exit code 5, as the manual says, exited with 2, "nothing has changed".

**Cause.** `add` recognized a repetition by `NAME=HOST` alone, and printed its own arguments. `remove` recognized none.

**Fix.** A repetition must equal what the epoch says, also after the promotion, or it is invalid and names the difference. It then does the same waits as the first call: for the start on f+1 members,
and for the feed's copies before it tells anybody to delete a disk. A repeated `capacity` or `upgrade finalize` had skipped the first wait too.

To tell a removed name from a misspelled one, the command reads the configuration file and the earlier ones that it keeps beside it. Asking the members would need a new field, which those of 0.5.0 lack.

`MembershipTest` had repeated only an identical `add`. It now repeats each command at each step.
