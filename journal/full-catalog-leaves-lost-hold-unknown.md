# In a full catalog, a hold that was lost in a crash stays unknown

**Found by** a tester (a model), on five processes with heaps of 400 MiB. It is open; no fix was built.

**How it showed.** The catalog was full, and callers repeated their refused holds under the same IDs after 3 s. Then a replica crashed with 30 unread holds. Each retry was refused at once, and 21 of them were unknown after 10 s.
With an unused margin, all 30 executed within 3.5 s. No answer was wrong.

**Cause.** The repetitions count as retries, and their carts use up [the margin](unresolved-retries-are-refused.md). A refusal outside the log cannot settle an attempt that may still execute.

| Option | Verdict, by reading |
|---|---|
| Remember refused IDs, and give their repetitions no margin | The first hedge of a lost attempt is refused in the same way, so it would lose the margin too. |
| Open the margin only while a peer is suspected | The repetitions then use it up in the same second, and an attempt that a cut connection has lost gets none. |
| Admit every retry | Any caller could then exhaust all heaps, which [was the worse bug](memory-account.md). |
| Let the log fail the ID, with a marked copy of the command that allocates nothing | Exact. It needs a new command and result under a new cluster version, and ends the rule that a refused ID may be repeated. |

**Meanwhile,** a caller reads the cart, or releases it; neither needs memory. An unknown hold expires like any other.

**Test.** `AccountedLogTest.holdThatMayHaveExecutedIsSettledAfterOthersHaveUsedTheMargin` is expected to fail.

The same tester saw 31 carts fill a catalog whose limit was 26 MiB, since the owners' index takes 32. `status` names that limit and its remedy.
