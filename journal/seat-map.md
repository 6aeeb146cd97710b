# Reading the seat map without the executor

## Problem

A map of 3,000,000 seats needs all 48 MB of the inventory, which belongs to the executor thread. That thread must not wait
or do work for readers.

## Options

| Option | Verdict |
|---|---|
| Capture a copy-on-write snapshot per refresh | Not built. After each capture the executor copies every page that it writes, which is soon all 48 MB. |
| Keep a second, packed copy up to date | Not built. It adds a cache miss per seat to every command, with or without readers, and needs the expiries too. |
| Scan the live pages from another thread | Chosen. The executor's only change is a release store when it copies a page. |

A scan can see a seat between the writes of its owner and its expiry. An owner without an expiry counts as held, which the
seat either was or is about to be. Chunks of 16,384 seats are reused for 100 ms, so the cost does not grow with the
readers, and HTTP responses share the chunks' memory.

Expiry is judged at the watermark, not at the wall clock. Otherwise a replica that is cut off would show seats as free
whose holders have bought them elsewhere.

## Scan speed

Median time of a full scan with 600,000 holds, in three alternating runs on a machine with a load average of 65:

| Loop | ms |
|---|---|
| OR each state into its byte (kept) | 16.4, 14.4, 18.8 |
| Collect the states in a register, and only store | 12.7, 15.0, 17.6 |

The guess was that the dependency through the byte limits the loop. The difference is within the noise, so the simpler
loop stayed.

## Drawing it

The live page first mixed the colors of about 500 seats into each dot. Sales are spread evenly, so all dots had one dull
color. Each dot is now one real seat of an evenly spaced sample, which shows single sales and holds.
