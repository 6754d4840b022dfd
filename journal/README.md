# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what went wrong on the way.

An entry is not rewritten when the design moves on. Its first line says whether it is **current**, or what has **replaced** it in whole or in part, or that it is **a record** of
runs or of a review. Even a current entry keeps the figures and the names of its day. Only a closing section named "Reference" is kept up to date: it has the rules that are too fine for the manual.

## Read these first

1. [Where things stand](where-things-stand.md): each target beside its figure.
2. [Dealing](dealing.md): why a report is one short message, and not seven shares.
3. [Lanes, ids and acks](lanes.md): how operators learn what the others hold.
4. [Agreement](agreement.md): how they fix one list for an interval.
5. [The wait before a seal](seal-wait.md): why totals come so soon after the cutoff.
6. [Relaying](relaying.md): why a meter sends one datagram.
7. [The short report](short-report.md): the range proof, and the attacks on it.
8. [The anchor](anchor.md): why a node needs a second machine.
9. [Certified changes](certified-changes.md): why the utility cannot change the roster alone.
10. [Statements](statements.md): bills without readings.
11. [The data path](the-data-path.md): where a node's time goes.
12. [The check of the promises](promise-check.md): how all of it is tested.

[The index of bugs](bugs/README.md) is by subject and state.

## The protocol

- [Dealing](dealing.md): one pseudorandom report, or seven encrypted shares.
- [Stubs](stubs.md) that not even all seven keys can open.
- [Lanes, ids and acks](lanes.md): four changes to the design that we started from.
- [Agreement](agreement.md): one Simplex instance for each interval.
- [The wait before a seal](seal-wait.md): the holder says when it is done, and views that are not worth their timeout.
- [Workers](workers.md): a committee for each slice, and one opening.
- [Timing every feature](timing-every-feature.md), at two sizes, and the walls that are left before a national fleet.
- [A national fleet](a-national-fleet.md): each command at 35 million meters.
- [Many districts](many-districts.md): sums in pieces, totals in 70 bytes, and one district's own proof. [Countersigning](countersigning.md), so that dead workers stop no totals.
- [Slices](slices.md): a worker and an audit that hold only one slice of the roster, and the lab at twenty million.
- [Stalls](stalls.md): totals in pieces, what a liar can do with "lost", and a seal on command.
- [What an open interval waits for](what-an-interval-waits-for.md), and at which priority.
- [Breaking up the round](breaking-up-the-round.md): one owner for each piece of state, and how we knew that nothing changed.
- [The layout of the node](layout-of-the-node.md): a folder for each subject, and where the old paths went.
- [Owners in the round](owners-in-the-round.md): the synchronizer in parts, one writer for each field, and types for ids.
- [Silent meters](silent-meters.md), [a node's backup](backups.md) and [an auditor's record](audit-record.md): the daily work around the totals.

## Getting in

- [Tickets](tickets.md): admission that needs no reputation.
- [Datagrams](datagrams.md): polling collapsed, so verdicts come unasked.
- [The cutoff](the-cutoff.md): exact, or with a drain.
- [Late through a gateway](late-through-gateways.md): two waits for a core, and a fix that only moved one.
- [Dating uploads by the kernel's stamps](upload-stamps.md): tried, and only what is proved late is refused.
- [A full network](a-full-network.md): a node's own pace, needless notes and the order of forwards made meters ask again.
- [Crowding](crowding.md): operators say when their forwards queue, and meters then spread copies in place of probes.
- [The order of answers](order-of-answers.md): on a full link, what keeps a meter quiet passes the receipts.
- [A short cutoff](a-short-cutoff.md): who was lost with two million meters and ten seconds, and why it was the lab's fault.
- [Shedding](shedding.md): what a node drops in an overload, and when its checks yield.
- [Waits in custody](waits-in-custody.md): why custody made the slowest receipts slower, and what mended it.

## Restarts, disks and clocks

- [Tails and whole votes](anchor-tails.md): the least that an anchor must give back to a node that lost its disk.
- [The anchor](anchor.md): a second machine that may only say no. [Its service](anchor-service.md): cells, their store, and what an answer proves.
- [Five operators that have booted go on](five-cold-operators.md): totals after a blackout, and the one history that it gives up.
- [The first anchor](first-anchor.md).
- [Two anchors](two-anchors.md).
- [A disk that forgets or fills](forgetful-disks.md): sitting out, failed reads and syncs, and room in a stall.
- [Disks](disks.md): three things look like a damaged file.
- [Restarts](restarts.md): rebuild the sums on idle cores, and wait for nobody after the cutoff.
- [Abstentions: going on past an interval that is stuck](abstentions.md).
- [Skipping the history](skipping-history.md), so that a wiped node takes part at once.
- [Salvaging a list from the totals](salvaging-a-list.md).
- [One root across an upgrade](one-root-across-an-upgrade.md).
- [Upgrading from cc2582cd](upgrading-from-cc2582cd.md): a running committee, its stored files and its old clients, by the changelog's steps.
- [Clocks](clocks.md): one monotonic runtime, and when to believe a jump.
- [A limit on open rounds](round-limit.md), whatever the notice.
- [Two contracts of Commonware](commonware-contracts.md) that the node bent.

## Rosters, registers and handovers

- [Snapshots of the register](register-snapshots.md): each round checks its own roster. [Renaming a district](renaming-a-district.md).
- [The ceremony](ceremony.md): making 21 keys among seven operators who trust nobody.
- [The roll call](roll-call.md): one command for each operator, and how short a code read aloud can be.
- [A false predecessor](false-predecessor.md): how a ceremony approved two committees, and where the next one now starts.
- [Rotation without a meeting](rotation.md), and [standing calendars](standing-calendars.md): routine approvals that need no person.
- [Amendments](amendments.md): changing the roster and the committee without stopping.
- [Certified changes](certified-changes.md): five signatures before any proposal, and what a node signs by itself.
- [Vouching](vouching.md): cover that neither the utility nor the network can take away. It has since been removed.
- [One count](one-count.md): why vouching went, why a node keeps one roster, and how a home learns its district.
- [Announced handovers](announced-handovers.md), and rows that overlap, so that a stall loses no reading.
- [Overlaps that last, and turns for dated rows](lasting-overlaps.md).
- [Keeping the roster from one file](roster-sync.md): swaps with a date, and a register that plans.
- [Rows that wait](waiting-rows.md), and how the next change keeps them.
- [Carrying rows](carried-rows.md) past the operators' own amendments.
- [Mass disowning](mass-disowning.md): telling a depot from a bad register by its size.
- [Unread registers](unread-registers.md): why a node that has never read its register runs no round.
- [Annexes](annexes.md): workers that their leads cannot reach, and why renamed districts are spared no more.

## Bills

- [Conserving energy](conserving-energy.md): one flow decides what displays settle. [Why a power cut must mark a bill](power-cuts-mark-bills.md).
- [Statements](statements.md): bills that the meter adds up itself, and what building them changed in the design.
- [The office](office.md): one SQL for two databases, and how large a gap between bills and totals is honest.
- [The office's journal](office-journal.md): a receipt that stands for two copies. [Settling by the display](displays.md).
- [Intervals of one and five minutes](short-intervals.md): a month's bill in a meter's flash, and defaults in time.
- [A figure for the whole district](whole-districts.md): a margin without the variance, and a final series that first moved the sun into the night.
- [A week in a minute](a-week-in-a-minute.md): whose clock to wind on, too many open rounds, and a page that shows bills.
- [Wrong bills](wrong-bills.md): the office believed what meters said of themselves, and no price is right for merged bands.
- [Values that are read once, and success that is not checked](read-once-and-unchecked-success-in-readers.md), in readers and the office.
- [A margin that cannot be known](industrial-meters.md): three works among 5,000 homes, and why a signed count of them was not needed.

## Meters and their sources

- [Fresh times](fresh-times.md): dating a reading from both sides, where the cutoff is long.
- [Real meters](real-meters.md): from a P1 port to readings.
- [Readings from Home Assistant](home-assistant.md): telling a frozen sensor from a quiet home.
- [Real inputs](real-inputs.md): real meters' telegrams, and real people's files.
- [A steady pace](steady-pace.md): samples that do not follow the load, and homes that use nothing.
- [The moment of sending](the-moment-of-sending.md), by the committee, the source and the link.
- [Values that are read once, and success that is not checked](read-once-and-unchecked-success-in-meters.md): a search of the meter and the auditor.
- [Input that has waited](backlogs.md).
- [A meter's clocks](meter-clocks.md): restarts, held-up telegrams, and a clock that is wrong for a moment.
- [One core for every meter](meter-core.md): no second signature on flash that fails, and handovers in datagrams.
- [The layout of the meter](layout-of-the-meter.md): folders by subject, one table of waits, and 2.5 KB of flash from one writer.
- [One sender for every meter](one-device.md): Linux drives the firmware's device, with HTTP underneath it.
- [A meter in 35 KB of RAM](small-meters.md): tables in flash, full words, power cuts, and two aims that were missed.
- [The short report in firmware](short-report-in-firmware.md): room for announcements on a Cortex-M0, and traces of branches and addresses.
- [Answers that a later command cannot take back](lasting-answers.md).
- [Telling a retry from the next reading](retries-of-submit.md).
- [How a meter follows a row that changes its class](following-the-class.md).
- [A meter whose committee has yet to take over](early-committee-file.md).

## Thin links, relays and gateways

- [Custody](custody.md): an operator's word before it has verified a report, so that meters stop feeding a backlog.
- [Real networks](real-networks.md): one dialler, IPv6, HTTP/1.1 and small datagrams.
- [Relaying](relaying.md): why polls choked the links, one datagram against seven, and a lane that ran ahead.
- [A meter's timers](meter-timers.md): when to send, to send again, and to give up on UDP.
- [Thin links and slow receipts](thin-links.md): a meter asks before it resends, and readings go before receipts.
- [Meshes](meshes.md): shared links in the lab, a gateway that paces its receipts, and the planner.
- [Gateways that speak datagrams](gateways.md): send the receipt and do not predict it, and make room for newcomers.
- [First copies go before what only waits](first-copies-first.md).
- [Meters that only wait give way to first copies](waiting-meters.md).
- [A thin link's spare room goes to second copies](second-copies.md).
- [A mesh is planned with room for a partition](room-on-a-mesh.md).
- [Presumed links: any meter may be on a full one](presumed-links.md).
- [Stays: how `submit` follows a handover on a tight link](stays.md).
- [The time by which a gateway checks certificates](time-for-certificates.md).
- [Copies on a mesh](copies-on-a-mesh.md): who gets the last room, and why custody lost there.
- [Full cells](full-cells.md): a cell with room for little but parcels. [Its quiet time](a-cells-quiet-time.md): the time, receipts and a handover in 844 bytes. [Bunching](bunching.md): fewer bytes, and moments that settle.
- [Mailboxes](mailboxes.md): a head-end carries everything, and how often it must poll.
- [One sender](one-sender.md): every datagram of a meter leaves from one budget.

## Speed

- [Where the time goes](where-the-time-goes.md): each phase of the main job on separate machines, beside its limit.
- [What a node does beside the cryptography](the-flat-profile.md): its profile, the backlog that tags state, and reports kept for absent peers.
- [The baseline](baseline.md), and what was gained on it.
- [Checking reports](verifier.md): our own arithmetic and verifier.
- [Who checks each proof](who-checks-proofs.md), and why nodes checked twice as many as they had to.
- [Junk at the cutoff](junk-at-the-cutoff.md): what a hacked tenth costs, and its best answer to the cure.
- [Proofs on shares](proofs-on-shares.md): Prio3, tried and not taken, and the first design of a cheaper proof.
- [A receipt that fits a short report](short-receipt.md): joined signatures, short tickets, and one door for arrivals.
- [A report of half the bytes](short-report.md): six options, the attacks on the chosen one, and what it gains.
- [The data path, rebuilt](the-data-path.md): each step, the runs at full size, and what is left to the roofline. [The figures before](earlier-performance.md) are kept too.
- [The new data path on separate machines](separate-machines.md): receipts, eight million meters, streets, minutes and power cuts on seven machines of 8 cores.
- [The bad day on separate machines](the-bad-day-on-separate-machines.md): power cuts, outages, ten million meters and minutes, with custody.
- [The curve, once more](the-curve-again.md): its roofline with AVX2, a quarter saved, and a cheaper fleet.
- [Timing the final build](the-final-timing.md): the main job against cc2582cd and the baseline, with every run.
- [A lean verifier](lean-verifier.md): shares as integers, verdicts signed side by side, and the joint check that stays an experiment.
- [Clues](clues.md): one number from the relay in place of three square roots.
- [Moving to wire format 4](upgrade-to-format-4.md): why a node refuses old reports, and a meter retires old readings.
- [One copy from the door to the disk](one-copy.md): hashes in lanes, chunks packed at the door, and jobs that read for themselves.
- [The round's thread](the-round-thread.md), and the work after the decision.
- [Five million meters on a machine](five-million.md): fewer wake-ups, a backlog that fed itself, and a meter that spun.
- [What the round costs](slower-ticks.md): slower ticks until the cutoff, and where a node's memory is.
- [Six hundred bytes a meter](memory.md): shorter rows, and smaller pages in the allocator.
- [Short lanes](short-lanes.md): passes that travel without their ids.
- [One signature for a group](group-verdicts.md): lines of checkers, the oldest first, and verdicts checked side by side.
- [The round's thread](round-thread.md): columns, batches that jobs check, and one node among stand-ins.
- [Should lanes attest groups?](group-attestation.md) It saves 0.2 µs, and lets a lying relay stall honest lanes.
- [Scheduling rounds](scheduling-rounds.md): the live interval first, the order in an overload, and a warning of load.
- [Overload](overload.md): slow the senders, and refuse nobody.
- [Timeouts that liars cannot inflate](timeouts.md): measure the links, and count time, not views.
- [Serving peers](serving-peers.md): make them wait for what they cost.
- [Closing under liars](closing-under-liars.md): where the seconds go, and no patience for a leader that was caught.
- [Full links](full-links.md): a pause is not the end.
- [Liars beside narrow links](narrow-links.md): a missed deadline, three things that did not mend it, and counting before guessing.
- [Long lanes](long-lanes.md): liars that show theirs to all but one.
- [One scheduler](one-scheduler.md): one window for all that is asked of peers, liars' lanes at an honest price, and polls that starved the close.
- [A full link that looked idle](uploads-in-order.md): why a narrow node fetched what was on its way, and what a liar can still push.
- [Sending](sending.md) two million reports to seven operators.
- [The links between operators](links.md): a task for each peer, and what two liars cost an honest node.
- [Keeping hidden branches from being decided, which was not enough](heavy-seals.md).
- [Overlapping laps](overlapping-laps.md): where a far operator's 80 seconds went.

## Running and using it

- [Three programs](three-programs.md): no liars beside real keys, and no test that passes without running.
- [The first build](first-build.md): why the count of dependencies was the wrong suspect, a demo on two cores, and tests that proved nothing.
- [Packages](packages.md): the same bytes twice, guides that are run, and a version for peers' messages.
- [The door](the-door.md): keeping strangers from using up a node.
- [Strangers](strangers.md): two sides that share nothing, and no queue that is first come, first served.
- [The mirror](mirror.md): no anonymous HTTP beside the keys, and why plain serving passed the siege and was not taken.
- [Dialling](dialling.md): one of each pair calls.
- [One owner in the node](one-owner-in-the-node.md): views that can only read, and the names that changed.
- [Names at the edge](names-at-the-edge.md): what the meter's, the client's and the gateway's types used to be called.
- [Seeing it](seeing-it.md): saying why a total is late.
- [Losing readings in silence](silent-outages.md): an alarm from the signed totals, and an authority that outlives its certificates.
- [Answers that an analyst cannot misread](analysts.md): whole CSVs, sums with coverage, a faster Python, and meters' own ids.
- [The reading API](reading-api.md), [auditing](auditing.md) and [the control room](control-room.md).
- [Staleness](staleness.md): readers that fail closed.
- [Hostile answers](hostile-answers.md): why a reader's limit is on the socket, and not on the body.
- [Flapping](flapping.md): naming meters that keep dropping out.
- [Tokens that need no restart](reloading-tokens.md), and what half a file does.
- [Output that never blocks](output-that-never-blocks.md): a stalled log must not stop a node, and last words must come out.
- [Values that are read once, and success that is not looked at](read-once-and-unchecked-success-in-tools.md): what was checked in the tools and servers.
- [Inherited settings](inherited-settings.md): one place for an operator's tokens and certificate.
- [Months](months.md) of rotations and changes, in the check of the promises.
- [Totals into a control room](the-feed.md): fresh and complete as two streams, Modbus, and a page for 34,000 districts.
- [Estimates in the feed](estimates-in-the-feed.md): flags that a hamlet does not hold down, margins, and Modbus registers that move none.
- [Dark districts](dark-districts.md): a figure from other totals, judged on other homes and weeks.
- [Switched feeders](switched-feeders.md): areas with dates, and districts cut at switches.
- [Late readings](late-readings.md): the best design for a second total, and the attack that breaks it.
- [Districts from the network](districts-from-the-network.md): why 63 meters, and what a second plan would show.
- [What a page does not know](what-a-page-does-not-know.md): a failed fetch, a missing total and an old one.
- [Opening what an early build stored](opening-early-files.md).
- [A shorter loop](the-loop.md): the release build, and CI side by side.
- [What is written twice](repeats.md): the limiters and windows that were merged or kept, and distinct types.
- [The manual](the-manual.md): nine pages from nineteen, and where the rest went.
- [One harness](one-harness.md) for real processes.
- [Where things stood at cc2582cd](where-things-stood-at-cc2582cd.md): the earlier targets beside their figures.
- [What changed before the anchor](changes-before-the-anchor.md): the long changelog of version 0.3.0, and [its sequel](changes-up-to-cc2582cd.md).
- [A trial of the manual](manual-trial.md): how far a model got with the packages and the manual alone.
- [A utility's second week](a-utilitys-second-week.md): the estimates, dark districts, switches, a head-end and backups, played from the manual.
- [Where the manual contradicted itself, and what shortening it dropped](contradictions-resolved.md).

## Attacking it

- [Nine tests of d9c22dcf and of its fixes](testing-the-fixes.md): what each found, and how often a fix was itself broken. [Where things stood](where-things-stood-at-d9c22dcf.md) before.
- [The lab](lab.md) and [the checker](checker.md).
- [The fleet](fleet.md): millions of separate meters on a few cores, and two things that they found in the node.
- [A cheap lab](a-cheap-lab.md): reports from tables, receipts verified in bulk, and a node's pads in lanes.
- [Three scripts](three-scripts.md): where the sixteen benchmarks and loads went, and two models that stay.
- [Merging crates](merging-crates.md): from 39 to 32, one launcher of processes, and why the tests did not shrink.
- [Trimming the code](trimming-the-code.md): how little was dead or written twice, one launcher in Python, and what the cap would cost.
- [Attacking the lean node](attacking-the-lean-node.md): 18 runs with liars, wrong clues and an upgrade in an open interval.
- [Liars](liars.md): six attacks that worked.
- [The simulator](simulator.md): six bugs that it found.
- [Cheap mutants](cheap-mutants.md): one shared build, and a search among seeds that are alike.
- [What the simulator missed](what-the-simulator-missed.md): five planted bugs, accidents below the links, and 1,500 mutants.
- [Seeds, mutants and fuzzers](seeds-mutants-and-fuzzers.md) on the final build: two bugs, and a proof of custody.
- [A proof](proof.md), and keeping it true of the code.
- [Modelling changes, and attacking them](attacking-changes.md): a home read with an innocent approval, and three ways to stall.
- [Attacking changes again](attacking-changes-again.md): homes left behind by an approval, pads given to the wrong meter, and padded cards.
- [Attacking the roster's sync](attacking-the-roster-sync.md): an approval that outlived the register's plan.
- [Attacking admission](attacking-admission.md): the simulator on both paths, and five bugs found by reading.
- [Attacking the relays](attacking-relays.md): replays that kept receipts from meters, and liars that made work.
- [Attacking the short report's privacy](attacking-privacy.md): no reading from a sound meter, and two faults that making a report twice misses.
- [Attacking the range, overlaps and short receipts](attacking-the-range.md): no wrong total, and three rules that overlooked a former row.
- [A fresh attack on totals](fresh-attack-on-totals.md): spares, restores and reports that wait, and what found nothing.
- [A fresh attack on the deadline](fresh-attack-on-the-deadline.md): meters that send only to a far operator, and what found nothing.
- [Attacking a report's way through a node](attacking-a-reports-way.md): kills, damaged logs and the upgrade in a burst, which lost nothing.
- [An attack from outside](outside-attack.md): eight ways to stop a gateway, a node or a handover, and what closed them.
- [Finds that have no test yet](finds-without-tests.md).
- [The fault campaign](fault-campaign.md), its [results before the cutoff was exact](earlier-results.md), and [rare failures of the tests](rare-failures.md).
- [The check of the promises](promise-check.md): real processes that fail under load, judged from the wire, after the fixes below.
- [The last check of the bad day](the-last-check-of-the-bad-day.md): all its cases on one build, and a second judge with real power cuts.
- [The promises under faults, through relays](fault-check-relayed.md): power cuts, lost disks and liars with two million meters, and six changes to the simulator's tests.
- [The limits and suspicions that had never been tried](settled-leads.md), and what came of each.
- [The limits, judged again](limits-judged-again.md).
- [Replaced tests](replaced-tests.md): which were weaker than the old ones, and how they were mended.
- [Attacking bills](attacking-bills.md): six ways to a reading through a meter's clock or its gaps, and why the uptime closed them.
- [Specifying the prover](specifying-the-prover.md): how a vendor's meter could pass every check and leak, and the vectors that show whether it does.
- [Attacking the estimate, the series and the export](attacking-the-series.md): a rival's statement on an invoice, and wrong figures that came with no warning.
- [Secrets in logs](secrets-in-logs.md): a search, and eight planted leaks.
- Reviews by others than the authors: [cryptography](cryptography-review.md), [amendments and late changes](second-review.md),
  [a second implementation](second-implementation.md), [a newcomer](newcomer.md), and [outside readers of the code](outside-readers.md).
- [A newcomer's afternoon](a-newcomers-afternoon.md): an internal review of the map of the code, of edits to tests, and of the README's commands.
- [Attacking the meter's exchange](attacking-the-exchange.md): liars that time their answers, notes that are copied or taken back, and the rewritten tests of its timers.
- [Attacking the close and the links](attacking-the-close.md): two ways in which a shorter wait left out a lone reading.
- [Attacking the recovery](attacking-recovery.md): the shelf, the skipping of history, countersigning and `restore`.
- [Attacking an overloaded committee](attacking-overload.md): a lost reading reproduced, and why the slowest receipts take 80 s beside liars.
- [Attacking a home's privacy and the one total](attacking-homes-and-totals.md): old keys that a restore leaves behind, and which attack had which aim.
- Attacks on [the anchor](attacking-the-anchor.md), [the office's journal](attacking-the-office-journal.md), [the steady pace](attacking-the-steady-pace.md) and [announced handovers](attacking-announced-handovers.md).
- [The bad day](the-bad-day.md): the lab plays whole meters through its four events.
