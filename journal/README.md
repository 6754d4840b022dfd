# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what went wrong on the way.
[Where things stand](where-things-stand.md) is the place to start.

An entry is not rewritten when the design moves on. Its first line says whether it is **current**, or what has **replaced** it in whole or in part, or that it is **a record** of
runs or of a review. Even a current entry keeps the figures and the names of its day.

## The protocol

- [Dealing](dealing.md): one pseudorandom report, or seven encrypted shares.
- [Stubs](stubs.md) that not even all seven keys can open.
- [Lanes, ids and acks](lanes.md): four changes to the design that we started from.
- [Agreement](agreement.md): one Simplex instance for each interval.
- [Workers](workers.md): a committee for each slice, and one opening.
- [Slices](slices.md): a worker and an audit that hold only one slice of the roster, and the lab at twenty million.
- [The ceremony](ceremony.md): making 21 keys among seven operators who trust nobody.
- [The roll call](roll-call.md): one command for each operator, and how short a code read aloud can be.
- [A false predecessor](false-predecessor.md): how a ceremony approved two committees, and where the next one now starts.
- [Rotation without a meeting](rotation.md), and [standing calendars](standing-calendars.md): routine approvals that need no person.
- [Clocks](clocks.md): one monotonic runtime, and when to believe a jump.
- [Amendments](amendments.md): changing the roster and the committee without stopping.
- [Certified changes](certified-changes.md): five signatures before any proposal, and what a node signs by itself.
- [Vouching](vouching.md): cover that neither the utility nor the network can take away. It has since been removed.
- [One count](one-count.md): why vouching went, why a node keeps one roster, and how a home learns its district.
- [Statements](statements.md): bills that the meter adds up itself, and what building them changed in the design.
- [The office](office.md): one SQL for two databases, and how large a gap between bills and totals is honest.
- [A figure for the whole district](whole-districts.md): a margin without the variance, and a final series that first moved the sun into the night.
- [A week in a minute](a-week-in-a-minute.md): whose clock to wind on, too many open rounds, and a page that shows bills.
- [Stalls](stalls.md): totals in pieces, what a liar can do with "lost", and a seal on command.
- [Breaking up the round](breaking-up-the-round.md): one owner for each piece of state, and how we knew that nothing changed.
- [Owners in the round](owners-in-the-round.md): the synchronizer in parts, one writer for each field, and types for ids.

## Getting in

- [Tickets](tickets.md): admission that needs no reputation.
- [Datagrams](datagrams.md): polling collapsed, so verdicts come unasked.
- [The cutoff](the-cutoff.md): exact, or with a drain.
- [Late through a gateway](late-through-gateways.md): two waits for a core, and a fix that only moved one.

## Speed

- [The baseline](baseline.md), and what was gained on it.
- [Checking reports](verifier.md): our own arithmetic and verifier.
- [Who checks each proof](who-checks-proofs.md), and why nodes checked twice as many as they had to.
- [Junk at the cutoff](junk-at-the-cutoff.md): what a hacked tenth costs, and its best answer to the cure.
- [Proofs on shares](proofs-on-shares.md): Prio3, tried and not taken, and a cheaper proof that waits for a review.
- [The round's thread](the-round-thread.md), and the work after the decision.
- [Five million meters on a machine](five-million.md): fewer wake-ups, a backlog that fed itself, and a meter that spun.
- [What the round costs](slower-ticks.md): slower ticks until the cutoff, and where a node's memory is.
- [Six hundred bytes a meter](memory.md): shorter rows, and smaller pages in the allocator.
- [Short lanes](short-lanes.md): passes that travel without their ids.
- [Overload](overload.md): slow the senders, and refuse nobody.
- [Timeouts that liars cannot inflate](timeouts.md): measure the links, and count time, not views.
- [Serving peers](serving-peers.md): make them wait for what they cost.
- [Closing under liars](closing-under-liars.md): where the seconds go, and no patience for a leader that was caught.
- [Full links](full-links.md): a pause is not the end.
- [Liars beside narrow links](narrow-links.md): a missed deadline, three things that did not mend it, and counting before guessing.
- [Long lanes](long-lanes.md): liars that show theirs to all but one.
- [One scheduler](one-scheduler.md): one window for all that is asked of peers, liars' lanes at an honest price, and polls that starved the close.
- [A full link that looked idle](uploads-in-order.md): why a narrow node fetched what was on its way, and what a liar can still push.
- [Restarts](restarts.md): rebuild the sums on idle cores, and wait for nobody after the cutoff.
- [Sending](sending.md) two million reports to seven operators.
- [Relaying](relaying.md): why polls choked the links, one datagram against seven, and a lane that ran ahead.
- [Gateways that speak datagrams](gateways.md): send the receipt and do not predict it, and make room for newcomers.

## Running and using it

- [Three programs](three-programs.md): no liars beside real keys, and no test that passes without running.
- [The first build](first-build.md): why the count of dependencies was the wrong suspect, a demo on two cores, and tests that proved nothing.
- [Packages](packages.md): the same bytes twice, guides that are run, and a version for peers' messages.
- [The door](the-door.md): keeping strangers from using up a node.
- [Strangers](strangers.md): two sides that share nothing, and no queue that is first come, first served.
- [The mirror](mirror.md): no anonymous HTTP beside the keys, and why plain serving passed the siege and was not taken.
- [Dialling](dialling.md): one of each pair calls.
- [Disks](disks.md): three things look like a damaged file.
- [One owner in the node](one-owner-in-the-node.md): views that can only read, and the names that changed.
- [Names at the edge](names-at-the-edge.md): what the meter's, the client's and the gateway's types used to be called.
- [Seeing it](seeing-it.md): saying why a total is late.
- [Losing readings in silence](silent-outages.md): an alarm from the signed totals, and an authority that outlives its certificates.
- [Answers that an analyst cannot misread](analysts.md): whole CSVs, sums with coverage, a faster Python, and meters' own ids.
- [The reading API](reading-api.md), [auditing](auditing.md) and [the control room](control-room.md).
- [Staleness](staleness.md): readers that fail closed.
- [Hostile answers](hostile-answers.md): why a reader's limit is on the socket, and not on the body.
- [Flapping](flapping.md): naming meters that keep dropping out.
- [Real meters](real-meters.md): from a P1 port to readings.
- [Readings from Home Assistant](home-assistant.md): telling a frozen sensor from a quiet home.
- [One core for every meter](meter-core.md): no second signature on flash that fails, and handovers in datagrams.
- [One sender for every meter](one-device.md): Linux drives the firmware's device, with HTTP underneath it.
- [A meter in 35 KB of RAM](small-meters.md): tables in flash, full words, power cuts, and two aims that were missed.
- [A meter's timers](meter-timers.md): when to send, to send again, and to give up on UDP.

## Attacking it

- [The lab](lab.md) and [the checker](checker.md).
- [The fleet](fleet.md): millions of separate meters on a few cores, and two things that they found in the node.
- [Liars](liars.md): six attacks that worked.
- [The simulator](simulator.md): six bugs that it found.
- [What the simulator missed](what-the-simulator-missed.md): five planted bugs, accidents below the links, and 1,500 mutants.
- [A proof](proof.md), and keeping it true of the code.
- [Modelling changes, and attacking them](attacking-changes.md): a home read with an innocent approval, and three ways to stall.
- [Attacking changes again](attacking-changes-again.md): homes left behind by an approval, pads given to the wrong meter, and padded cards.
- [Attacking admission](attacking-admission.md): the simulator on both paths, and five bugs found by reading.
- [Attacking the relays](attacking-relays.md): replays that kept receipts from meters, and liars that made work.
- [A fresh attack on totals](fresh-attack-on-totals.md): spares, restores and reports that wait, and what found nothing.
- [A fresh attack on the deadline](fresh-attack-on-the-deadline.md): meters that send only to a far operator, and what found nothing.
- [An attack from outside](outside-attack.md): eight ways to stop a gateway, a node or a handover, and what closed them.
- [The fault campaign](fault-campaign.md), its [results before the cutoff was exact](earlier-results.md), and [rare failures of the tests](rare-failures.md).
- [The check of the promises](promise-check.md): real processes that fail under load, judged from the wire, after the fixes below.
- [The promises under faults, through relays](fault-check-relayed.md): power cuts, lost disks and liars with two million meters, and six changes to the simulator's tests.
- [A disk that forgets or fills](forgetful-disks.md): sitting out, failed reads and syncs, and room in a stall.
- [The limits and suspicions that had never been tried](settled-leads.md), and what came of each.
- [Replaced tests](replaced-tests.md): which were weaker than the old ones, and how they were mended.
- [Attacking bills](attacking-bills.md): six ways to a reading through a meter's clock or its gaps, and why the uptime closed them.
- [Specifying the prover](specifying-the-prover.md): how a vendor's meter could pass every check and leak, and the vectors that show whether it does.
- [A meter's clocks](meter-clocks.md): restarts, held-up telegrams, and a clock that is wrong for a moment.
- [Wrong bills](wrong-bills.md): the office believed what meters said of themselves, and no price is right for merged bands.
- [Attacking the estimate, the series and the export](attacking-the-series.md): a rival's statement on an invoice, and wrong figures that came with no warning.
- [A margin that cannot be known](industrial-meters.md): three works among 5,000 homes, and why a signed count of them was not needed.
- [Secrets in logs](secrets-in-logs.md): a search, and eight planted leaks.
- Reviews by others than the authors: [cryptography](cryptography-review.md), [amendments and late changes](second-review.md),
  [a second implementation](second-implementation.md), [a newcomer](newcomer.md), and [outside readers of the code](outside-readers.md).

## Bugs

One entry for each bug: how it showed, its cause, the fix, its test and its cost. Its first line says whether it is **fixed** or **open**.

- [abandoned-jobs-pile-up](bugs/bug-abandoned-jobs-pile-up.md): jobs that nobody awaited stayed in a mirror's queues.
- [adoption-lost](bugs/bug-adoption-lost.md): one failed write, and later a blackout, stopped totals for good.
- [alert-outlasts-calendar](bugs/bug-alert-outlasts-calendar.md): a node went on saying that a published calendar waited.
- [answers-before-catching-up](bugs/bug-answers-before-catching-up.md): a node on an empty disk denies what is published.
- [application-takes-memory](bugs/bug-application-takes-memory.md): one application took a small node to 1.5 GB.
- [apportioned-invoice-called-wrong](bugs/bug-apportioned-invoice-called-wrong.md): a right share failed the home's check.
- [bait](bugs/bug-bait.md): honest leaders proposed seals that only they could resolve.
- [banked-reports](bugs/bug-banked-reports.md): a quiet interval could be signed as a busy one.
- [begun-worker-passes-for-new](bugs/bug-begun-worker-passes-for-new.md): a snapshot of one of the lab's running nodes passed for a first start.
- [bench-time-takes-share](bugs/bug-bench-time-takes-share.md): days on a test bench take a share of a new meter's first whole period.
- [billing-firmware-outgrew-ram](bugs/bug-billing-firmware-outgrew-ram.md): the firmware with billing no longer fitted 96 KB.
- [blank-last-stay](bugs/bug-blank-last-stay.md) (open): a household's last stay is estimated for good if it is blank.
- [blank-spare](bugs/bug-blank-spare.md): a spare with no record passes for a first start.
- [blank-stay-drops-energy](bugs/bug-blank-stay-drops-energy.md): the energy of a blank stay was never billed.
- [boot-clears-unconfirmed-clock](bugs/bug-boot-clears-unconfirmed-clock.md): a boot kept a wrong clock's earlier stays from being marked.
- [boot-hides-clock-step](bugs/bug-boot-hides-clock-step.md): a boot hides a step of the clock.
- [booted-together](bugs/bug-booted-together.md) (open): a restored machine relies on others that have booted too.
- [bursty-holder-taken-for-dead](bugs/bug-bursty-holder-taken-for-dead.md): peers sealed between two bursts of a holder's messages.
- [busy-delays-receipt](bugs/bug-busy-delays-receipt.md): after a long stall, `busy` kept a meter from its receipt for over a minute.
- [busy-relays-delay-receipt](bugs/bug-busy-relays-delay-receipt.md): beside two faulty operators, `busy` kept a relayed meter from its receipt for over a minute.
- [calendar-rot](bugs/bug-calendar-rot.md): a damaged calendar kept the true one out.
- [calendar-stuck](bugs/bug-calendar-stuck.md): a corrected calendar could never be published.
- [card-stops-gateways](bugs/bug-card-stops-gateways.md): one character in a card stopped every gateway.
- [ceremony-leaves-workers](bugs/bug-ceremony-leaves-workers.md): a handover after a roll call could leave a worker without keys.
- [change-races-adoption](bugs/bug-change-races-adoption.md): rows were refused just after another change.
- [clock-ahead](bugs/bug-clock-ahead.md): readings that were signed under a fast clock were counted when their time came.
- [clock-ahead-misplaces-energy](bugs/bug-clock-ahead-misplaces-energy.md): one misdated sample billed a household for another's energy.
- [clock-back-erases-energy](bugs/bug-clock-back-erases-energy.md): one early date erased a new meter's energy.
- [clock-steps-hurry-rival](bugs/bug-clock-steps-hurry-rival.md): steps of the clock let a gateway outrun the operators.
- [clock-wrong-from-boot](bugs/bug-clock-wrong-from-boot.md) (open): a clock that is wrong from a boot on is believed if the meter has never heard the operators.
- [closed-readers-evict-uploads](bugs/bug-closed-readers-evict-uploads.md): readers that had been closed still crowded uploads out.
- [coarse-registers](bugs/bug-coarse-registers.md): among meters that show whole kWh, a total ended in one home's reading.
- [common-token-to-former-url](bugs/bug-common-token-to-former-url.md): the common token still goes to a URL that its operator has given up.
- [compose-restart-strands-mirror](bugs/bug-compose-restart-strands-mirror.md): under Compose, a restart of the node cut off its mirror and its alerts.
- [copied-key-names-nobody](bugs/bug-copied-key-names-nobody.md): one liar stopped a ceremony by copying a key.
- [copies-pass-for-a-stall](bugs/bug-copies-pass-for-a-stall.md) (open): three overtaking copies still give two lying relays second turns.
- [copy-gives-liars-second-turns](bugs/bug-copy-gives-liars-second-turns.md): one overtaking copy let two lying relays delay a receipt twice.
- [copy-without-notes](bugs/bug-copy-without-notes.md): a record's copy vouched for notes of votes that were gone.
- [crash-loses-late-date](bugs/bug-crash-loses-late-date.md): a crash at the end of a stall lost an interval's date.
- [crowd-cuts-downloads](bugs/bug-crowd-cuts-downloads.md): a crowd of new connections cut every download.
- [crowd-ends-audit](bugs/bug-crowd-ends-audit.md): one cut connection at each mirror ended an audit.
- [crowd-outnumbers-places](bugs/bug-crowd-outnumbers-places.md) (open): a crowd of thousands closes readers that wait for a mirror.
- [cut-down-invoice-called-wrong](bugs/bug-cut-down-invoice-called-wrong.md): a home's check called an honest estimate wrong.
- [daily-figures-by-clock](bugs/bug-daily-figures-by-clock.md): whoever set the clock got a figure for each day.
- [damaged-own-roster](bugs/bug-damaged-own-roster.md): a damaged roster spoilt its public copy, and was read without a pause.
- [damaged-record-loses-statement](bugs/bug-damaged-record-loses-statement.md): one damaged record lost a period.
- [damaged-records](bugs/bug-damaged-records.md): one damaged file cost every receipt, or stopped the meter.
- [damaged-totals-denied](bugs/bug-damaged-totals-denied.md): a mirror denied totals that waited for their repair.
- [data-folder-elsewhere](bugs/bug-data-folder-elsewhere.md): the guide's separate filesystem did not work with the units.
- [dawdle-beside-far](bugs/bug-dawdle-beside-far.md): the wait for a lagging peer let liars make totals late.
- [deeper-return-hides-lost-dip](bugs/bug-deeper-return-hides-lost-dip.md): a deeper dip's return made up for one that the outbox had lost.
- [district-change](bugs/bug-district-change.md): moved meters gave false losses and verdicts.
- [district-taken-away](bugs/bug-district-taken-away.md) (open): nine tenths of a district in a depot still count as cover.
- [doomed-reports](bugs/bug-doomed-reports.md): a slow meter that had been held up made one late report after another.
- [dribbled-handover](bugs/bug-dribbled-handover.md): liars held up a meter's search for a handover.
- [drip](bugs/bug-drip.md): a decided branch was fetched one batch at a time.
- [dropped-worker-never-retires](bugs/bug-dropped-worker-never-retires.md): a dropped worker that had fallen behind kept its secrets.
- [early-spare](bugs/bug-early-spare.md) (open): two machines both pass for an operator's first.
- [empty-slice-stops-audit](bugs/bug-empty-slice-stops-audit.md): one slice's empty list kept an interval from being audited.
- [enquiry-shows-unmetered-time](bugs/bug-enquiry-shows-unmetered-time.md): a stranger could tell that a statement has unmetered time.
- [equal-reading-sent-again](bugs/bug-equal-reading-sent-again.md): a clock that was set back learned which quarter hours were equal.
- [equal-reading-submitted-again](bugs/bug-equal-reading-submitted-again.md): a clock that was set back learned whether two submitted readings were equal.
- [equal-readings-show](bugs/bug-equal-readings-show.md): two reports for a forgotten interval showed whether their readings were equal.
- [estimate-shows-few-in-a-band](bugs/bug-estimate-shows-few-in-a-band.md): an estimate followed the few homes that fed in during one band.
- [estimate-shows-former-household](bugs/bug-estimate-shows-former-household.md): a new household's estimate was the statement of the one before.
- [estimates-across-restore](bugs/bug-estimates-across-restore.md) (open): estimates from before and after a restore show the statement that came between.
- [estimates-leak](bugs/bug-estimates-leak.md): an estimate showed a few neighbours' statements.
- [estimates-of-two-runs](bugs/bug-estimates-of-two-runs.md): two estimates for one period show the statement that came between.
- [evidence-lost](bugs/bug-evidence-lost.md): more evidence cost the evidence that was there.
- [export-stale](bugs/bug-export-stale.md): a corrected feed looked no newer.
- [export-without-handover](bugs/bug-export-without-handover.md): an export left out the handover.
- [failed-read](bugs/bug-failed-read.md): one failed read of the flash made a reading late.
- [failed-start-spoils-copy](bugs/bug-failed-start-spoils-copy.md): a start that failed after a restore let a meter sign twice.
- [fall-before-reset-silences](bugs/bug-fall-before-reset-silences.md) (open): a fall before a reset costs readings until the old level is reached.
- [false-register-refuses-district](bugs/bug-false-register-refuses-district.md) (open): a false register can cost a district its total.
- [far-fetch](bugs/bug-far-fetch.md): reports crossed a long link at a thousand for each round trip.
- [far-lone-holder](bugs/bug-far-lone-holder.md) (open): hundreds of readings that only a very far operator holds are left out.
- [far-operator](bugs/bug-far-operator.md): two liars kept views too short for a far operator.
- [farther-haul](bugs/bug-farther-haul.md) (open): liars can still make a far operator fetch too much.
- [fast-download-evicted](bugs/bug-fast-download-evicted.md): a crowd could cut the very download that never paused.
- [fetch-waits-for-disk](bugs/bug-fetch-waits-for-disk.md): each round trip for reports waited for the syncs of a slow disk.
- [few-witnesses-strand-meters](bugs/bug-few-witnesses-strand-meters.md): a meter never followed a handover that only one or two operators still served.
- [firmware-outgrew-flash](bugs/bug-firmware-outgrew-flash.md): the Cortex-M0's image no longer fitted 256 KB.
- [firmware-reset](bugs/bug-firmware-reset.md): two liars ran the firmware out of memory.
- [first-reading-late](bugs/bug-first-reading-late.md): the README's first reading could be told `late`.
- [first-sample-forgets-falls](bugs/bug-first-sample-forgets-falls.md): a new meter's wrong first sample has the old one's leap billed as exact.
- [fleet-slow-verdicts](bugs/bug-fleet-slow-verdicts.md): the lab's fleet waited where a meter would not.
- [flood-delays-node-without-pads](bugs/bug-flood-delays-node-without-pads.md) (open): a stranger can put off the end of admission at a node that lacks pads.
- [flood-fills-starting-socket](bugs/bug-flood-fills-starting-socket.md): a flood kept reports out of a node that was starting.
- [flood-passes-for-slow-link](bugs/bug-flood-passes-for-slow-link.md): a flood lengthened a meter's timeouts to a minute.
- [floor-lost-at-restart](bugs/bug-floor-lost-at-restart.md): a meter's program forgot the time when it was started again.
- [follower-ends-on-one-fetch](bugs/bug-follower-ends-on-one-fetch.md): a command that followed totals ended on one failed fetch.
- [forced-seal-forgotten](bugs/bug-forced-seal-forgotten.md): a restore hides a forced seal, and the votes that followed it.
- [forged-call-repeats-statements](bugs/bug-forged-call-repeats-statements.md): a forged call made a meter send its statements again.
- [forged-refusal](bugs/bug-forged-refusal.md): unsigned hints gave a meter a final refusal.
- [forged-time-hurries-rival](bugs/bug-forged-time-hurries-rival.md): on a slow link, times that do not verify let a gateway outrun the operators.
- [forged-time-keeps-off-http](bugs/bug-forged-time-keeps-off-http.md): a forged answer about the time kept a meter from HTTP.
- [forgetful-log](bugs/bug-forgetful-log.md): a log that loses its end loses a saved reading.
- [forgetful-node](bugs/bug-forgetful-node.md): a restored machine helps two liars to a second total.
- [forgotten-former-key](bugs/bug-forgotten-former-key.md): one start without the old key gave up its periods.
- [forgotten-pass](bugs/bug-forgotten-pass.md): a restored machine can pass a second report of one meter.
- [forked-and-recovering](bugs/bug-forked-and-recovering.md): a node that has forked its lane never catches up after a restart.
- [format-taken-back](bugs/bug-format-taken-back.md) (open): a replayed time can undo what formatting gave up.
- [formatted-ahead](bugs/bug-formatted-ahead.md): a meter that was formatted under a fast clock was silent until that date.
- [former-office-key-stops-bills](bugs/bug-former-office-key-stops-bills.md): no calls after a change of the office's key.
- [fractional-steps](bugs/bug-fractional-steps.md): a coarse register whose step is no whole number of Wh passed as cover.
- [frozen-across-downtime](bugs/bug-frozen-across-downtime.md): a thaw just after a missed boundary leaves the earlier week unmarked.
- [full-disk-pages-nobody](bugs/bug-full-disk-pages-nobody.md): a full disk silenced every alert.
- [gap-exact-under-flat-tariff](bugs/bug-gap-exact-under-flat-tariff.md): a stay that lay in a gap was marked exact.
- [gap-hides-leap-in-parts](bugs/bug-gap-hides-leap-in-parts.md): a leap in parts is billed as exact if a gap follows its fall.
- [gaps-called-fraud](bugs/bug-gaps-called-fraud.md): honest gaps were called fraud.
- [gateway-clock](bugs/bug-gateway-clock.md): a gateway whose clock is ahead has on-time readings told `late`.
- [gateway-keeps-first-authorities](bugs/bug-gateway-keeps-first-authorities.md): a gateway looked for handovers with the authorities of its start.
- [graft](bugs/bug-graft.md): an honest seal reached 90 MB that came at 1.3 MB/s.
- [grind](bugs/bug-grind.md): one liar took all of a round's thread.
- [hacked-meter-skews-estimates](bugs/bug-hacked-meter-skews-estimates.md): one meter moved its neighbours' estimates.
- [half-promise-fills-mirror](bugs/bug-half-promise-fills-mirror.md): half a promise to push held 144 KiB.
- [handover-leaves-newcomer](bugs/bug-handover-leaves-newcomer.md): a handover did not wait for its newcomer.
- [handover-leaves-workers](bugs/bug-handover-leaves-workers.md): a rotation was adopted before remote workers had its keys.
- [handover-length](bugs/bug-handover-length.md): a ceremony could make a handover that firmware cannot follow.
- [handover-signatures-uncounted](bugs/bug-handover-signatures-uncounted.md): a handover could be longer than the ceremony had reckoned.
- [handshake-flood](bugs/bug-handshake-flood.md): a flood kept gateways from a node that had just restarted.
- [haul](bugs/bug-haul.md): a far operator had to fetch the longest branches a megabyte at a time.
- [heavy-use-makes-up-for-dip](bugs/bug-heavy-use-makes-up-for-dip.md): a busy home's use still made up for a dip that was crowded out.
- [held-back-rotation](bugs/bug-held-back-rotation.md): liars spent an old rotation to void the ceremony that would replace them.
- [held-up-lane-sealed-out](bugs/bug-held-up-lane-sealed-out.md): peers did not wait for a lane whose ids or reports they had asked for.
- [honest-gateway-marks-wrongly](bugs/bug-honest-gateway-marks-wrongly.md): a gateway marked uploads by its own clock, and by their first sending.
- [idle-restart-shows-load](bugs/bug-idle-restart-shows-load.md) (open): a restart just after an idle interval shows one bit of the load.
- [impossible-leap](bugs/bug-impossible-leap.md): a register that leapt within seconds was believed.
- [index-hides-means](bugs/bug-index-hides-means.md): one flipped bit in an index let two estimates show a neighbour's statement.
- [index-hides-rows](bugs/bug-index-hides-rows.md): one flipped bit in an index hid a move, or left meters out of a run.
- [index-repeats-rows](bugs/bug-index-repeats-rows.md): one flipped bit in an index billed a statement twice.
- [invented-past](bugs/bug-invented-past.md): the utility put an epoch of its own before the first ceremony.
- [judge-misses-marked-uploads](bugs/bug-judge-misses-marked-uploads.md): the simulator called a reading late that a slow clock had taken on time.
- [key-given-up-unasked](bugs/bug-key-given-up-unasked.md): meters passed over the periods of a key that was not lost.
- [keyless-statement-pushed-out](bugs/bug-keyless-statement-pushed-out.md): meters were called on while they held the only statement for a key that was left out.
- [last-digit](bugs/bug-last-digit.md) (open): among meters that count in tens, a total ends in one home's last digit.
- [late-answer-spins-meter](bugs/bug-late-answer-spins-meter.md): a relay's answer just after the last resort had begun kept a meter awake.
- [late-calendar-skipped](bugs/bug-late-calendar-skipped.md): meters were called past a calendar that was still to come.
- [late-first-start](bugs/bug-late-first-start.md): a committee that first starts late needs all seven.
- [late-ids-miss-the-seal](bugs/bug-late-ids-miss-the-seal.md): a dozen readings that only a far operator held were left out.
- [late-lane-forgets-discount](bugs/bug-late-lane-forgets-discount.md): a node that was down while a removal took effect counted the removed meters as cover.
- [leap-across-period-end](bugs/bug-leap-across-period-end.md): a leap that was undone after the period was billed as exact.
- [leap-before-swap](bugs/bug-leap-before-swap.md): a leap stayed in the statement if its meter was replaced just after.
- [leap-in-parts](bugs/bug-leap-in-parts.md): a leap that came in several steps was billed as exact.
- [leap-misjudged](bugs/bug-leap-misjudged.md): a restart forgot a leap, and a wrong second sample was believed.
- [leap-passes-for-return](bugs/bug-leap-passes-for-return.md): a leap ends the watch for a dip's return.
- [leap-unnames-large-home](bugs/bug-leap-unnames-large-home.md): a sound home beyond its class was no longer named.
- [leavers-token-to-former-url](bugs/bug-leavers-token-to-former-url.md): the token of an operator that has left goes to every URL that it ever had.
- [liar-paces-history](bugs/bug-liar-paces-history.md): one liar set the pace of the history.
- [liar-spoils-next-authority](bugs/bug-liar-spoils-next-authority.md): a liar's part of the file of authorities could hide its neighbour's.
- [liars-first-turns](bugs/bug-liars-first-turns.md) (open): a meter that has little time to spare for catching up loses it to the liars' first turns.
- [liars-pass-hides-lone-report](bugs/bug-liars-pass-hides-lone-report.md): one liar could make a slow holder check its lone report last.
- [liars-slow-catching-up](bugs/bug-liars-slow-catching-up.md): two liars made a meter late that had slept through many rotations.
- [liars-strand-calendar](bugs/bug-liars-strand-calendar.md): two liars could strand a calendar.
- [logs-name-meters](bugs/bug-logs-name-meters.md) (open): a few errors name single meters.
- [lone-holder-dropped](bugs/bug-lone-holder-dropped.md): a reading that reached only one far operator was left out.
- [long-pause-overflows-socket](bugs/bug-long-pause-overflows-socket.md) (open): datagrams that outgrow a paused node's socket are lost.
- [long-tolerance-shows-load](bugs/bug-long-tolerance-shows-load.md) (open): under a long tolerance, an old time still shows when the last sample came.
- [losses-hide-cut-down](bugs/bug-losses-hide-cut-down.md): a share of a statement passed for exact in the losses.
- [losses-hide-gaps](bugs/bug-losses-hide-gaps.md): energy that was spread into another period was a loss.
- [losses-hide-metered-elsewhen](bugs/bug-losses-hide-metered-elsewhen.md): a statement of other intervals than were enrolled passed for exact in the losses.
- [losses-without-statements](bugs/bug-losses-without-statements.md): a period without statements had a loss of 100%.
- [lost-copy-stays-lost](bugs/bug-lost-copy-stays-lost.md): a moment without room made the next restart count as a reboot.
- [lost-dip-returns-as-reading](bugs/bug-lost-dip-returns-as-reading.md): after a lost outbox, a dip's return was sent as a reading.
- [lost-outbox-forgets-dip](bugs/bug-lost-outbox-forgets-dip.md): a meter that lost its outbox billed a dip's return as exact.
- [lost-records-forget-dip](bugs/bug-lost-records-forget-dip.md) (open): a meter that has lost both its records bills a dip's return as exact.
- [margin-on-readers-word](bugs/bug-margin-on-readers-word.md): the margin rested on the reader's word in the API and on the page.
- [margin-unchecked](bugs/bug-margin-unchecked.md): the margin rested on the reader's word.
- [marks-show-load](bugs/bug-marks-show-load.md): a power cut or a gap made a statement show whether a home had just used 1.1 kWh.
- [memory-snapshot](bugs/bug-memory-snapshot.md) (open): a machine that is restored with its memory does not know it.
- [meter-drops-datagram](bugs/bug-meter-drops-datagram.md): after a stall a meter dropped its own report before it left.
- [metered-elsewhen-exact](bugs/bug-metered-elsewhen-exact.md): an invoice was exact if two counts happened to agree.
- [meters-taken-away](bugs/bug-meters-taken-away.md): meters that the utility had taken away still counted as cover.
- [mirror-holds-port](bugs/bug-mirror-holds-port.md): a node of the lab finds its own UDP port taken.
- [mirror-memory](bugs/bug-mirror-memory.md): a besieged mirror took far more than its bounds.
- [misdated-hours](bugs/bug-misdated-hours.md): a clock that stayed wrong gave wrong readings and unmarked bills.
- [misread-lanes](bugs/bug-misread-lanes.md): meters with two reports kept a far operator from following the lanes.
- [mixed-authorities](bugs/bug-mixed-authorities.md): the file of authorities cut off public certificates.
- [move-misreported](bugs/bug-move-misreported.md): a node that had moved gave a false reason for its wait.
- [move-waits](bugs/bug-move-waits.md) (open): a node on a new machine serves nothing beside two absent operators.
- [narrow-link-handover](bugs/bug-narrow-link-handover.md): a narrow link stranded a meter at the first rotation.
- [near-denial-strands-meter](bugs/bug-near-denial-strands-meter.md): a quick denial kept a meter from waiting for slow sources.
- [newcomer-holds-handover](bugs/bug-newcomer-holds-handover.md) (open): one newcomer can keep its handover waiting.
- [newcomers-refuse-old-calendar](bugs/bug-newcomers-refuse-old-calendar.md): newcomers did not sign an earlier standing file's calendar.
- [odd-steps](bugs/bug-odd-steps.md): meters that count in steps such as 250 Wh passed as cover.
- [office-output-panics](bugs/bug-office-output-panics.md): the office's commands panicked on a full disk.
- [office-ready-on-full-disk](bugs/bug-office-ready-on-full-disk.md): an office that could store nothing was ready.
- [office-token-never-sent](bugs/bug-office-token-never-sent.md): an office that needed a token got no statement.
- [offset-steps](bugs/bug-offset-steps.md): a coarse register with an odd offset passed as cover.
- [old-backup-loses-statements](bugs/bug-old-backup-loses-statements.md) (open): a statement that no meter holds any more is lost with the database.
- [old-calendar-not-signed-again](bugs/bug-old-calendar-not-signed-again.md): an earlier standing file's calendar was not signed again.
- [old-device-takes-place](bugs/bug-old-device-takes-place.md): a report that waits under old terms keeps out one under the new.
- [old-evidence-called-false](bugs/bug-old-evidence-called-false.md): a true proof from before a rotation was called false.
- [old-key-wedges-node](bugs/bug-old-key-wedges-node.md): a copy of rows with the utility's old key wedged a node.
- [old-register-on-a-worker](bugs/bug-old-register-on-a-worker.md): a further worker's old register undid its lead's discount.
- [older-outbox-hides-dip](bugs/bug-older-outbox-hides-dip.md): an outbox that went back into a deeper dip hid a later one.
- [older-rows-as-last](bugs/bug-older-rows-as-last.md): a worker that was behind gave older rows as the last before a time.
- [older-rows-in-pages](bugs/bug-older-rows-in-pages.md): pages of totals still gave older rows as the last before a time.
- [one-operator-blocks-rotation](bugs/bug-one-operator-blocks-rotation.md) (open): six operators cannot renew the keys without the seventh.
- [other-deployment](bugs/bug-other-deployment.md): a node takes another deployment's data folder for its own.
- [outage-audit](bugs/bug-outage-audit.md): what a stall held up was pruned as it was published.
- [outage-clock-wait](bugs/bug-outage-clock-wait.md): after an outage, healthy nodes lose an interval while they doubt their clocks.
- [outage-during-restart](bugs/bug-outage-during-restart.md): a power failure that was counted during a restart went unseen.
- [outage-memory](bugs/bug-outage-memory.md): a round for each interval of an outage.
- [outage-vouches-for-gateway](bugs/bug-outage-vouches-for-gateway.md): a meter took a gateway's rival handover just after an outage.
- [overtaking-copies](bugs/bug-overtaking-copies.md): a stranger's copies denied a meter its receipt.
- [padded-replies](bugs/bug-padded-replies.md): a liar's replies could hold four times the memory that was reckoned.
- [page-alarms-silenced](bugs/bug-page-alarms-silenced.md): a liar's proof against itself stopped the page's alarms.
- [page-frozen-by-long-answers](bugs/bug-page-frozen-by-long-answers.md): one liar froze the page at every poll.
- [page-liar-hides-its-proofs](bugs/bug-page-liar-hides-its-proofs.md): old totals made the page misjudge true evidence.
- [page-misreads-evidence](bugs/bug-page-misreads-evidence.md): much true evidence hid a liar, or was called false.
- [paused-uploads](bugs/bug-paused-uploads.md): an upload that lies in its socket at the cutoff is late.
- [pieces-crowd-out-uploads](bugs/bug-pieces-crowd-out-uploads.md): a stranger could fill a gateway's link with pieces of a handover.
- [piped-key-read-twice](bugs/bug-piped-key-read-twice.md): a second try of `roster change` read the utility's key again.
- [posing-authority](bugs/bug-posing-authority.md): one operator's certificate authority could pose as the others.
- [power-cut-keeps-false-intervals](bugs/bug-power-cut-keeps-false-intervals.md): a power cut kept a meter from taking back what retired keys had spent.
- [proposal-with-too-few-consents](bugs/bug-proposal-with-too-few-consents.md): a proposal could leave without five consents that count.
- [python-adoption-memory](bugs/bug-python-adoption-memory.md): one answer took gigabytes of a reader.
- [python-empty-district](bugs/bug-python-empty-district.md): Python failed an honest audit.
- [ran-elsewhere](bugs/bug-ran-elsewhere.md): a machine does not know that its node has served from another.
- [ready-too-soon](bugs/bug-ready-too-soon.md): a node that had restarted said that it was ready before it could save a reading.
- [reboot-drops-rotation](bugs/bug-reboot-drops-rotation.md): a reboot ended that month's rotation.
- [reboot-holds-calendars](bugs/bug-reboot-holds-calendars.md) (open): after reboots beside absent operators, calendars wait.
- [reboot-waits](bugs/bug-reboot-waits.md) (open): after a reboot beside two absent operators, the open intervals wait.
- [recall-misses-statements](bugs/bug-recall-misses-statements.md): a meter dropped statements that a restored office lacked.
- [receipt-before-standby](bugs/bug-receipt-before-standby.md): a receipt for a statement that the standby lacked.
- [record-from-a-spare](bugs/bug-record-from-a-spare.md): the copy in memory overwrites a newer record.
- [reenrolled-shows-former-household](bugs/bug-reenrolled-shows-former-household.md): a household whose meter is enrolled as it moves in can be shown the one before.
- [refitted-meters-stay](bugs/bug-refitted-meters-stay.md): old meters that were fitted elsewhere still gave cover.
- [refused-folder-served](bugs/bug-refused-folder-served.md): the mirror serves a data folder that its node has refused.
- [register-dip](bugs/bug-register-dip.md): a register that read too low for a moment was signed all over again.
- [register-dip-billed-again](bugs/bug-register-dip-billed-again.md): one sample of 0 was billed as all that the meter had ever counted.
- [removed-meters-stay](bugs/bug-removed-meters-stay.md): replaced meters stayed enrolled, as cover in a depot.
- [renewal-not-retried](bugs/bug-renewal-not-retried.md): a renewed certificate that could not be read was not tried again.
- [repeat-makes-full-office-ready](bugs/bug-repeat-makes-full-office-ready.md): a statement that is sent again makes an office on a full disk ready.
- [replaced-key-heard-late](bugs/bug-replaced-key-heard-late.md): a thief's statement outlasted the change of key.
- [replaced-report-not-repeated](bugs/bug-replaced-report-not-repeated.md): where the cutoff is longer than an interval, a lost datagram could cost a reading.
- [reports-dropped-at-start](bugs/bug-reports-dropped-at-start.md): a node that restarted with a wrong clock gave up an interval's reports.
- [reread-reports-dropped](bugs/bug-reread-reports-dropped.md): good reports were read back from the disk into a full queue.
- [reset-hides-leap-in-parts](bugs/bug-reset-hides-leap-in-parts.md): a leap in parts is billed as exact if the register is reset after its fall.
- [reset-taken-for-leap](bugs/bug-reset-taken-for-leap.md): a young register that is reset loses the energy before.
- [restart-ends-witness-wait](bugs/bug-restart-ends-witness-wait.md): a meter that started anew each day never followed a lone operator.
- [restart-hides-small-leap](bugs/bug-restart-hides-small-leap.md): a leap at a restart was believed if a home could have caused it.
- [restore-loses-statements](bugs/bug-restore-loses-statements.md): a restore lost statements that had a receipt.
- [restored-meter-signs-twice](bugs/bug-restored-meter-signs-twice.md) (open): a meter that is restored across a boot can sign twice.
- [restored-signer](bugs/bug-restored-signer.md): a restored key folder forgets the calendars that it signed.
- [restored-together](bugs/bug-restored-together.md): two restored machines vouch for each other.
- [retired-keys-date-reading](bugs/bug-retired-keys-date-reading.md): what three retired keys had dated stayed dated after the handover.
- [return-hides-thaw](bugs/bug-return-hides-thaw.md): a leap that passed for a fall's return left the week before exact.
- [rival-handover](bugs/bug-rival-handover.md): retired keys signed a handover to a false committee.
- [rival-handover-in-history](bugs/bug-rival-handover-in-history.md): a history took a handover on one operator's word.
- [rival-handover-on-the-only-route](bugs/bug-rival-handover-on-the-only-route.md) (open): a meter that hears only a liar takes its handover.
- [rival-handover-takes-meters](bugs/bug-rival-handover-takes-meters.md): meters and gateways followed the first handover that verified.
- [rolled-back-records](bugs/bug-rolled-back-records.md): a meter whose folder was restored could sign twice.
- [roster-holds-lookups](bugs/bug-roster-holds-lookups.md): two requests with homes_only held up every reader.
- [roster-never-repaired](bugs/bug-roster-never-repaired.md): damage to the public roster stayed.
- [rot-deletes-neighbour](bugs/bug-rot-deletes-neighbour.md): a flipped bit in one stored statement could delete another meter's.
- [rot-never-repaired](bugs/bug-rot-never-repaired.md): damage in the public folder stayed.
- [rotation-blames-honest](bugs/bug-rotation-blames-honest.md): a liar made a rotation fail, and an honest operator was named.
- [route-grows-long](bugs/bug-route-grows-long.md): an operator that had once been near was never taken to be far.
- [samples-pace-reports](bugs/bug-samples-pace-reports.md): samples that came at each change showed the load in a report's timing.
- [scattered-depot-meters](bugs/bug-scattered-depot-meters.md): a few disowned meters in each of many districts filled the pool.
- [second-route-never-starts](bugs/bug-second-route-never-starts.md): a silent gateway cost every reading where the cutoff is long.
- [seen-leap-billed-as-exact](bugs/bug-seen-leap-billed-as-exact.md): a leap that cost a reading is billed as exact.
- [send-time-shows-load](bugs/bug-send-time-shows-load.md): the moment at which a report left showed the home's load.
- [series-follows-estimates](bugs/bug-series-follows-estimates.md): the series overruled a complete total.
- [series-invents-power-cut-load](bugs/bug-series-invents-power-cut-load.md): the series had load in a power cut.
- [series-misses-bills](bugs/bug-series-misses-bills.md) (open): the final series alone does not add up to the bills.
- [series-refused-intervals](bugs/bug-series-refused-intervals.md): a refused total was filled in with the band's mean.
- [shallow-reset](bugs/bug-shallow-reset.md) (open): a register that is put back to an earlier value loses the energy in between.
- [share-accuses-district](bugs/bug-share-accuses-district.md): honest meters were called under-stated after several blank stays.
- [share-starves-handover](bugs/bug-share-starves-handover.md): a gateway whose uploads waited gave no meter a whole handover.
- [shelf-time-takes-share](bugs/bug-shelf-time-takes-share.md): a new meter's first whole period was billed only in part.
- [short-gap-exact](bugs/bug-short-gap-exact.md): an invoice with short gaps was marked exact.
- [short-next-stay-drops-carry](bugs/bug-short-next-stay-drops-carry.md): energy that was carried and stated was not billed.
- [short-notice](bugs/bug-short-notice.md) (open): a stall that outlasts a change's notice loses readings.
- [short-unmetered-exact](bugs/bug-short-unmetered-exact.md): an invoice that left out some hours was marked exact.
- [shuttle](bugs/bug-shuttle.md): tiny forks cost a far operator three round trips each.
- [signed-on-others-consent](bugs/bug-signed-on-others-consent.md) (open): a node signs a calendar that its own files do not make.
- [signers-restored-together](bugs/bug-signers-restored-together.md) (open): three restored key folders vouch for each other's calendars.
- [silent-database-hangs-office](bugs/bug-silent-database-hangs-office.md): one silent connection stopped the office.
- [silent-disowned-refuse-district](bugs/bug-silent-disowned-refuse-district.md): disowned meters that sent nothing could cost a district its total.
- [silent-peers-stop-calendars](bugs/bug-silent-peers-stop-calendars.md): two silent operators stopped all calendars.
- [silent-works-as-household](bugs/bug-silent-works-as-household.md): a silent works was estimated as a household.
- [skipped-reading](bugs/bug-skipped-reading.md): a meter passed over a reading that could still count.
- [slightly-early-reading](bugs/bug-slightly-early-reading.md) (open): a reading can be shifted by a tenth of an interval.
- [slow-after-catching-up](bugs/bug-slow-after-catching-up.md) (open): beside two liars, the decision takes over 10 s from an operator's catching up.
- [slow-audit](bugs/bug-slow-audit.md): on a slow link two liars could hold an audit until the stubs were pruned.
- [slow-holder-answers-too-late](bugs/bug-slow-holder-answers-too-late.md): a holder with slow jobs only answered requests that had been given up.
- [slow-honest-called-wrong](bugs/bug-slow-honest-called-wrong.md): slow honest operators were called wrong.
- [slow-liar-blinds-follower](bugs/bug-slow-liar-blinds-follower.md): one liar kept totals from a reader who waited.
- [slow-link-handover](bugs/bug-slow-link-handover.md): a slow link stranded a meter at the first rotation.
- [slow-lone-holder](bugs/bug-slow-lone-holder.md): a reading that only a lagging operator holds is left out.
- [slow-rejection](bugs/bug-slow-rejection.md): two lying relays kept a meter from its answer for over a minute.
- [slow-servers-keep-their-turns](bugs/bug-slow-servers-keep-their-turns.md): liars that served true handovers slowly made a meter late that slept through many.
- [slow-start](bugs/bug-slow-start.md): a start waits for the whole filesystem.
- [slow-syncs](bugs/bug-slow-syncs.md): slow disks made every view fail.
- [slower-lone-holder](bugs/bug-slower-lone-holder.md): a reading that only a much slower operator holds is left out.
- [slowest-links-audit](bugs/bug-slowest-links-audit.md) (open): on a link under 2 Mbit/s two liars can still outlast the stubs.
- [small-falls-push-out-large](bugs/bug-small-falls-push-out-large.md): four small falls make a meter forget a large one.
- [small-jobs-starve-rounds](bugs/bug-small-jobs-starve-rounds.md): a stream of small applications could take the cores from the rounds.
- [spare-across-handover](bugs/bug-spare-across-handover.md): a handover hides that a spare has served.
- [spare-hides-calendar](bugs/bug-spare-hides-calendar.md): a machine that came back after its spare approved a second calendar.
- [spare-waits-again](bugs/bug-spare-waits-again.md): a machine that its peers have noted waits to be noted again.
- [spent-copy-misread](bugs/bug-spent-copy-misread.md): a meter read another user's file as its copy of `spent`, and passed over its own.
- [spent-runs](bugs/bug-spent-runs.md): two hours of false times silenced a meter for years.
- [stale-key-voids-handover](bugs/bug-stale-key-voids-handover.md): one liar voided every ceremony with an old key.
- [stale-sockets](bugs/bug-stale-sockets.md): a meter with a new address never reported again.
- [stale-time-shows-load](bugs/bug-stale-time-shows-load.md): an old time showed when a reading's last sample came.
- [stall-after-changes](bugs/bug-stall-after-changes.md): an outage in a roll-out multiplied a node's memory.
- [stalled-lone-holder](bugs/bug-stalled-lone-holder.md) (open): a reading that only a stalled operator holds is left out.
- [stalled-sums-fill-mirror](bugs/bug-stalled-sums-fill-mirror.md): running sums were charged to nobody.
- [starved-handover](bugs/bug-starved-handover.md): a stranger kept a rotation from every meter.
- [starved-pads](bugs/bug-starved-pads.md): a few meters' pads waited for an idle machine.
- [starved-uploads](bugs/bug-starved-uploads.md): an upload that was still unread 3 s after the cutoff was late.
- [steady-load-passes-for-pulses](bugs/bug-steady-load-passes-for-pulses.md): a sound meter under a perfectly steady load is taken for a coarse one.
- [steady-tens-pass-for-pulses](bugs/bug-steady-tens-pass-for-pulses.md): a sound register that counts in tens was taken for a coarse one.
- [step-before-answer-hurries-rival](bugs/bug-step-before-answer-hurries-rival.md): a step of the clock just before an answer went unnoticed.
- [steps-found-late](bugs/bug-steps-found-late.md) (open): a coarse register with an odd offset is found out only as its load changes.
- [steps-once-fine](bugs/bug-steps-once-fine.md): one fine movement passed a coarse register for good.
- [stop-hangs](bugs/bug-stop-hangs.md): a mirror did not exit while a reader waited.
- [stored-gaps-rot](bugs/bug-stored-gaps-rot.md): a flipped bit in the database could take an invoice's mark away.
- [stored-rows-rot](bugs/bug-stored-rows-rot.md): one changed value beside the statements gave wrong invoices, and leaks.
- [stored-statement-rot](bugs/bug-stored-statement-rot.md): a flipped bit in the database was billed as exact.
- [stretched-reading](bugs/bug-stretched-reading.md): one reading covered eight hours.
- [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) (open): one undecided interval later holds up all totals.
- [stuck-interval-stops-intake](bugs/bug-stuck-interval-stops-intake.md): twelve intervals after an undecided one, every reading is lost.
- [suspend-dates-reading](bugs/bug-suspend-dates-reading.md): a reading from before a suspend was dated by what came after.
- [switched-off](bugs/bug-switched-off.md): the utility read a home by opening its neighbours' breakers.
- [table-loses-rows](bugs/bug-table-loses-rows.md): one flipped bit in a table of PostgreSQL hid a move, or left a meter out of a run.
- [thaw-unnoticed](bugs/bug-thaw-unnoticed.md): four kinds of thaw left a wrong invoice unmarked.
- [token-hogs-threads](bugs/bug-token-hogs-threads.md): one token took a turn for each of its connections.
- [token-to-former-url](bugs/bug-token-to-former-url.md): a token went to a URL that its operator had given up.
- [too-few-timekeepers](bugs/bug-too-few-timekeepers.md): a meter that heard fewer than three operators sent nothing.
- [trailers-fill-memory](bugs/bug-trailers-fill-memory.md): HTTP/2 trailers took a server to gigabytes.
- [two-signers-restored](bugs/bug-two-signers-restored.md): two restored key folders vouched for each other's calendars.
- [unchecked-reports-crowded-out](bugs/bug-unchecked-reports-crowded-out.md): a flood kept out reports whose tickets could not be checked yet.
- [unconfirmed-time-signed](bugs/bug-unconfirmed-time-signed.md): a node signed whatever time it started with.
- [uncontradicted-clock](bugs/bug-uncontradicted-clock.md): a wrong clock is believed while the meter hears no operator.
- [uncontradicted-sample](bugs/bug-uncontradicted-sample.md) (open): a wrong sample is believed if a real home could have given it.
- [undated-meter-slow-to-follow](bugs/bug-undated-meter-slow-to-follow.md): after an outage, a meter that had missed a handover found it too late.
- [undated-reading-returns](bugs/bug-undated-reading-returns.md): an outbox that went back could bring a second reading.
- [undercut-boundary-billed](bugs/bug-undercut-boundary-billed.md): a sample that the next one showed to be too high was billed as exact.
- [unenrolled-days-charged](bugs/bug-unenrolled-days-charged.md): days before enrolment were charged.
- [unenrolled-time-believed](bugs/bug-unenrolled-time-believed.md): a key was believed for time in which it was not enrolled.
- [unfinished-headers-fill-mirror](bugs/bug-unfinished-headers-fill-mirror.md): half a block of headers held 143 KiB.
- [unheard-amendment-billed](bugs/bug-unheard-amendment-billed.md): an office that could not hear of amendments billed a thief's statement as exact.
- [unheard-seal](bugs/bug-unheard-seal.md): a restored operator acks beyond a seal that only liars heard.
- [unmarked-late-upload](bugs/bug-unmarked-late-upload.md) (open): a node that stood still counts a late upload that does not say so.
- [unmetered-time-exact](bugs/bug-unmetered-time-exact.md): a stay that was mostly unmetered was marked exact.
- [unnamed-disowned-refuse-district](bugs/bug-unnamed-disowned-refuse-district.md) (open): silent disowned meters are discounted where workers cannot name them.
- [unnoted-vote](bugs/bug-unnoted-vote.md): a vote whose note cannot be written leaves all the same.
- [unpublished-pages-nobody](bugs/bug-unpublished-pages-nobody.md): a node that could publish nothing said that it was ready.
- [unread-requests-fill-node](bugs/bug-unread-requests-fill-node.md): a burst of requests was read before any was handled.
- [unreceipted-statement-forgotten](bugs/bug-unreceipted-statement-forgotten.md): a meter forgot statements that had no receipt.
- [unseen-leap-billed-as-exact](bugs/bug-unseen-leap-billed-as-exact.md): a leap at a restart, or just after another, was billed as exact.
- [unseen-outage](bugs/bug-unseen-outage.md) (open): a meter that is not told of an outage still signs 0 Wh.
- [untold-pace-shows-load](bugs/bug-untold-pace-shows-load.md) (open): samples at each change show the load, unless the meter is told of them.
- [untold-workers-refuse-district](bugs/bug-untold-workers-refuse-district.md): with several workers, silent disowned meters could cost a district its total.
- [unusable-copy-of-keys](bugs/bug-unusable-copy-of-keys.md): a worker vouched for keys that it could not use.
- [unusable-key-moves-deadline](bugs/bug-unusable-key-moves-deadline.md): forgeries in the name of a meter that has no pads held up every node.
- [unwitnessed-words](bugs/bug-unwitnessed-words.md): a snapshot from within an interval can hide the last acks or votes.
- [use-makes-up-for-dip](bugs/bug-use-makes-up-for-dip.md): a home's own use makes up for a dip that small falls have crowded out.
- [vector-lacks-observe](bugs/bug-vector-lacks-observe.md): three vectors ended an observation that the specification keeps open.
- [very-late-calendar-skipped](bugs/bug-very-late-calendar-skipped.md): a calendar that came a whole period too late was never stated.
- [votes-rot](bugs/bug-votes-rot.md): damaged votes are cut off in silence.
- [waiting-reports-dropped](bugs/bug-waiting-reports-dropped.md): a node that starts or wakes throws away the reports that wait for it.
- [waiting-reports-lost-at-restart](bugs/bug-waiting-reports-lost-at-restart.md): a node without its roster loses what waits when it restarts.
- [who-stays](bugs/bug-who-stays.md): the utility chose who stayed behind in an approved merger.
- [wiped-records](bugs/bug-wiped-records.md): a meter whose records were gone signed twice.
- [witness-wait-never-ends](bugs/bug-witness-wait-never-ends.md): a clock that is corrected each day keeps a meter from its last honest operator.
- [word-adds-up](bugs/bug-word-adds-up.md): keys on the utility's word added up over approvals.
- [word-moves-house](bugs/bug-word-moves-house.md): approved moves gathered keys on the utility's word.
- [wrong-class-told-late](bugs/bug-wrong-class-told-late.md): a meter of another class was told that it was late.
- [wrong-key-told-late](bugs/bug-wrong-key-told-late.md): a meter with another signing key was told that it was late.
