# The whole target at once

## Questions for separate machines

1. Do five voters and ten readers carry 500 million seats, 600,000 commands/s, 2,000,000 reads/s, 20,000 connections and a feed consumer at the same time, and
   does a power loss of all voters at that peak lose anything? One machine holds only five such states, and the readers need ten more.
2. Up to which rate does a p99 of 220 ms hold at that size, and what do the reads add to it?
