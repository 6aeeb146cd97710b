# Page size of the seat inventory

## Problem

3,000,000 seats take 48 MB at 16 bytes each. A snapshot must not stop execution while they are copied, so pages are
copy-on-write. Commands are spread over all seats, so every page is copied soon after a snapshot. The page size decides
over how many commands that copying is spread.

## Options

`ApplierBenchmark 400000 80 RECENT`; the method is in [applier-speed.md](applier-speed.md).

| Page | Pages | Slowest batch of 400 commands, ms | ns per command | Mean capture with the table, ms |
|---|---|---|---|---|
| 8 KiB | 5,860 | 0.67, 0.60 | 232, 208 | 0.94, 0.93 |
| 128 KiB | 367 | 2.87 | 195 | 0.75 |

The guess was that large pages would be faster, because a bounds check then finds the array header in the cache. No
difference showed above the noise. Small pages have the shorter pause, so pages are 8 KiB.

The first capture tested each page in a loop, and took 1.5 to 1.6 ms together with the table. It runs once in many
seconds, too rarely for the optimizing compiler. Copying runs of page references in bulk reduced that to 0.9 ms.
