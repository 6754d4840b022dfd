# Six hundred bytes a meter

**Current.**

## The problem

A node with two million meters may take 600 bytes for each, or 1,144 MiB. On separate machines, with a window of 30 s and no faults, it took 1,300 to 1,350.
Yet [the tables that grow with the meters](slower-ticks.md#where-the-memory-is) add up to under 1,000. One such run shows two peaks.

| moment | MiB |
|---|--:|
| before the interval | 850 |
| the end of the burst | 1,261 |
| from then until the list is drafted | 1,218 to 1,222 |
| the highest, after the list was drafted | 1,328 |

The allocator's own profiler (`MIMALLOC_PROFILE`, which works in a release build) showed where the rest is. With 300,000 meters, it counted 177 MiB in use well after the totals,
while the node held 443. So most of the excess was memory that had been freed.

## How we measured

The machine had a load of 150 to 440 on 32 cores, and one run could not be compared with the next. So each of a run's seven nodes got another build or setting, and they were compared with each other.
All runs had 300,000 relayed meters and eight threads. Nodes that were set up alike still differed by up to 22 MiB, and by 6% in CPU.

## What we changed

| change | at two million meters, by the types' sizes |
|---|--:|
| The exchange keys are dropped once all pads are known. A row takes 48 bytes, and not 80. | 61 MiB less, always |
| A list's index is merged from its districts, which are in order already. It used to be a sorted copy. | 31 MiB less, at the second peak |
| The queue of reports to verify shrinks as a backlog is worked off. | 16 bytes for each place that the backlog took, at the second peak |
| The allocator returns freed memory after 0.4 s, and not 4. | measured there: about 1,250 MiB, with no other change |
| The allocator's pages are a quarter as large. | see below |

**The exchange keys** have one later use. When the roster changes, a meter keeps its pads if its key is the same. A row now has a fingerprint of the key for that, in what was its padding.
We first meant to keep the key's first seven bytes. But the utility could then enrol a meter with any key that began like its real one, correct it, and leave the meter with wrong pads
under a roster that looks right. So the fingerprint is a hash with a secret key. One thing is lost: a worker that has scanned the roster now writes the copy of its slice before it serves, and no longer after.

**The allocator's pages.** mimalloc gives each thread a page for each size of object: 64 KiB for a small one, and 512 KiB for one of 10 to 80 KiB. A node has about seventy threads, and under
transparent huge pages all of such a page is resident, however little of it is used. Both sizes follow from the size of a *slice*, which is fixed when the allocator is compiled.

| one run, with sends spread over 20 s | peak, MiB | CPU, s |
|---|--:|--:|
| before | 454 | 19.2 |
| the other changes, but for the index | 440 | 18.9 |
| all of them, with slices of 32 KiB | 364, 368 | 18.9, 18.0 |
| **all of them, with slices of 16 KiB** | **323, 341** | 19.2, 18.2 |

In a later run, at a load of about 100, three nodes of the earlier build peaked at 430 to 449 MiB, and took 16.7 to 16.8 s of CPU. Four with all the changes peaked at 289 to 295 MiB, and took 16.5 to 17.0 s.

The smaller slices have three prices.

- It is set in `.cargo/config.toml`, so a build from outside this folder lacks it. It is for x86 alone, since a slice must hold one of the kernel's pages, and those can be 64 KiB on ARM.
- A full chunk of reports takes 22 KB, and is now rounded up to 32 KiB. So the chunk cache takes up to 20 MiB more at two million meters.
- It is not a size that mimalloc's authors use on 64-bit machines. Their debug build asserts that a thread's own record fits a small page, and with either smaller slice it does not. It goes into a medium page, as on 32-bit machines.
  With that one assertion removed, all the others held through 640,000 allocations of up to a megabyte in 160 threads, and through tables of up to 1.4 GB, which still get huge pages. Check that again with each new version.

## What did not work

Each row is compared with a node of the same run that lacked only that setting.

| tried | peak, MiB | why not |
|---|--:|---|
| no huge pages | 413, for 464 | twelve times the page faults, and perhaps 5% more CPU on separate machines |
| returning parts of huge pages (`MIMALLOC_ALLOW_THP=1`) | 387, for 399 | five times the page faults |
| huge pages for the large tables only | 451, for 454 | eight times the page faults |
| threads that tidy their pages ten times as often | 424, for 424 | no gain |

We had expected the allocator's settings at run time to do most of it. The best of them, no huge pages and a delay of 0.1 s, saved 68 MiB, for twenty times the page faults.

**Not tried.** The pads are 240 of the remaining bytes. Reading them from their file would only move them to the page cache. Their 16 bytes of padding could be halved, for a second kind of table.
The links' mailboxes take 30 MiB from the start, since they are sized for the largest committee.

## Five hundred bytes

The next target was 500 bytes a meter, and the aim 300. [The short report](short-report.md) needs each exchange key for good, so the rows with a fingerprint saved nothing any more, and are gone.

| what a worker keeps before any report comes | bytes a meter |
|---|--:|
| 15 pads, and whether they are known | 248 |
| the ticket key, now in a table of its own | 16 |
| the row, and its place in the index | 80 and 5 to 10 |

So the aim is out of reach while the pads are in memory, and the target leaves 150 bytes for a round's table, its buffers, the program and the mirror. A heap profile of a burst of 500,000 meters had 186 MiB in use before it and 248 at most, while the node held 234 and 393.
In that one run, on three cores, each node had another setting:

| setting | peak with the mirror, MiB | CPU, µs a reading |
|---|--:|--:|
| as it is | 450 | 31.4 |
| no huge pages | 409 | 34.6 |
| parts of huge pages returned | 440 | 32.1 |
| memory returned after 40 ms | 449 | 32.7 |
| no full pages retained, and tidying a hundred times as often | 443 | 30.4 |
| that, and no huge pages | 406 | 34.5 |

We changed none. The only clear gain costs a tenth of the CPU.

**Pads in their file** would take 248 bytes off the figure, since the page cache does not count as a process's memory. [An experiment](../experiments/pads_in_a_file.rs) timed the reads alone, three times:

| a meter's pads come from | µs |
|---|--:|
| the process's memory | 0.05, 0.04, 0.15 |
| the page cache | 1.0, 1.1, 1.2 |
| the disk, eight at a time | 15, 17, 25 |

From the disk a burst would take 30 to 50 s. So the whole file must be in the cache, and the machine needs the same memory and more CPU. The figure would improve, and no operator would gain. We kept them in memory, and **miss the target**.

A round adds about 85 bytes a meter when it opens: 16 for the table, 32 for ids, 21 against replays and floods, and the waiters. The draft of the list adds 40. What could still go is the draft's copy of the ids, the marks of replays for meters that another operator relays, and the allocator's slack.
