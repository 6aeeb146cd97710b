# `import` rejects ordinary files

**Found by** a tester (a model): a comma in a column's name, UTF-16, a title row, grouped digits, and a space before the zone, some with a message that named no true cause.

**Cause.** The separator was guessed from undecoded bytes, the header had to be the first row, and numbers and times each had one form.

**Fix.** `CsvLayout` lets the library decode and parse the first 64 KiB with each separator, and takes the row that names the most columns. A data row above that is an error, since sorting a file moves its header down.
`2.000` stays invalid, as does `2,000` between semicolons: either may be 2. `--time` accepts the import's times too.

**Cost.** The start of each file is parsed three times.

**Test.** `ImportPlanTest.ordinaryFormGivesTheSameEventInEachEncoding`. The earlier test had one spreadsheet's form, with plain column names.
