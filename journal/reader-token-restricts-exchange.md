# A reader's token restricts a forwarded exchange

**Found by** a tester (a model). A caller with the scope `refund` exchanged a sold cart for fewer seats, through a reader whose own token has only `sell`. The result was a final `REFUND_DENIED`, also for a retry on a voter. **Open.**

**Cause.** The voter applies the forwarding reader's scopes to the command again, and sets `keepsSeatCount`.

**Options, by reading; none was built.** The voter could refuse such an exchange, as it refuses a forwarded refund, but would have to tell a reader's stream from a client's.
Trusting the reader's check would let its token refund seats. Nothing is sold wrongly, and a new request ID on a voter succeeds; the manual says that a reader needs `refund`. There is no test.
