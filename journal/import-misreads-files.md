# `import` misreads a file, and exits with 0

**Found by** testers (models). An unclosed quote in a note swallowed 197 of 200 carts, whose seats were sold again. An unquoted `2,000` became the capacity 2, and `9500000000000000.0` from a data frame gave a cart to another owner.

**Cause.** The reader was lenient wherever a value still parsed: a quoted field could reach the end of the file, surplus fields passed if they were empty, and `.0` was stripped at any size.

**Fix.** FastCSV 4.3 rejects an unclosed quote. Two stray quotes are valid CSV, so a field with line breaks is rejected if it has a number between separators, as rows do.
Rejecting every line break was simpler, but would refuse notes and addresses that 0.5.0 loaded. With commas, a row may not be longer than the header, and a shorter one may not have `2,500` across two fields.
`CsvIntegers` accepts a formatted number only where a double or a spreadsheet keeps it exact. The check also finds overlapping carts, oversold general admission and unequal limits, before an event's ID is taken.

**Cost.** One bit per seat during the check. `--check` of 3 million carts takes 2.6 to 3.1 s instead of 1.9 to 2.3, in three alternating runs on a busy machine. A trailing comma that the header lacks is now an error.

**Limit.** A row that both omits a trailing field and has an unquoted thousands separator has the header's length, and can be a valid row with other values.

**Tests.** `ImportPlanTest`. Its earlier cases were all invalid field by field, and no checker reads import files.
