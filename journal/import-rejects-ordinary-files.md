# `import` rejects ordinary files

**Found by** a tester (a model): a comma in a column's name, UTF-16, a title row, grouped digits, and a space before the zone, some with a message that named no true cause.

**Cause.** The separator was guessed from undecoded bytes, the header had to be the first row, and numbers and times each had one form.

**Fix.** `CsvLayout` lets the library decode and parse the first 64 KiB with each separator, and takes the row that names the most columns. A data row above that is an error, since sorting a file moves its header down.
`2.000` stays invalid, as does `2,000` between semicolons: either may be 2. `--time` accepts the import's times too.

**Cost.** The start of each file is parsed three times.

**Test.** `ImportPlanTest.ordinaryFormGivesTheSameEventInEachEncoding`. The earlier test had one spreadsheet's form, with plain column names.

## The fix skips rows as titles

A reviewer (a model) concatenated an export with semicolons and one with commas and more columns. The second header won, 200 sold carts above it were skipped with exit code 0, and their seats were sold again.
Lines above the header were split only at the header's separator, so each was one field, like a title.

`CsvRowDetector` now splits them at every separator, and rejects two values with digits other than dates and times, two adjacent numbers, or two column names. Every row has an event and a section, so none passes.
The import prints each title that it skips. Limiting the number of titles would still have lost a short file. The cost is that a title such as `Tour,2030,2031` must be deleted.
The test is `possibleRowBeforeTheHeaderIsRejected`; the earlier one used a single separator.
