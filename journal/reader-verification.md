# How a reader knows that its state is the cluster's

A voter sends its changes before the voters have compared their results. If it then turned out to have diverged, a reader
noticed only while it was still connected and could ask for the status. A reader that had moved on kept the wrong seats for good:
`WrongStateTest` showed a sold seat as free for its whole 60 s, with a current age. Replaying catches only some of this, since a
change that is missing leaves no trace, and numbered seats replay without looking at their old state.

| Option | Verdict |
|---|---|
| Compute the voters' result sums | They cover failed commands and reads, by timestamp. A reader gets only successes, by rank. |
| Apply only what a quorum has confirmed | A checkpoint (250 ms), a report interval (250 ms) and half a round trip come on top of an age of about 330 ms. That leaves nothing of the 1 s. |
| Trust the source's own confirmation, and read the unconfirmed tail again after a change of source | It confirms the voter's state, not its feed. A crash and a replay repair the first, and leave the wrong change in the second. |
| Read the feed from three voters | Three times the bandwidth and the decoding. |
| Apply at once, and compare a digest per 250 ms with every voter | Chosen. A wrong answer lasts about as long as on the diverged voter itself. |

The digest is a sum of hashes, so it does not depend on how a voter cut its blocks or ordered a rank. Ranges end at multiples of 250 ms, so
a voter hashes each once for all readers. The reader names the bounds: with fixed intervals, an outage of an hour would have left
14,400 empty ones to confirm. The reader hashes a block after applying it, which also covers a flipped bit in its own copy.

It stops applying after 16 unconfirmed ranges, and does not merely stop publishing. That bounds its memory, and what it may have to take back.
The price is that a reader which reaches only a minority ages, as a voter in that position does.

## The backup

Digests start at the backup's watermark, so they say nothing about what precedes it. The result sums do, because they are cumulative.
A voter therefore ends a reader's download only once a quorum has its sums through the backup's horizon. The voter waits, not the reader:
a reader that polls could be paused while the voter restarts and repairs itself.

That quorum ignores lineage. After all members were replaced, every state has one root, and no quorum of independent states exists.
What a quorum agrees on can no longer lose a dispute, which is all that a reader needs.

## The reader's own feed

It gets only confirmed blocks. Adding them at once would have saved consumers up to half a second, but a reload would then have to delete
segments that consumers and other readers have already read.

## One connection per voter

At first the follower probed all voters on new connections after each failure. In the promise check, on saturated cores and through a slow relay,
no new connection answered within 3 s, each attempt discarded the last one's, and both readers stayed unavailable for minutes.
Now the follower uses the poller's connections, which survive two timeouts, and the polls tell it which voters serve and how near they are.
