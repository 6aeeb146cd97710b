# A large rank travels as one message

**Found by** a code review (a model). Shown in a test, not on processes.

**Symptom.** A rank has a whole instance, and 8,192 purchases of large carts make it tens of MiB. A reader waits 1 s for a message and a peer 10 s, so below about 300 or 30 Mbit/s each attempt
would fail at the same cursor: the reader stops following, and the gap stays. Each stream also buffered its own copy. Nothing is lost, since the source keeps the rank.

**Fix.** A receiver that asks for it gets a block in parts of 256 KiB, and the timeout applies to each. Streams share the encoded block, through soft references, so stalled ones end instead of exhausting the heap.
Splitting the rank itself would need a position beside the cursor in every reader and file.

**Cost.** Two fields that 0.5.0 ignores; it still gets and sends whole blocks. The receiver still holds the whole block.

**Test.** `LargeBlockTest`. No test of the transfer had a block above a few hundred KiB.
