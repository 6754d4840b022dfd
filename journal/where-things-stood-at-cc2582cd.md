# Where things stood at cc2582cd

**A record.** [Where things stand](where-things-stand.md) has the present state. This was the state of version 0.3.0 at that commit. [Promises](../docs/promises.md#latest-results) has its results, and [performance](../docs/performance.md) its figures.

## Since 3acd3b40

All work has gone on correctness. Independent tests of 3acd3b40 found about eighty bugs, and the limits that had a fix left to try [became open bugs again](limits-judged-again.md). [Each has an entry](bugs/README.md), and [the README](../README.md#known-issues) lists those that are open.

These designs changed: [answers that last](lasting-answers.md), [one root across an upgrade](one-root-across-an-upgrade.md), [two anchors](two-anchors.md), [a salvaged list](salvaging-a-list.md), [backlogs at a meter](backlogs.md), [retries of `submit`](retries-of-submit.md), [an early committee file](early-committee-file.md), [waiting meters](waiting-meters.md), [first copies first](first-copies-first.md), [lasting overlaps](lasting-overlaps.md), [a mass disowning](mass-disowning.md), [abstentions](abstentions.md), [the first anchor](first-anchor.md), [carried rows](carried-rows.md), [presumed links](presumed-links.md) and [second copies](second-copies.md).

Tests of the fixes found many more, of two kinds above all:

- **A cost that an entry admitted was itself a bug.** [One look at a feed](bugs/bug-one-look-stales-feed.md) is an example. A cost that plain use meets needs a test like any other fault.
- **A fix covered the input that had shown the bug, and not its kind:** a pipe but not [a socket](bugs/bug-json-feed-skips-on-socket.md), or one of [a broker's two limits](bugs/bug-part-outgrows-payload-limit.md).

Both cures for late totals had flaws that their own simulator plans and models had passed. A reader who had not written them found those in minutes: [five in abstentions](bugs/bug-gaps-in-abstentions.md), and [two totals by the first anchor](bugs/bug-original-passes-for-first-anchor.md).

### What the fixes cost at two million meters

The first fixes cost nothing that three runs can show. Each was a sharp burst through relays beside two liars, with seeds 6611 to 6613, in turn on one machine with 32 cores. All six passed the check, and counted every reading that was sent on time.

    gridsum-lab scenario --out town --meters 2000000 --interval-s 900 --cutoff-s 60 --intervals 1 --burst sharp --seed 6611 \
        --fault 'kind="lie", nodes=[2,5], strategy="all", at_s=0'
    gridsum-lab run town --out record --relayed --threads 8 && gridsum-lab check town record

| | 3acd3b40 | 1e636af4 |
|---|--:|--:|
| an honest node's CPU, s | 119, 123, 104 | 111, 106, 100 |
| the largest honest node's memory, MB | 1,502, 1,516, 1,465 | 1,467, 1,488, 1,476 |
| receipts' p99, s | 39, 29, 24 | 34, 24, 21 |
| the slowest receipt, s | 81, 112, 99 | 104, 104, 104 |
| cutoff to the last total, ms | 366, 574, 358 | 340, 397, 386 |
| meters' datagrams, millions | 11.2, 10.4, 8.2 | 7.9, 7.7, 7.1 |
| readings not listed, none of them owed a place | 279, 522, 304 | 500, 566, 447 |

The last row was not traced.

The next fixes cost nothing that shows either. These runs had one million meters and seed 7711, and were otherwise the same. All six passed.

| | fa67e018 | dd1674eb |
|---|--:|--:|
| the nodes' CPU, s | 412, 357, 334 | 365, 373, 361 |
| the largest node's memory, MB | 1,153, 1,149, 1,099 | 1,141, 1,199, 1,149 |
| receipts' p99, s | 11.8, 11.2, 10.7 | 11.2, 11.2, 11.3 |
| the slowest receipt, s | 54, 51, 13 | 54, 47, 13 |
| cutoff to the last total, ms | 296, 252, 305 | 242, 293, 250 |
| readings not listed | 241, 259, 250 | 275, 277, 244 |

Two million meters were played again near the end, as in the first table. All six passed, and none lost a reading that was owed a place. The host was busy in the first four runs.

| | 3acd3b40 | a1a34b19 |
|---|--:|--:|
| the five honest nodes' CPU, s | 711, 733, 430 | 749, 619, 539 |
| the largest honest node's memory, MB | 1,565, 1,496, 1,437 | 1,604, 1,543, 1,501 |
| receipts' p99, s | 41, 51, 19 | 51, 33, 33 |
| the slowest receipt, s | 101, 92, 98 | 107, 104, 104 |
| cutoff to the last total, ms | 457, 706, 344 | 608, 515, 347 |
| meters' datagrams, millions | 13.2, 13.8, 7.2 | 12.4, 9.5, 7.5 |
| readings not listed, none of them owed a place | 399, 485, 456 | 442, 516, 500 |

In each pair the newer build took 3 to 4% more memory, its slowest receipt came 6 to 12 s later, and it listed about 40 fewer readings. Those are probably of meters that die as they send, but were not traced.

### The last checks

[The promise check](promise-check.md#all-146-cases-on-a1a34b19) has its own entry. The fuzzers and the mutants last ran near 0bccd9cb. Eleven fuzzers found nothing in 200 s each, and `datagrams` failed on an outdated demand, which was replaced and not run again. With 20 seeds, 82 of 83 mutants were caught, and the last now has a direct test. Of 1,690 new seeds of the simulator one failed, by [forgetful-anchor-waits](bugs/bug-forgetful-anchor-waits.md). Of the campaign, all 46 scenarios kept every promise on 95b42e6e, through relays and with one worker and 5,000 meters. It has not run in full since 3acd3b40.

Most leads are traced. [A clock in 1970](bugs/bug-unset-clock-passes-for-first-start.md) and [an anchor's recent disk](bugs/bug-recent-anchor-disk-delays-refill.md) were bugs, and are fixed. [Versions that begin anew](bugs/bug-refill-skips-short-log.md) let nobody in. [An early parcel at a gateway](bugs/bug-early-parcel-puts-off-receipts.md) and [an auditor behind a stuck interval](bugs/bug-stuck-interval-stops-auditor.md) were bugs too, and are fixed. [A device that has run on a bench](bugs/bug-benched-device-voids-display.md) has its own entry.

[Some later finds](finds-without-tests.md) have no test yet. Nor have these leads, which are not traced:

- A rounded id passes `roster sync` on a lone `planned` or dated `removed` line, and one bad line holds up a followed file's dated swaps.
- The page goes by the browser's rules for a zone, which can be older than the programs'.

## From 1bd5d95f to 3acd3b40

Of its 46 open bugs, 14 are fixed and 32 are [stated limits](../docs/limits.md).
[The short report](short-report.md), [the data path](the-data-path.md), [thin links](meshes.md) and [many districts](many-districts.md) have their own figures.

| target | must / aim | measured |
|---|---|---|
| resumed machines, early spares and restored signers | every rule kept | kept, with [anchors](anchor.md) |
| three restores beside two liars | every rule kept | kept, with copies of the totals at the anchor |
| a reboot or a move beside two absent operators | every rule kept | kept |
| stalls of 4, 48 and 200 intervals across a handover | no reading lost | none, in the simulator. |
| the anchor's cost at a round trip of 1 ms | 5% of CPU, 50 ms | at worst 1.3%, 36 ms for slow receipts and 24 ms for totals |
| an office restored from any backup, or none | every statement | every one, on both databases |
| homes at 0, 100 and 1,500 W | counted alike | alike from five kinds of source. Home Assistant needs a sensor that shows life. |
| estimates and empty homes | not taken for average ones | met, but for a first wait of 6 hours at the median where registers stand at multiples of 50 Wh, with no power shown |
| an operator's CPU against 1bd5d95f's; beside liars | 0.4 / 0.25 | 0.30; 0.38 (medians of three, at daa4e401, as are the next three rows) |
| receipts' p99 against 1bd5d95f's; beside liars | 0.35 / 0.15; 0.35 / 0.2 | 0.21; **0.36: missed** |
| cutoff to last total; beside liars, s | 1 / 0.5; 5 / 2 | 0.27; 0.58. On a starved host, **13.4; 8.8** |
| memory for a meter, bytes | 500 / 300 | **644 to 787: missed** |
| the close at 20,000 meters beside liars, s | 5 / 2 | 1.3 |
| work outside the curve, against the roofline | 3 / 2 | **about 6: missed** |
| 16 cores against 4 | 3 / 3.6 | 3.07 to 3.24, or **2.92** to 3.14 from first to last |
| [on 8-core machines](separate-machines.md), receipts' p99; two killed; two liars, s | 5 / 3; 10 / 6; 15 / 8 | **8.8; 26; 21: all missed** |
| meters on one machine | 8 / 15 million | **missed.** Five million passed, and eight lost 5.8%. |
| a mesh through relays, kbit/s | 150 / 100 | 130 earlier. **Not confirmed:** a trial meter on a starved machine lost 0, 0 and 3 on 150, and 1 to 26 on 130. |
| through a gateway | 100 / 75 | 80 |
| counted on the two narrow links | 999 / 1,000 | 1,000 |
| 800 meters in 8 s, lost | none | none |
| first copies at twice the load | 80% / 90% | 81%, but **56 to 68% beside two faulty operators** |
| and then the last answer, minutes | 10 / 5 | 5 to 6.9 |
| datagrams while all are down | 10 / 6 | 10 if told of a link, and otherwise **29: missed** |
| districts signed in time | 34,000 in 10 s / 82,000 in 3 s | 1.1 s / 2.5 s |
| bytes kept for a total | 100 / 72 | 70 |
| one district's 30 days, MB | 6 / 3 | 3.3 by the command, but **510** once from a starved server, and **7.3** by the page |
| a wiped node with a year of history | the next interval | it skips the year in 0.9 s |
| 120 minutes in a row, worst close to total, s | 30 / 25 | 20.6 with only 20,000 meters. With 2.4 million, **35 and lost readings** through relays, and 22.4 in two minutes through gateways. |
| the page; the feed, at 34,000 districts, s | 2; 1 | 1.65; 0.41. Beside other work, **2.56; 1.38** |
| silent meters at two million | a tenth of a core | 5% at worst |
| a national roster | 35 million | [**missed**](timing-every-feature.md): six or seven million |
| [a newcomer with the manual](manual-trial.md) | six tasks, a total, an invoice | the tasks and a total, but **no invoice, and no upgrade of a running committee** |
| a release build, core-minutes | 35 / 25 | [**38.1: missed**](the-loop.md), where 1bd5d95f took 43.6 |
| `.ci/run` on 32 cores, minutes | 18 / 12 | 14.3, in one run with the tools installed |
| words in the README | 800 / 600 | about 700 |
| words in docs/ | 60,000 / 48,000 | about 55,000 |

These are steps back from 1bd5d95f, each the price of a fix. They are in the limits, the threat model or the changelog.

- Only operators can check a range, hiding has a statistical bound, and one fault in a meter's pads can open its readings to two operators.
- During the move to wire format 4, a meter is not counted until it is upgraded.
- Three liars, which is one too many, can have a false total signed while two other operators each lack a worker.
- At five minutes, a band must begin on a quarter hour.
- An operator who has used two anchors, or whose old machine still runs while the anchor forgets, can help two liars to a second total.
- A node that was down for 5 s, and whose anchor restarted meanwhile, waits beside two absent operators.
- A meter that is told of a shared link [can lose a reading](bugs/bug-few-copies-on-bad-path.md) if a quarter of its datagrams are lost beside two dead operators.
- A false register can refuse districts that list 90%.
- A handover takes twice as long, and a new meter's first bill is marked.

These doubts come from reading the code, and none has been played:

- A wiped node votes for no change while it fetches history. With two more votes withheld, [totals may take 12 s](attacking-recovery.md).
- One meter that asks for a note keeps its round for up to 600 s. At one-minute intervals that is ten rounds in memory.
- With several workers and under 32 retained lists, a lagging worker may stall until it is 32 intervals behind.
- [Planned devices](attacking-the-roster-sync.md) can give cover for 5% of a district, if one honest operator is kept from its register beside two liars. One that stays planned raises no alert.

A node also fetches an adoption from its anchor again and again until it has taken it in: 11 times in 5 ms in one log. And the slots of a roster and of a round share one type, which [has caused two bugs](attacking-the-range.md).

The rest of this page is of 1bd5d95f.

## The search for bugs

A search of 98886d6b reproduced 109 bugs. [Each has an entry](bugs/README.md), as has each that was found in mending them or in attacking the fixes. [The older limits and suspicions](settled-leads.md) have been gone through too.

| bugs | fixed | open |
|---|--:|--:|
| the 109 | 108 | 1 |
| found since, or left of one that was fixed in part | 222 | 45 |

### What the fixes cost

Each entry has its own cost. These are the largest. Nothing has been timed at full size since.

With 200,000 meters and no fault they cost nothing that three runs can show. Each ran `scripts/benchmark --meters 200000 --paths relayed --cutoff-s 30 --no-prio3`, in turn, on one machine with 32 cores:

| | 98886d6b | b25503ae |
|---|--:|--:|
| CPU for a reading at one operator, µs | 123 to 131 | 118 to 124 |
| cutoff to the last total, ms | 135 to 166 | 151 to 166 |
| wait for a receipt, p99, ms | 749 to 758 | 729 to 764 |
| peak memory, MB | 293 to 302 | 302 to 306 |

| what | cost | for |
|---|---|---|
| an ack | One more sync, of the participation record. An interval's first acks also wait for a round trip. | [forgetful-log](bugs/bug-forgetful-log.md), [forgetful-node](bugs/bug-forgetful-node.md) |
| the close | One more round trip before the vote. Liars can add 9 s while all lanes are prompt, and a lying leader 8 s once 3.75 s have passed. Hacked meters can add 8 s with no liar, and a node that dies at the cutoff 2.5 s. | the same, [held-up-lane-sealed-out](bugs/bug-held-up-lane-sealed-out.md), [bursty-holder-taken-for-dead](bugs/bug-bursty-holder-taken-for-dead.md), [slow-lone-holder](bugs/bug-slow-lone-holder.md), [far-operator](bugs/bug-far-operator.md) |
| a person | After a reboot beside two absent operators, or a blackout beside one, the open intervals wait for one of them or for `gridsum rejoin`. A node that has rebooted in an interval stands in for no failed peer there. | [reboot-waits](bugs/bug-reboot-waits.md), [restored-together](bugs/bug-restored-together.md), [unwitnessed-words](bugs/bug-unwitnessed-words.md) |
| receipts | They wait for the decision when three operators have booted or are absent, and `conflict` does when one is absent. | [forgotten-pass](bugs/bug-forgotten-pass.md) |
| a late first start | Beside two absent operators it waits in every interval, for one of them or for `gridsum rejoin`. | [blank-spare](bugs/bug-blank-spare.md) |
| calendars | After a reboot a node signs no new one until all six peers have answered, or a person says so. Two reboots beside one absent operator hold them up. | [restored-signer](bugs/bug-restored-signer.md), [two-signers-restored](bugs/bug-two-signers-restored.md), [reboot-holds-calendars](bugs/bug-reboot-holds-calendars.md) |
| a district | Whoever has the operators' registers can get it refused while over a tenth of its meters are missing. | [meters-taken-away](bugs/bug-meters-taken-away.md) |
| a node under a flood | Up to 256 MiB while it starts, and 6.5 GB of disk while it lacks its pads. | [flood-fills-starting-socket](bugs/bug-flood-fills-starting-socket.md), [unchecked-reports-crowded-out](bugs/bug-unchecked-reports-crowded-out.md) |
| a meter | It signs nothing until three operators have told it the time. Without a gateway it fetches each handover three times. | [banked-reports](bugs/bug-banked-reports.md), [rival-handover-takes-meters](bugs/bug-rival-handover-takes-meters.md) |
| a meter that hears few sources | With one of two gateways dead and no other route, its questions take 332 KB a day for 54. A notice of under twelve minutes can cost it readings. | [near-denial-strands-meter](bugs/bug-near-denial-strands-meter.md) |
| a meter's datagrams | 5% more beside lying relays, and twice as many while operators say `busy`. Where the cutoff is longer than an interval, up to four times the bytes while acks are slow. | [copy-gives-liars-second-turns](bugs/bug-copy-gives-liars-second-turns.md), [busy-relays-delay-receipt](bugs/bug-busy-relays-delay-receipt.md), [replaced-report-not-repeated](bugs/bug-replaced-report-not-repeated.md) |
| a new certificate authority | It takes a ceremony, and 33 bytes in each card. | [posing-authority](bugs/bug-posing-authority.md) |
| a statement | It has figures only after six timed days, so an outage of over a day makes two weeks' invoices marked shares. | [daily-figures-by-clock](bugs/bug-daily-figures-by-clock.md) |
| a mirror under siege | It keeps to its memory, but against 6,000 addresses no audit without a token finishes. | [mirror-memory](bugs/bug-mirror-memory.md), [crowd-outnumbers-places](bugs/bug-crowd-outnumbers-places.md) |
| a node's memory and disk | Up to 330 MB for reports that wait for a round, and 740 bytes of disk a meter for each stalled interval. | [waiting-reports-dropped](bugs/bug-waiting-reports-dropped.md) |
| changes | A dead newcomer holds up its handover. At most three changes of rows are adopted in a notice. | [handover-leaves-newcomer](bugs/bug-handover-leaves-newcomer.md), [stall-after-changes](bugs/bug-stall-after-changes.md) |
| coverage | Meters with coarse registers, and homes that were switched off, are not counted. A reading waits for one more sample. | [coarse-registers](bugs/bug-coarse-registers.md), [switched-off](bugs/bug-switched-off.md), [register-dip](bugs/bug-register-dip.md) |
| bills | Any power cut or reboot marks that invoice as an estimate. So does a step of the clock, and any fall of a register, boot or gap before the call. | [short-gap-exact](bugs/bug-short-gap-exact.md), [marks-show-load](bugs/bug-marks-show-load.md), [uncontradicted-clock](bugs/bug-uncontradicted-clock.md), [gap-hides-leap-in-parts](bugs/bug-gap-hides-leap-in-parts.md) |
| the office | Statements wait while three operators are out of its reach across a period's end. A damaged row stops the runs that read it, and older databases are refused. | [unheard-amendment-billed](bugs/bug-unheard-amendment-billed.md), [stored-rows-rot](bugs/bug-stored-rows-rot.md), [table-loses-rows](bugs/bug-table-loses-rows.md) |
| readers | A committee file stops working once fewer than three of its operators answer. | [rival-handover](bugs/bug-rival-handover.md) |
| firmware | About 41 KB more flash with billing, and two new calls, `gridsum_interrupt` and `gridsum_tick`. The M0 has under 1 KB to spare, and takes a fifth longer for a report. | [register-dip](bugs/bug-register-dip.md), [switched-off](bugs/bug-switched-off.md) |

## What was found and fixed before that

These could give away a reading, lose one, stop totals or make a bill wrong.

| in version 0.2 | the fix |
|---|---|
| The utility alone could take over the committee, through a ceremony's predecessor. | [A ceremony follows what the node saw adopted.](false-predecessor.md) |
| It could enrol a new home among its own meters, stop districts, and fill every disk. | [Nothing changes without five operators.](certified-changes.md) |
| A meter's restart, or a step of its clock, shrank its reading and so revealed a neighbour's. | [It signs none for such an interval.](meter-clocks.md) |
| A failed read or an empty disk let an interval be opened twice. A full disk needed a person. | [A node sits out what it has forgotten.](forgetful-disks.md) |
| Two liars used up views until the totals missed the deadline. | [Timeouts go by round trips and the time waited.](timeouts.md) |
| Totals outgrew a message, and one stuck interval stopped all others. | [Pieces, lost reports and forced seals.](stalls.md) |
| A clock that was wrong for two seconds cut a node off. | [A jump waits for confirmation.](clocks.md) |
| Some meters paid nothing, and merged bands were priced in the home's favour. | [The office believes less, and marks estimates.](wrong-bills.md) |
| One liar filled a Python reader's memory, or a node's uplink. | Limits [on the socket](hostile-answers.md) and [on replies](serving-peers.md). |
| A vendor's prover could follow the wire format and leak readings. | [The prover is specified, with vectors.](specifying-the-prover.md) |
| A sharp burst choked the links past the deadline. | [One datagram to a relay.](relaying.md) |

| in the new code, before its release | found by |
|---|---|
| Liars that pretended to come and go kept the new timeouts too short. | [a review](timeouts.md) |
| Replays and liars kept receipts from meters, or multiplied a relay's work. | [an attack](attacking-relays.md) |
| The utility read a home with part of an approved move, and three lesser holes. | [an attack](attacking-changes.md) |
| It read a home by leaving it behind in a renamed district, and five lesser holes. | [another](attacking-changes-again.md) |
| The utility could leave a home alone in a district that an approval emptied, and five lesser holes. | [a second attack](attacking-changes-again.md) |
| A rotation did not wait for the nodes' pads, and lost readings. | [a run under load](certified-changes.md#waiting-for-the-pads) |
| A backlog fed itself through relays, and a meter that was held up across the cutoff spun. | [five and twenty million meters](five-million.md) |
| A silent meter's invoice gave a lone peer's statement away, and eight figures were wrong in silence. | [an attack](attacking-the-series.md) |
| The monthly rotation locked the mirror out. | [a newcomer's trial](home-assistant.md) |
| Forged notices kept a meter from turning to HTTP, and eleven changed tests were weaker than the old. | [reviews](replaced-tests.md) |

| in version 0.1, or while 0.2 was built | found by |
|---|---|
| The utility could move a home among invented meters, and a jam could single one out. | [attacks on 0.1](vouching.md) |
| Strangers could take a node to 13 GB, or keep an interval's readings out. | [the same](strangers.md) |
| One liar could pass off an old total as the latest. | [the same](staleness.md) |
| Senders could hold the close for 200 s. | [review](the-cutoff.md) |
| A late replay could take an on-time report's place, and four lesser faults of admission. | [a review](attacking-admission.md) |
| Meters' polls collapsed a full link, [before the cutoff](datagrams.md) and [after it](one-scheduler.md#polls-starved-the-close). | two million meters; a throttled network |
| Eight attacks on availability, by forged addresses, crowds and the utility's key. | [an outsider](outside-attack.md) |
| Whoever set meters' clocks could read a home, from a total or from a bill, in several ways. | [an outsider](attacking-bills.md) |
| A restart could abandon an epoch's last round. Liars and rival committees could miss the deadline. | [the simulator](simulator.md) |
| On very slow links a lost request was given up too late, and a total missed the deadline. | [the campaign](fault-campaign.md#after-the-cutoff-became-exact) |
| Six rewritten fault tests were weaker than the old. | [a review](replaced-tests.md) |
| Expired certificates lost every reading, in silence. | [a trial](silent-outages.md) |

## Where the design changed

| change | why |
|---|---|
| A meter has one place at an operator, and ticket keys go with their epoch. | [tickets](tickets.md) |
| A slow verdict is sent unasked. | [datagrams](datagrams.md) |
| Meters answer after a period, and the office signs the moves. | [statements](statements.md) |
| A sample carries the meter's uptime, and only intervals that it confirms give cover. | [attacking bills](attacking-bills.md) |
| A relay gives no proof of delivery, and has a ticket of its own. | [relaying](relaying.md#what-we-changed-in-b) |
| An approval of rows holds only for the sizes that it showed, and a change is given up 30 s after the cutoff. | [attacking changes](attacking-changes.md) |

## Musts missed

| target | wanted | got |
|---|--:|--:|
| bytes from peers into a narrow node, for a reading | 100 | 190 under `phantom`, whose liars push most of them unasked; 60 under `ambush` |
| wait for a receipt in the sharp burst with two liars, p99 | 35 s | 28.2, 28.7 and 43.7 s |
| the same from 400 machines: with no faults, and with one liar and one node down | 20 s, 35 s | 25.9 s, 44.9 s |
| an operator's CPU for a reading at 67,000 a second, against version 0.2 | 0.8 | [0.90, 0.99, 0.97](five-million.md#at-high-rates-there-is-no-hot-spot-left) |
| memory for each of two million meters | 600 B | 588 to 598 at most nodes, and up to 628 at one or two in each run |
| a worker's start with a roster of 20 million, against one of 2 | 1.2 | 0.8 at a restart, but 8.6 s against 0.9 when it must scan the roster |
| kinds of thread in a node | 8 | [10](mirror.md#what-is-left) |
| cutoff to last total with the mirror, against version 0.2 | 1.05 | 0.93, 1.02, 1.15 |
| useful part of a link of a half, and a quarter, of the size | 70% | 48%, 55% |

[Performance](../docs/performance.md) and [porting](../docs/porting.md) list the aims that were missed.

## Not run

- A long search for five of the 67 mutants. [Direct tests catch them](replaced-tests.md#what-was-left-weaker-or-never-read), and none of 300 seeds did.
- An attack by running code on about 140 of the 330 fixes. Those were only read by someone else, and a few not even that. Each entry says which.
- 281 of the campaign's 380 runs, all but three on a busy disk, and any run at full size, since the fixes. [The promises](../docs/promises.md#latest-results) say which runs were played.
- `scripts/load full-links` on any path but relays. Those results are of version 0.2.
- A sharp burst with more than two million meters for each worker, and an audit of twenty million.
- A stall that fills the disk at full size. The disks in the sizing table are calculated.
- A million seeds of the simulator, and long runs of the fuzzers.
- The units under systemd, the image under Docker, the workflows on a forge, and any physical meter.

## Still open

The limits have [the open bugs](../docs/limits.md), each with an entry here and a test that is expected to fail. The following are no bugs, and so have neither.

| what | why it breaks no promise |
|---|---|
| With five million meters a worker and two operators away, [most receipts come only after the cutoff](five-million.md#twenty-million). | The promises are made for two million. Even at this size every on-time reading was counted by the deadline, and no promise has a receipt come before the cutoff. |
| Through relays, the deadline is not expected to hold on [a link of under a fifth of the size](relaying.md#what-is-not-good-yet). | The deadline is promised on links that meet the sizing table. DG13 goes further, but [its source](../docs/scaling.md#choosing-the-cutoff) has always ended it at a fifth. No deadline can hold on every link, however narrow. |
| A register that the utility feeds is no safeguard, though [a ceiling](certified-changes.md#the-ceiling) keeps it from growing a node without bound. | It is [a stated condition](../docs/threat-model.md#what-a-register-must-be) of privacy. Whoever decides which meters exist knows 49 readings, and no exact sum can hide the fiftieth. |
| Five clocks that are wrong alike for over 15 minutes are believed. | That is five faulty operators, where two are allowed. |
| A reading that has no ack is lost if its meter has died and no honest node wrote it down. | It was never saved, and a node that crashes before its sync is one of the faults. Where a faultless node had it, its loss is a bug: [stalled-lone-holder](bugs/bug-stalled-lone-holder.md). |
| Reconciliation is coarse where readings were missed: 0.5% of them leave room for a lie of about 2% of a district's energy. | Nobody knows a missed reading, so within that room the statements and the totals do not disagree. A meter can always misreport within its class. |
| Meters' numbers, intervals and times are all `u64`. Some type names still have [several meanings](outside-readers.md), and `seat`, `slice` and `slot` keep their names. | It is a matter of style, and no wrong behaviour is known to come of it. |
| There has been no outside audit. Our curve arithmetic, our verifier and the ceremony's roll call need one. | It is work that is still to do, and no known fault. |
