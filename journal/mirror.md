# The process that holds the keys serves no anonymous HTTP

**Current.**

**Problem.** One process held an operator's keys, had to meet the deadline, and answered anyone on 27 routes. [To make that safe](strangers.md) it had its own executor, an accountant of memory, an evictor, eight pools of threads
and a second runtime. An auditor of the keys had to read all of it, and a flaw in any HTTP parser was a flaw beside them. Under a siege the node still grew by 818 MB.

All that readers want is signed, or is a status for people. So the node now writes it to a folder, and [a second process](../docs/operating.md#the-mirror) serves that under another user. The node answers HTTP only to holders of tokens.

## What the first design got wrong

Each of these was found by going through the routes before building, but for the last two.

| the design said | the trouble | what was built |
|---|---|---|
| A mirror serves what is in the folder. | Readers believe totals to be current because enough operators *deny* a later epoch. A dead node denies nothing, but its mirror would have denied for ever, which is what a thief of old keys needs. | The status is a heartbeat, written only when all else is up to date. Without it, every 404 becomes a 503. |
| Uploads need a token. | The utility would have needed seven, and a new one from each newcomer. | Its token is its signature on the operator's key, so nobody hands one out. |
| A card gains an address for readers. | Every reader, the page and the lab would have moved. | `url` stays the readers' and the meters'. The card gains `upload_url`. |
| The ceremony writes two settings files. | A certificate or a token would be set twice. | Both processes read one. |
| Write totals first, and count that time. | A sync would wait behind a list's 100 MB. | Totals are renamed into place without one. Checksums show a torn file, and a start writes it again. |
| Strangers' handshakes get a trickle. | After a restart no gateway is familiar, and a few hundred silent connections a second would have kept all out. | The oldest stranger gives way, so a flood needs over 2,048 a second. |
| A meter loses its HTTP to operators, and keeps the rest. | With UDP alone, three unauthenticated hints ended a report. That was a choice for experts, and would have become the default. | Hints end nothing before the cutoff, as in firmware. |
| A list is written and then served. | It exists before its totals are signed, and the API withheld it until then. | It is linked only once they are. |
| Stubs follow the totals. | An auditor who asked at once would get a 404. | The index says what is on its way, and the mirror waits up to 10 s for it. |
| The mirror has the node's status. | It is up to 250 ms old, and two tests read it the moment after a change. | One asks the node's own listener, and one waits. |
| Plain axum would do, if it passed the siege. | It passed, and falls to one address. | See below. |

A second copy of the lists would have taken 20 GB, and moving them out of the storage library would have taken them out of the simulator. So the public file is a hard link, and its format says to skip the library's first page.

## The siege

`scripts/load siege --meters 20000 --cutoff-s 20`, with four threads a node and data in memory. One run of each, on 32 cores shared with other work (load 75 to 150). Each cell is calm, then besieged.
The second column is also besieged at its port for uploads, so it takes twice the attack.

| | before | node and mirror | a plain mirror | a plain mirror with 512 requests at once |
|---|--:|--:|--:|--:|
| readings not saved | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| largest node, MB | 210, **1,028** | 203, **217** | 194, 219 | 228, 225 |
| largest mirror, MB | | 67, 617 | 35, 670 | 41, 704 |
| cutoff to last total, ms | 50, 173 | 62, 82 | 47, 88 | 194, 707 |
| an honest reader's median wait, ms | 2, 43 | 2, 3 | 2, 2 | 2, **15,252** |
| its longest, ms | 8, 6,163 | 22, 353 | 10, 2,504 | 1,274, 17,855 |

*Plain* is hyper on Tokio with 16 streams a connection, and blocking reads on five threads. With a limit on requests at once, the besiegers' long polls take every place. Without one it passes, and by the plan the fair server should then have been deleted.
But the siege opens one connection from each address. So one mirror was also given two other attacks, at a load of 190 to 460:

| attack | plain | fair |
|---|--:|--:|
| one address, 3,000 connections, 16 downloads on each that are never taken: 1.9 MB sent | **9.1 GB** | 295 MB |
| the siege from 6,000 addresses | 1.9 GB | **2.0 GB**, and 2.1 with eight threads |

One stranger could thus have all seven plain mirrors killed for lack of memory, again and again, and nobody could read a total. A limit for each address would only make it hire more. So the mirror, the gateway and the office keep the fair server.
The node does not, and no configuration for nginx is shipped, since behind a proxy all readers would share one address's share.

The second row was a surprise. The fair server's pool and buffers for readers should come to well under 1 GB, and we did not find where the rest goes. [It was found later](bugs/bug-mirror-memory.md). In both servers an honest reader waited 11 to 20 s while the 6,000 first connected, and milliseconds to a second after that.
The mirror's unit allows it 4 GB.

## What it costs

| 200,000 meters, two intervals, through relays | before | after |
|---|--:|--:|
| an operator's CPU, core-seconds | 38.5, 25.0 | 24.6, 24.7 |
| its peak memory, node and mirror together, MB | 598, 422 | 426, 464 |
| its largest disk, MB | 402, 401 | 334, 326 |

These are two runs of each, in turn, at a load of 130 to 400. Other changes lie between the two programs, so they show only that nothing grew much. The direct figures are better:

- Writing stubs took 3.2 µs a report on its own thread. Leaving out the two hashes for each report's id, and reading four chunks at once, brought it to 2.0. That is 4 core-seconds an interval at two million meters, which nobody paid before unless an auditor asked. The reads themselves are on other threads, and are not counted here.
- A mirror used 0.15 core-seconds in its first 50 s, and 45 MB.
- A published interval now keeps 150 bytes a meter for auditors, and not 700. Totals are kept twice.

| lines of production code | before | after |
|---|--:|--:|
| HTTP that the key-holding process runs | 5,148 | 2,542 |
| its writing of the public folder, with the formats | | 1,216 |
| the fair server, now only in processes without keys | in the first row | 1,448 |
| the mirror | | 502 |

**The whole grew by 2,245 lines, where the plan had it shrink by 2%,** because the fair server stayed. Gone are the node's reading routes, its second runtime and storage folder, gateways' credit, and a meter's uploads to operators.

The node has 10 names of threads beside the main one, and 53 threads with `threads = 8`. It had 14 and 66, and the aim of 8 was missed. What is left are the rounds' own, and merging their names would hide what each does.

## The old attacks

| attack | now |
|---|---|
| tiny uploads about past intervals, then large ones | It needs a token. `questions_about_past_intervals…` gives it the honest gateway's own, and no reading is late. |
| responses that are never taken | They reach the mirror. `responses_that_are_never_taken…` holds node and mirror together to the old bound. |
| 2,500 addresses with eight busy connections each; hundreds that fill the uploads' memory | At a node they are strangers, who get 2 KiB read. `a_gateway_that_stalls_its_whole_quota…` and the tests in `quotas.rs` replace those of credit. |
| junk at a gateway, replayed tickets, floods of datagrams | Unchanged, and held by the same tests. |

These were played by their tests, and not again at full size.

## What is left

- A meter with neither UDP nor a gateway cannot report. Nor can a meter any longer hide its report from the network without showing it to a gateway.
- A meter that is not enrolled believes the refusal only after the cutoff.
- A list or stubs that rot on disk are no longer repaired when a reader finds them. The reader must ask another operator.
- Tokens share the threads for uploads in no fair way, so a gateway that sends junk as fast as its link allows slows the others until it is revoked.
- A node forgets familiar addresses when it restarts.
- The mirror has no metrics of its own, and shares the node's certificate.
- The units' sandboxes have not been run under systemd. The test of the packages shows that the files' modes alone keep the mirror's user out.

## Reference

These details hold for version 0.3. [The manual](../docs/operating.md#the-mirror) has what a user needs of them.

A node holds its operator's keys, and must meet a deadline. Readers want neither: all that they ask for is signed, or is a status for people.
So an operator runs two processes. The node writes what it has published to a folder, and `gridsum mirror` serves [the API](../docs/reading.md#the-http-api) and the page from that folder.
A flaw in the mirror reaches no key, and a crowd of readers takes nothing that a round needs. The idea is privilege separation (Provos, Friedl and Honeyman, 2003).

| process | user | holds | listens for | limited by |
|---|---|---|---|---|
| `gridsum node` | `gridsum` | keys, pads, reports | meters' datagrams at `listen`, peers at `peer_listen`, holders of tokens at `upload_listen` | [fixed quotas](../docs/scaling.md#resource-bounds) |
| `gridsum mirror` | `gridsum-mirror` | the certificate's key | readers, over TCP at `listen` | [fair shares](../docs/scaling.md#mirrors-and-gateways), and its unit's limits on memory, CPU and disk |

It uses `data_dir`, `listen`, `[tls]`, `[access]` and `[limits]`, and the same `GRIDSUM_NODE_` variables. Each worker has a mirror of its own. It starts to listen once its node has written the folder.
A node notices within a minute that its mirror does not answer, and `gridsum_reachable{path="tcp"}` then falls to 0.

**Its user** is in the node's group. That group may pass through the data folder, and read `public/` in it. It cannot enter `keys/`, `pads/` or `store/`, and can write nowhere.
It can read the node's settings, so put a register's URL that holds a password in the node's environment, as `GRIDSUM_NODE_REGISTER`.

**What a mirror that is broken into can do.** It can serve false tables, as a lying operator can, and read the tokens that readers show it. With the certificate's key and a place on the network, it can pose as the node to a gateway.
It can keep deleted files open, and so fill the disk slowly. It cannot read a reading, sign anything, or change what the node does.

### When the node is down

The mirror goes on serving what it has, since signed totals stay true. But readers also [rely on denials](../docs/reading.md#stale-totals), such as that there is no later epoch,
and a folder that nobody writes proves none. So the node rewrites its status four times a second, and only when all else in the folder is up to date. If the mirror has seen no new status for 5 s,
it answers 503 in place of every 404 under `/v1/`, and at `/v1/status` and `/readyz`. It judges this by its own monotonic clock, so no wall clock has to be right.
After each start of the node it also answers 503 in place of 404 until the index says `has_caught_up`: the folder has had all the totals and adoptions that four peers claimed.

The same happens while the node cannot write, as on a full disk. The node then logs why, and counts `publishing_errors_total`. Its rounds never wait for the public folder.

### The public folder

It is `public/` in the data folder. All but the stubs is a copy or a link, which the node makes again at its next start if it is lost.

| path | holds | written |
|---|---|---|
| `index` | which of the files below there are, and which are on their way | after each change |
| `status.json` | the answer to `/v1/status`, as it is | four times a second |
| `refused` | nothing. While it is there, all of `/v1/` is answered with 503. | when the node refuses the data folder as another's; the next start that accepts it removes this |
| `charter` | the first committee file, and each handover | at a handover |
| `totals/K`, `names/DIGEST` | interval K's totals, and the districts' names that intervals share. Both become hard links to the node's own files. | the moment that the node has them |
| `lists/K` | this worker's part of the inclusion list. It is a hard link to the node's own file. | once it is on disk and its totals are signed |
| `stubs/K` | the stubs of the reports on that list, as [a run](../docs/wire-format.md#report-and-stub) | after the totals, at a low priority |
| `evidence/K`, `adoptions/N`, `calendars/END` | evidence about interval K, adoption N, and the calendar whose period ends at interval END | as they come |
| `rosters/DIGEST` | the first roster's file, as it is | at a start |
| `opinion`, `rotation/E.NAME` | what the API serves under those names | as they change |

A reader who asks for a list, stubs or an adoption that is on its way waits up to 10 s for it. Once an interval's stubs are on disk and its round is retired, the node deletes the reports, which three operators' keys could open.

**Formats.** A file is written under a name that starts with a dot, and then renamed. But for the status and the roster, its contents are cut into *blocks*: 4,080 bytes, followed by the first 16 bytes of the BLAKE3 hash of those bytes and
the block's number, a little-endian `u64` from 0. The last block is shorter and may be empty, which shows that the file is whole. Contents other than totals, names, stubs, lists and a rotation's files are [versioned](../docs/wire-format.md).
Vector: [`public.json`](../docs/vectors/public.json).

```text
Index   slice: u16, link_key: Key, newest_committee: Hash, has_caught_up: bool, totals_below: u64, other_totals: [u64],
        lists_floor: u64, stubs_floor: u64, lists_pending: [u64], stubs_pending: [u64],
        adoptions: u32, adoptions_written: u32, calendars: [u64], evidence: [u64]
```

A list starts with 4,096 bytes that a reader skips. Its blocks follow, and the last is filled with zeros. Their contents are these sections, so that finding one meter takes two small reads:

| section | holds |
|---|---|
| head | the version, the `u32` length of the rest of the head, each district's count as `[u32]`, and every 256th meter of the index as `[u64]` |
| entries | each meter and the id of its report, district after district |
| leaves | the Merkle leaf of each page of each district |
| index | every meter in order, as a `u64`, with its position among the entries as a `u32` |

Totals and names start with those 4,096 bytes too. Their contents are the byte 4, the `u32` length of a head, the head, and pieces of 512 statements, so that one district is proved from one piece.
A file of totals may also be of format 3: a versioned `Publication`, with nothing before its blocks.

| file | head | a piece |
|---|---|---|
| names | each piece's first name as `[option<string>]`, and the pieces' lengths as `[u32]` | its names, as `[option<string>]` |
| totals | the `SignedSummary`, the BLAKE3 hash of the names' blocks, each piece's Merkle root as `[Hash]`, and the lengths | for each statement: flags, `counted`, `enrolled`, the outcome and the list |

Numbers in a piece of totals are LEB128. With flag 1 the outcome is `wh` in zigzag form and the blinding, and otherwise the refusal's byte. With flag 2 the list is one root, of `counted` entries;
with flag 4 it is empty; otherwise it is a `[Part]`. A file with no pieces keeps only the summary.

Of the copies only stubs are synced, since totals must not wait for a disk. A power cut can tear the rest, so after each start the node checks those files and writes again any that are damaged.
It then goes round them for good, since a mirror cannot ask for a repair: at 1 MB a second, and four files of totals at most. A year of 400 districts takes two and a half hours,
and two days' lists of two million meters under six. Stubs are a copy of nothing, so damaged ones must be had from another operator.
Totals stay in the index until they are repaired, so they are not denied meanwhile. The first roster is written again from the operator's own file, and the node logs an error if that is damaged too.
