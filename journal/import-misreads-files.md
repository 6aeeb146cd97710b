# `import` misreads a file, and exits with 0

**Found by** testers (models). An unclosed quote in a note swallowed 197 of 200 carts, whose seats were sold again. An unquoted `2,000` became the capacity 2, and `9500000000000000.0` from a data frame gave a cart to another owner.

**Cause.** The reader was lenient wherever a value still parsed: a quoted field could reach the end of the file, surplus fields passed if they were empty, and `.0` was stripped at any size.

**Fix.** FastCSV 4.3 rejects an unclosed quote. Two stray quotes are valid CSV, so a field with line breaks is rejected if it has the separators and numbers of a row.
Rejecting every line break was simpler, but would refuse notes and addresses that 0.5.0 loaded. With commas, a row may not be longer than the header, and a shorter one may not have `2,500` across two fields if it is also valid with that number.
`CsvIntegers` accepts a formatted number only where a double or a spreadsheet keeps it exact. The check also finds overlapping carts, oversold general admission and unequal limits, before an event's ID is taken.

**Cost.** One bit per seat during the check. `--check` of 3 million carts takes 2.6 to 3.1 s instead of 1.9 to 2.3, in three alternating runs on a busy machine. A trailing comma that the header lacks is now an error.

**Limit.** A row that both omits a trailing field and has an unquoted thousands separator has the header's length, and can be a valid row with other values.

**Tests.** `ImportPlanTest`. Its earlier cases were all invalid field by field, and no checker reads import files.

## The fix rejects too much

A reviewer (a model) found files that 0.5.0 loaded and the fix rejected: an address with a comma and a postal code on its own line, a short row with the owner 42 and the first seat 120, and `no` in the new column `transferred`.

- One number between separators was too little evidence. Two stray quotes enclose the end of one row and the start of the next: the header's separators, or for a short row at least four, with two numbers.
- The reader now joins the digits, and asks the import whether that row is valid too. Usually it lacks its `count`.
- `seated,400,100` is valid either way, and is read as rows of 100. So an unquoted capacity from 100,100 is misread if the row is short, `row_length` is the next column, and the last three digits are from 100 to the first three.
- `transferred` accepts yes, no, 1 and 0.

An address with four separators and two bare numbers is still rejected. The test is `unambiguousShortRowsLoadAsWritten`; the earlier ones had one address, without a bare number.
