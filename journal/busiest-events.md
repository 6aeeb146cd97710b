# Which events the live page lists

A catalog has up to 250,000 events, and the page showed one only if its ID was in the URL. An operator wants those that are selling now.

| Option | Verdict |
|---|---|
| List the catalog | Not built. The first IDs say nothing about a sale, and a ranking by sales would scan every event on the executor. |
| Count every command by its event key | Not built. It adds work per command on the executor, and a key is only a hash of the ID. |
| Count the own commands, as the sales metrics do | Not built. The page of an idle region would be empty. |
| Keep references to about 1,000 executed commands per second, and decode them on the page's sampler thread | Chosen. The executor pays a lock per instance. Its cost was not measured. |

The gap between samples is random, since the platform workload repeats a period of nine commands. Scores decay instead of expiring, so that
the events of a tutorial stay listed.

Headless Chromium hung in 3 of about 100 screenshots of the page, on a heavily loaded machine. In the one with a network log, every request had completed.
The guesses were a cold profile, a slow first response and a cold replica; about 70 further loads under those conditions did not hang. The cause is unknown.
