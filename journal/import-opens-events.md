# `import` opens events that should stay closed, and leaves others closed

**Found by** testers (models). A closed row with an old `opens_at` went on sale, as did an event that the API had scheduled for next month. A corrected time was ignored, and so was the opening after seats had been blocked; all with exit code 0.
Through the API, `opensAtMs` in seconds opened an event at once.

**Cause.** The import took version 1 as proof that it had created an event, and discarded every failure to open one.

**Fix.** It creates an event with the latest possible opening time, which marks it as its own: a block keeps that, and anybody's open or close replaces it. `EventOpener` decides from the event's state and its rows, and each difference is applied or reported.
A new field on events would have needed a format, and a file beside the input would not survive a move to another machine. The front ends reject an opening time before 2001; the commands still decode one, for old logs.

The state closed together with `opens_at` is rejected. The API and the export of 0.5.0 mean a schedule by it, the manual a closed event, and either guess can be wrong silently.

By reading, a resumed import also failed on a lagging replica's 404. `EventReader` repeats a read until it has the version that the command reported. Under cluster version 2, a repeated cart may list its items in another order.

**Cost.** A repeated import exits with 3 if an operator has since closed an event whose row says open.

**Tests.** `ImportOpeningTest` crosses earlier states with rows, and `EventReaderTest`. The earlier tests repeated only an unchanged file on events that the import had created.
