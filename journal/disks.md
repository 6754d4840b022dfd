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

`scripts/load soak` played 200 intervals of 2 s on seven nodes, with 500 meters of every behaviour, keeping 24 lists. The figures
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

## Reference

These details hold for version 0.3. [The manual](../docs/runbooks.md#a-lost-disk) has what a user needs of them.

### A lost disk

It **sits out** each open interval that it had taken part in. It counts as one of the two faults until those are published.
It takes part in later ones while it fetches the old totals. Until it has them all it is not ready, backs no change, and its mirror answers 503 for what it lacks.

| after | the node | so |
|---|---|---|
| a restart of the process | goes on, if `RUNTIME_DIRECTORY` names a folder in memory that outlives the process | With Compose, stopping both the node and its mirror counts as a reboot. So does a stop of 5 s or more in which the anchor restarts. |
| a reboot | waits in the open intervals for five peers, or for four and its anchor | Do not reboot a node and its anchor in one interval while other operators are away. After a blackout, the open intervals need all seven back. |
| a move to another machine or host name | waits in every interval for five peers, or for four and its anchor | Take the key folder along, keep the anchor, and give a container a fixed name of its own. Never start the old machine with the key folder that it has. |
| a first start after its first interval has opened | waits in every interval for five peers | Start it earlier. |
| a restored or resumed snapshot | is stopped by its anchor, and sits out | Never restore an anchor. With no anchor, never resume a machine's memory, and start a restored node only once the intervals that were open are published. |

A torn or damaged file needs nothing from you. It is found when it is read, logged, and fetched or rebuilt. A read that the system refuses is not damage: it is
logged as `cannot read the data folder` and tried again, and at the start it makes the node exit. The node also
[goes round its public folder](mirror.md#the-public-folder) for good, and until it comes to a damaged file, readers of that file are sent to another operator. If such warnings
recur, replace the disk.

### A full disk

The node stops acking, turns unready, and logs `cannot write to the data folder`. It keeps what it had, and still serves
totals. The other six carry on. Make room, and it recovers within seconds. If a sync had failed, it exits with 3 as soon as the disk takes writes again,
since only a new process can open that log. The systemd unit and the Compose file restart it; anything else that runs a node must do so too.

`GridsumNotPublishing` means that the node cannot write `public/`, so its mirror serves nothing new. The log says why: a lack of room, or the folder's owner or mode.
`GridsumBlind` means that Prometheus stores no scrapes, most often because its own disk is full. No other alert can fire until that is mended.

In a stall each new interval takes room, and none is pruned. The node keeps the oldest able to finish:

1. When the open intervals need more than is left, it removes the reports of published intervals early, oldest first. Those can then be audited only at other operators. Totals and lists stay.
2. If that is not enough, it opens no newer interval, and `/readyz` says so. That interval's reports wait in memory, 262,144 of them at most. The rest are lost to it.
3. When the stall ends, the oldest interval is published, its room is freed, and the others follow.

[The sizing table](../docs/scaling.md#sizing) has room for the longest stall, so that neither step is needed.

To have it make the room, lower `retention.reports` or `retention.lists` and restart. Do not delete `store/ledger-*`,
`store/votes-*` or the newest `store/spool-*`: that makes it a lost disk in the middle of an interval.

### Files of other versions

The data folder, and each file in it, carries a version. A node refuses to start on a folder from a newer program, and
changes nothing in it. A sound file of an unknown version is never taken for damage or written over: the node names it, and
does not start or is not ready. Upgrade, or move the folder away. The one exception is the pad cache, which is derived again.
A second process on the same folder is refused too.
