# Three things look like a damaged file, and only one is

**Partly replaced.** The three kinds of error stand. A read that fails is no longer taken for a loss, and a node [sits out what it has forgotten](forgetful-disks.md).

The store's rule is that whatever cannot be read is missing, and is fetched again. That is simple, and right for damage. Tests
on real processes (`crates/bin/gridsum-lab/tests/operating/disk.rs`) were written first and run against it: every file of a node torn,
bit-flipped or replaced by noise; a full 8 MB tmpfs; a file size limit of zero; a file of a newer version.

| case | the first run |
|---|---|
| torn files, flipped bits, a full tmpfs | passed |
| every file noise | recovered, but logged four disk errors on the way, each of which would page someone |
| a sound file of version 2 | called damaged, and set to be fetched again and written over |
| a file size limit | the node stopped answering; the kernel's SIGXFSZ had no handler |

Reading the code for the causes showed worse that no test had reached. *Any* error in opening a ledger or a spool counted as
damage, and cut or removed the file. A shortage of room or of open files at the wrong moment would have thrown away reports that
had been acked. Such a shortage can strike all seven operators together, as they take the same burst. So an error is now one of three:

- **Damage,** in the bytes: cut the file or drop it, and fetch the rest.
- **A refusal by the system:** touch nothing, ack nothing, and try again each second.
- **An unknown version under a good checksum:** touch nothing, and say so. The newest file of each kind is read at the start,
  so going back to an older program fails at once. Reading all would make the start grow by 35,000 files a year.

Three more changes came from reading. The engine panics on a damaged journal of votes, so that is now read through first. A round
that failed was opened again every second even after its interval was published. And the mark of a bad disk was cleared only by
a round's next write, up to 15 minutes after there was room again.

Not done: nothing reads old totals unprompted, so rot there is found only by a reader.

## The soak

`scripts/soak` played 200 intervals of 2 s on seven nodes, with 500 meters of every behaviour, keeping 24 lists. The figures
are medians over the nodes, from a development build. `gridsum-lab check` passed.

| up to interval | 25 | 50 | 75 | 100 | 125 | 150 | 175 | 200 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| memory, MB | 154 | 153 | 153 | 153 | 155 | 159 | 161 | 160 |
| open files | 38 | 38 | 38 | 38 | 38 | 38 | 38 | 38 |
| data that is pruned, kB | 4,750 | 5,119 | 5,121 | 5,125 | 5,086 | 5,121 | 5,123 | 5,092 |
| data kept for good, kB | 145 | 413 | 684 | 954 | 1,224 | 1,494 | 1,763 | 2,029 |

What is kept for good grew by 11 kB an interval. That is two files, totals and evidence, since some meters cheat in every
interval here; each has a 4 kB header.

The 7 MB that memory gained in the second half came as the machine's load rose, and could still have been a leak. So it was run
again for 480 intervals of 1 s, with 100 meters. Memory went 169, 172, 176, 181, 180, 179, 183, 182 MB, open files stayed at 50
or 51, and pruned data at 2.0 MB. A leak of the first run's size, 70 kB an interval, would have added 17 MB in the second half,
and 1 MB was seen. One of a few kilobytes an interval would not show in a run this short.
