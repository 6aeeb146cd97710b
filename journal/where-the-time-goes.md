# Where the time goes

## Questions for separate machines

1. With 500 million seats and each voter on its own machine, what limits 600,000 commands/s, and in which phase do the typical and the slowest commands wait?
   One machine with 32 cores [could not tell](full-size-runs.md) the voters' limits from their competition for its cores. This takes five voters and one load machine.
