# The process that holds the keys serves no anonymous HTTP

**Current.**

**Problem.** One process held an operator's keys, had to meet the deadline, and answered anyone on 27 routes. [To make that safe](strangers.md) it had its own executor, an accountant of memory, an evictor, eight pools of threads
and a second runtime. An auditor of the keys had to read all of it, and a flaw in any HTTP parser was a flaw beside them. Under a siege the node still grew by 818 MB.

All that readers want is signed, or is a status for people. So the node now writes it to a folder, and [a second process](../docs/mirror.md) serves that under another user. The node answers HTTP only to holders of tokens.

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

`scripts/siege --meters 20000 --cutoff-s 20`, with four threads a node and data in memory. One run of each, on 32 cores shared with other work (load 75 to 150). Each cell is calm, then besieged.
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
