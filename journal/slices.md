# A worker that pays only for its slice

**Current.**

Several [workers](workers.md) divided the reports between them, but not the roster. Each read the whole file, decoded it, sorted every number to find duplicates and hashed it again, and then kept a tenth.
With twenty million meters that took 3.6 GiB and up to 10 s at every start, where the same two million meters alone took 1.1 GiB and one second. A worker that is killed in a burst needs those seconds.
The target was 1.2 times, in both. All figures here come from a machine with 32 cores and a load of 70 to 200, with the files in memory, so times are rough.

## Options

| option | a restart | a change | formats |
|---|---|---|---|
| Stream the file, and keep only the slice | the whole file: 8.6 s against 0.9 s | the whole file | none change |
| **Stream it once, and keep a copy of the slice** | the slice | the whole file, ahead of time | none change |
| Commit to the roster in parts, by the hash of a meter's number | the slice | the slice | the roster, its digest, the tallies, every verifier |

The third is the only one in which a worker never sees another's meters, and we did not build it. Parts are not enough. Totals name the digest of the *amended* roster and each district's size, and a removal does not say
which district the meter leaves. So a worker would need either to look into others' parts, or to learn sizes from the tallies, and later rosters would need another kind of name. That changes what five operators sign, to save
seven seconds of a background thread at each change. It also buys nothing at a first start, where deriving two million meters' pads takes 170 core-seconds.

## What makes it safe

- **A scan believes nothing until the end.** It reads the file twice, since a district's digest starts with its size, and holds *both* readings against the signed digest. Checking one would let a file be swapped in between.
- **A copy cannot be held against that digest.** We first meant to give it a checksum, like the pads. But whoever could write the data folder could then enrol a meter of their own at this operator, which they could not before.
  So the worker signs it, under a name that covers the first roster, the last amendment that holds, the slice and the number of slices. A handover that changes the number of workers therefore finds no copy, and scans.
- **A meter that is listed twice** is in the same slice both times, so each worker's own check adds up to a check of the whole. The ceremony has checked that, and the order and the keys, before anyone signed.
- **The 5%, moves and the ceiling** are judged as before, by worker 0 over the whole roster.
- There are now two implementations of "the roster of an interval". A test plays random histories through both, past the limit on districts too.

One thing is lost. A worker with a copy no longer notices at its start that the first roster has rotted. `gridsum node --check` does, and so does the next scan. With one worker there is no copy, and nothing is lost.

## Measured

One worker with two million meters, from its start until it serves, with its pads on disk. Three starts of each, taken in turn.

| | roster of 2 million | of 20 million, 10 workers | ratio of medians |
|---|--:|--:|--:|
| before, peak MiB | 1,145 to 1,151 | 3,637 to 3,638 | 3.2 |
| before, seconds | 0.73, 0.86, 1.59 | 8.2, 10.0, 10.1 | 12 |
| after, peak MiB | 811 | 809 to 812 | **1.00** |
| after, seconds | 0.77, 0.91, 0.99 | 0.69, 0.74, 0.77 | **0.8** |
| after, with no copy yet (one start) | | 811 MiB, 8.6 s | 1.00, and **9** |

The last row misses the target for time. It is a first start, or the first after a change that the worker slept through. We had guessed 4 s. A restart while a handover waits scans too, for the coming committee's slice.

What a worker holds fell from 1,137 to 811 MiB, about 170 bytes a meter. By the types' sizes only 50 of those are from smaller tables: the index keeps slots and not numbers, and pads lie in place and not in boxes. The rest was
the whole roster and its file, alive while the pads were read or not yet given back by the allocator. A meter now takes 80 bytes for its row, about 10 in the index, and 272 for its pads and ticket key.
240 of those are the pads themselves. Reading them from their file for each report would hide them in the page cache, at the price of a system call for each reading and of the disk once they were evicted. We did not try it.

## The audit

It held the roster twice, and every list. It now downloads the first roster to a temporary file, scans that for one slice, fetches that slice's list and reports, and keeps a sum for each district.
Receipts and evidence must be given at the start, since each is judged while its meter's slice is at hand. A bundle has the slices one after another.

A meter that is listed in two slices used to be found by sorting all lists together. Now it is found because it belongs to only one of them.

200,000 meters in four slices took 1.1 s on four threads and 140 MiB, from a running committee. The old audit was not timed beside it, and none was run with millions.

## The lab at twenty million

| step | before | after |
|---|--:|--:|
| `scenario` | 13 core-s, 1.8 GiB | not changed |
| a part of the fleet reads it | 35 core-s, 2.1 GiB | 16 core-s, 2.1 GiB |
| a report | 0.96 ms | 0.76 ms |
| `lab prepare`, keys | 20 million on every machine: 245 s on four threads, 5.2 GiB | its slice: 48 s on two threads for 2 million, 1.2 GiB |
| `lab prepare`, pads for a meter | about 380 µs | about 85 µs |
| `check`, on a made-up record with no totals | 54 core-s, 2.3 GiB | not changed |

A third of a report was Diffie-Hellman in the general library, which our vector engine does sooner. The reports are the same bytes.

The committee file names the digest of all keys, so each machine made them all. With `--roster-digest` it makes its own slice's, and writes the copy that a scan would have. At twenty million the two files were identical.
A run that is prepared so has no whole roster anywhere, and shows nothing about scanning.

Two things would have spoiled a large run, and were changed on paper, before any run showed them. Parts uploaded 2.3 GB of outcomes from 3 s after the cutoff, to the machine that was timing the totals; now it takes them afterwards.
And a reader asked the next operator too after 5 s, so a list that takes longer than that would have been fetched up to seven times over one link.
