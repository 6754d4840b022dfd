# Checking the tests that were replaced

**A record** of the reviews of fault tests that were changed.

**Problem.** Between `a3596da` and version 0.2.0, "on time" came to mean arrival, and admission, fetching and the meter's storage were rewritten. Many fault tests
changed with them, each by the author of the code that it tests. A test that is loosened in that way passes for ever and tells nobody. So someone who wrote none of
it compared the old tests and judges with the new, and asked of each: was the old one wrong or obsolete, and is the new one as strict?

**Method.** By reading the differences, and a list of every test name that had gone. Nothing below was settled by its author's account.

**Result.** No old test was dropped without cause. **Six of the replacements were weaker,** and have been made as strict again.

## Weaker, and mended

| test | what it no longer noticed | now |
|---|---|---|
| The checker's margin, widened from 250 ms to 3 s | The lab's tests have a cutoff of 3 s, and the campaign's `rush-*` and `patchy-*` send everything in the last 2 s. There, no reading was owed a place unless three honest nodes had acked it. A node that stopped admitting 2 s early would have passed. | 3 s is right between machines. On one machine a send is an arrival, so those runs are judged with `--local-links`, which is the old rule. It now holds through gateways too. |
| `scripts/load full-links`, the rushed runs | `--slow-links` excuses every `late`, so a committee that counted nothing passed. | At least half of what the link can carry in the burst must be saved. |
| The `stall` liar | It held reports for 750 ms and ids for 187, where it had held them for 1,500 and 375. But what only the liar has is awaited until the request is lost, after 2,000 and 1,000 ms. | 1,500 and 750 ms. |
| `wrong_tags_parities_and_ids_never_change_what_is_followed`, and the mutant `batches-are-never-asked-for-whole` | The test stopped demanding a pull after a wrong reconstruction, and the mutant was dropped before any seed had been found for it. | The test demands a pull that asks for the batch whole. With that bug planted by hand, it and two other tests of the round fail. |
| Four tests that no longer require `gridsum status` to exit with 0 | An idle committee is now rightly in outage. But three of them then took any exit code, and "a late total gives 1" was satisfied by the outage. | The code must agree with the text, and a new test has a late total with no outage. The fourth only asks that a closed pipe is no error, and still does. |
| `a_request_is_answered_in_time…` | A request may now draw two responses, and the tests held each alone to the request's length. The code was right. | `all_responses_to_one_request_together_are_no_longer_than_it` |

**Why a flag, and not longer scenarios.** Moving the campaign's bursts 3 s earlier would also have given the rule something to judge. But it would have changed the workload,
and lost what `rush-*` is for, which is a node that is still busy at the cutoff.

## As strict, or stricter

| test | was the old one wrong or obsolete? | the new one |
|---|---|---|
| `scripts/load full-links` | Obsolete: it demanded that readings count which arrive after the cutoff. | Plays the same burst at the same rates, on two paths. It adds runs with the cutoff that the sizing rule gives, in which nothing may be lost. |
| `deadline-unmoved`, `uncounted-is-told`, `dark-is-refused` | New rules. | `deadline` still applies beside them. `large-is-published` excuses only a district under its coverage, which is 0 in the campaign. |
| `epochs/liars.rs` and its town | Obsolete: new meters give no cover until the operators consent. | The same kills and liars. It works out each refusal for itself, and the last interval must count every meter as vouched. |
| `epochs/refusals.rs` | Obsolete: a move waits for consent, and a forgery fails at its ticket. | Still pins every refusal and the exact sum. Good tickets on bad signatures are tried in the round's `admission` tests and by the simulator. |
| The simulator's town and judge | Obsolete: lateness was judged by the send. | Judged by arrival, and excused only by a real liar, where any faulty role used to do. It owes nothing at a node where the meter's own other report took its place. Two rules are new. |
| The plan `decoys` | It had stopped reaching its case, as the dupe now pulled the pass. | Withholds one more message, and its mutant is caught again. |
| The mutant `old-report-is-a-conflict` | Another rule now caught it first. | The added edit hides that symptom, so it must still break `on-time`. All 24 old mutants remain, among 51. |
| The round's `door.rs`, and three tests of forgeries in its `main.rs` | Obsolete: forgeries no longer reach a round. | `readings_among_forgeries_are_all_admitted…`, `a_meter_has_one_place…`, `of_a_hacked_meters_flood_one_copy_is_checked`, and the lab's floods. |
| Three tests in `fetching.rs`, and one each in `short.rs` and `seals.rs`, of a link that is behind | Obsolete: they rested on the senders' own times, and on the door. | `a_node_whose_link_is_behind_asks_for_each_id_once…` and `a_lone_seal_brings_in_no_more…`. The first allows one id for each report, where the old test allowed one and a half. |
| `a_liar_can_keep_only_so_many_batches…` | The limit moved. | Pins the new one exactly, and `sync/waiting.rs` tests the queue's bound. |
| The round's `liars.rs` | The lanes now end at the cutoff. | Strikes at three and four moments, where it struck at one. `equivocate` strikes 100 ms before the cutoff for the same reason. |
| The `shun` liar's delay, halved | The timeout that it stays under was halved. | Still three quarters of it. |
| `a_full_disk_stops_acks…` | Wrong: it passed by returning early where it could not mount. | The same body. `scripts/test` runs it if it can, and otherwise says that it skipped it. |
| `a_gateway_that_gets_nothing_through…` | Wrong: a ration for each address let a forger use up a meter's. | Demands that all 101 are taken, and still that the gateway fills and says so. A new test floods it from forged addresses. |
| `a_district_keeps_its_size…` | Wrong: it demanded that invented districts push out a real one. | Demands the opposite, and the rest as before. |
| The outbox's tests | Obsolete: the files are gone. | Each has a successor. Power is now cut at each of 16 writes in four ways, and every byte is damaged in turn. |
| The firmware's torn writes | Wrong: a tear that left out only padding had stored a receipt, and the reading was called lost. | Excuses only what that one write had saved. A second signature is never excused. |
| The fleet's pacing of datagrams | Wrong: after a stall it overflowed its own machine's queue, as separate meters cannot. | It may lag by 200 ms. The record has the true time of each send, and `sent-on-schedule` fails a run in which that mattered. |
| The tests of quotas | Obsolete: there are none. | Tickets and [shares](../docs/scaling.md#resource-bounds) have their own. |

## The changes after `d208022`

The same check, up to the coming of relays and of the simulator's accidents, again by someone who wrote none of it. It was by reading, and by a search for test names and assertions that had gone.

**Result.** No test was dropped without cause: four names have gone, and each has a successor. **Six changes were weaker,** and are mended.

| test | what it no longer noticed | now |
|---|---|---|
| `silent_operators_get_the_report_ever_more_rarely…` | The back-off was lengthened on purpose, but the limit on the gaps went with the old six seconds. A meter that was silent for its first 50 s passed. | No gap is longer than half of the time left to the cutoff, or 1.8 s. It must also poll afterwards. |
| `a_replayed_notice_puts_nothing_off` | It watches the next timeout, which is now the pause between polls. A replay that put off one operator's timer did not show. | The replay must also leave alone what the operator last said. |
| `all_responses_to_one_request_together…` | It and the gateway's tests now observe. Nothing held the answers to a plain request to its length. | Both kinds. |
| The threshold for turning to HTTP | It went from half of the time left to a third, which is sooner and still pinned. But the case of a short patience was dropped. | `http_gets_half_of_a_short_patience` |
| The lab's automatic `rejoin` | It ran in every scenario with a lost disk. So a stall with only two faulty operators would have been cured after 45 s, in time to pass. | It runs only if the faults strike more than two. |
| The simulator's clock for judging admission | After a clock had been 20 s behind, its node could admit 20 s late for the rest of its life, though it may never have believed that clock. | That is allowed only in plans in which some process can start on a wrong clock. |

| test | verdict |
|---|---|
| The firmware's `relive`, three intervals back and not two | As strict. A meter now gives up the interval in which it boots, and the test of a wiped flash shows that `relive` still draws a second signature. |
| `no_power_cut_at_any_write_brings_a_second_reading` | As strict. Without a known boot the meter would sign nothing there. The cuts and the demand for six exact readings are the same. |
| The tests of a full disk | Rightly changed: a node now exits after a failed sync. Only an exit that logs that reason is excused, and every other demand stands. |
| `epochs/deployment.rs` and `consent.rs` | As strict. They wait for, or supply, the record of adoption that a ceremony now needs. |
| `no_bit_of_a_notice_s_payload_can_be_changed` | Rightly skips one bit of the header, which chooses between two codes for success. |
| The tests of a meter and a gateway, the gateway's own, and the uplink's | As strict: renamed, or driven through the device, with the same assertions. |
| `a_reading_goes_by_udp_and_by_http_only_where_that_is_blocked` | As strict. It pins the acks that came by HTTP where it pinned those by UDP, and has one more case. The meter that three operators drop now starts too late to use a relay, so that it still needs HTTP. |
| `acks_from_datagrams_and_from_uploads_make_one_receipt` | Obsolete: an answer over HTTP now takes the datagrams' way into the meter. The test above makes such a receipt. |
| `a_reading_is_saved_with_two_operators_down` | Stricter: twenty intervals, with the dead among the relays. |
| The simulator's judge | Stricter by three rules, and a large jump ahead no longer excuses a dropped reading. Its new excuses are only for new cases: forced seals, failed reads and syncs, and a meter's second report sent through a relay. |
| `tests/mutants.toml`, the campaign, the checker | Every old mutant and scenario remains, and six mutants follow their code. The checker has not changed. |
| `burn` among the simulator's liars, and new weights for its plans | Every path that the seeds had to reach is still demanded. But many seeds now stand for other plans. A seed kept for a mutant guards its bug only after `scripts/mutants --record`, which this check did not run. |

**The promises.** P9 says no less than before: that a node with a lost disk is one of the two faults was already a stated limit. P10 had become "if they stored it", which would excuse a busy node
that drops what reaches it. It has its old words again, and [the threat model](../docs/threat-model.md#where-the-promises-end) gives the edges: a meter that signs two readings, and an operator that crashes or loses the report.

## Relays and certified changes

The third check covers the switch to relays, [certified changes](certified-changes.md), and the six mends above. It was again by someone who wrote none of them, and again by reading the differences and the names that had gone.

**Result.** No test was dropped without cause. **Five changes were weaker, and are mended.** Two tests excused something that the system did better before. The second has since been fixed, and the first is open.

| test | what it no longer noticed | now |
|---|---|---|
| The simulated newcomer's `rejoin`, added when seed 1,000,000,004 failed | It ran whenever an honest newcomer sat out. That would have cured any stall from sitting out wrongly, even of a newcomer that started in good time among honest peers. | It runs only if the newcomer first starts after its epoch has opened, and `f` others are faulty. |
| The `filibuster`'s count of lies heard | It counted what honest nodes send to everyone four times a second. So "the lies were heard" held even if none arrived. | It counts only requests for what the liar has claimed to have. |
| The `filibuster`'s crowding | It went from five messages a tick to two, as they had grown dearer. But in `liars_that_crowd_the_registrar…` nobody signs for anything, so they cost what they did, and the crowd was 40% of the old one. | It sends as many as make up the old cost, and at least two. |
| `the_utility_alone_cannot_read_a_home` | It attacked with the 12 new keys that the limit allows, and only asked that some row waited. Nodes that signed for 69 of the 70 passed. | Exactly 12 rows of the roster may differ. |
| The campaign's doubled times on the relayed path | Doubling the timetable is needed, as a meter asks no relay with under 10 s left. But it also doubled the 10 s in which `burn-pause` must have its totals. | The nodes' own time is not doubled. The other paths were never changed. |

| open | why it is not only a matter of the test |
|---|---|
| A late newcomer beside two liars needs a person. | Seed 1,000,000,004 was not wrong: it shows totals that stop until someone runs `rejoin`, where they once resumed by themselves. That is the price of [sitting out](forgetful-disks.md), and [the guide](../docs/operating.md#the-roster) states it. |
| Forged answers can keep `gridsum-meter` from turning to HTTP. | `spoofed_answers_change_nothing…` and `no_receipt_is_believed…` demanded that a forged notice, verdict or receipt does not end a server's silence. The uplink now times that silence, and ends it at any such response with the right token, unverified. The assertions went with the code that they tested. It takes someone who sees a meter's datagrams and can forge their answers, where UDP does not get through. This was found by reading. **Fixed:** the device now says whether it believed a datagram, and only then does a silence end. `forged_notices_do_not_keep_a_meter_from_http` fails without that. A gateway shares no key with the meter, so its hints can still be forged, as they always could. The meter then goes on to its next route. |

| test | verdict |
|---|---|
| The six mends above | Each only adds a demand or narrows an excuse. |
| `views_are_short_again…` in `engine/timeouts.rs`, 2,500 ms where it was 750 | Rightly changed: one peer's return no longer gives the shortest views, since a liar can stage it. The bound of 10 s in `burn.rs` is the same, and a new test keeps 750 ms for the operator that was cut off. |
| `liars_that_come_and_go…` | Stricter: no short view after the first 3.8 s, where it allowed seven spells of them. |
| The uplink's tests | As strict: the same cases and results, on a virtual clock, and four more. Only a question about handovers to a closed port is excused, which is a new case. |
| `a_reading_goes_by_udp…`, the device's tests and the firmware's world | As strict. Junk is tried on both routes, and the test of hints now checks that all were given. |
| `hand_over` in the simulator's judge | Its new excuse is for a meter that signs two readings and gives one to a relay, which passes it to all. No older plan has a relay. |
| `rush-*` and `patchy-*` on the relayed path | They send in the last 4 s, so their meters go direct. They are as strict, but say nothing of relays. |
| The rest of the `filibuster` | Rightly changed: nobody's word counts any more, so it forges certificates instead. It still never votes, and a new rule bounds how long it can put a change off. |
| The mutants `the-utility-hands-over-alone` and `a-leader-always-moves-the-amendment` | Obsolete with their code. The two that replace them must break the same rules. |
| `a_thief_with_the_utility_key…` | Obsolete: there is no queue to fill. The successor demands the handover's adoption, where the old test demanded only that it be taken in. |
| `the_utility_alone_cannot_grow_the_history…` | Its successors are `a_row_in_every_interval_stops_at_the_limit…` and `a_move_a_new_district_and_a_row_that_changes_nothing_wait`. |
| `rival_committees…` | Rightly changed: approving one committee ends the approval of the other, so they come in turn. The simulator still has both at once. |
| `outages.rs`, `refusals.rs` and the upheaval in `liars.rs` | As strict. A ceremony now starts its handover, so it was moved to where the proposal was, with the same operators down. `refusals.rs` has three more refusals. |
| The thief in `reading/` | It passes over `/v1/opinion`, which has nothing to serve there and never holds a report. |
| The tests and five mutants of vouching | Obsolete on purpose. The register's tests, among them `a_removal_and_an_enrolment_elsewhere_are_a_move…`, and the mutant `a-move-is-ignored` guard what took its place. |

**The mutants' seeds.** Of the 66 mutants, 59 were still caught by their recorded seeds. Five needed another seed, and two needed more than that.

| mutant | why no seed caught it | now |
|---|---|---|
| `timeouts-leap` | Other seeds allow 60 s, in which one view of 48 s fits. The plans with a bound of 10 s had no seeds. | They have [a range of seeds](../docs/testing.md#the-simulator). We first drew the liar `burn` there, and 30 seeds caught nothing, since the returning operator decides at once. With `hold` the first seed does. |
| `pruning-takes-a-live-ledger` | Its seed stood for another plan, and a node that finds its log gone now sits out. | The mutant switches that safeguard off too. Three of 84 seeds of `new_roster` catch it. Its seed passes if only the safeguards are off. |

Each of the 66 was then played once more with its seed. With the narrower `rejoin`, the first 300 seeds with a handover pass, and call it once.

## The mirror, tokens and slower ticks

The fourth check covers what changed after `e467a3e`: the [mirror](../docs/operating.md#the-mirror), uploads only with a token, slower ticks, spaced jobs, and changes that wait for their pads. It was by someone who wrote none of them,
by reading the differences and the 21 names that had gone. The checker, the campaign and its scenarios have not changed.

**Result.** **Three changes were weaker, and are mended.** All three pass as mended, so none hid a bug. One more was a little weaker, and was [mended later](#what-was-left-weaker-or-never-read).

| test | what it no longer noticed | now |
|---|---|---|
| `forged_notices_do_not_keep_a_meter_from_http`, deleted when meters stopped connecting to operators | A meter still turns to HTTP for its gateway, and no test forged answers on the way there. | It is back, with the same times. The forgeries are in the operators' names, the gateway's, or both. |
| `a_reading_goes_by_udp_and_through_a_gateway…` | Every meter that used HTTP was told to. The old test's meters got their receipts by turning to it themselves. | One meter finds its gateway's UDP port closed, and another has every datagram dropped. Both must get a receipt in one run, with default settings. |
| `a_peer_whose_replies_are_slow…` | It switched the slow ticks off, so it tested a setting that no node has. | It has the default settings, and its bench ticks only as often as each round asks. The limits are the same. |

**Left weaker.** `responses_that_are_never_taken…` showed that its attack struck by the node's count of displaced connections. A mirror has no metrics, so it now takes any closed connection for that.
Its bounds on memory and files are the same, and cover both processes. The HTTP library's own test in `limits/crowds.rs` still pins the count.

**A test that failed by chance.** On a busy machine `a_reading_goes_by_udp…` failed 3 times in 8, with a closed UDP port that did not refuse. We first blamed the load, but it failed as often with priority,
and never in a network namespace of its own. The lab's proxies took TCP ports from the kernel, whose numbers other programs held for UDP. They now reserve both.

The other tests on the round's bench still tick every 20 ms, as a node does only near the cutoff. All 104 were played once with the true periods, and 103 passed.
The other is the test of the periods themselves: its restarted node had caught up, and so rightly ticked slowly.

| test | verdict |
|---|---|
| `a_wholly_new_committee_can_start…`, `a_utility_that_looks_only_after…` | As strict. A handover now waits for its newcomers' pads, so they run until it is adopted. Then they are killed and their folders put back, which is where the old tests began. |
| The example of seven operators | The cutoff is 3 s where it was 2, and the notice 14 s where it was 15. Intervals come three times as often, none may be missed, and it now checks invoices. Its test plays two weeks of the three. |
| The simulator's even seeds, with jobs spaced as in a real node | As strict: the judge and the deadlines are the same, and odd seeds keep the old spacing. But many seeds now stand for other runs, and six mutants needed new ones. |
| The simulator's stand-in for readiness | As strict: its workers were prepared at once before, too. So waiting for pads is not simulated, and only `epochs/pads.rs` tests it. |
| `tests/mutants.toml` | Every mutant remains, with the same rules. The edits follow their code. |
| The replay's staged `bad_cache` | Stricter: ten more runs, and none fewer. |
| `a_link_is_behind_too_while_three_lanes…`, `a_link_that_is_too_full_for_three_lanes…` | Rightly changed: lateness is now a time, and not a count of batches. The first pins the edge to a millisecond, and the second waits that second out and has the same limits. |
| `a_lane_that_passes_or_fails_one_meter_twice…` | Its lost step is obsolete. It put an operator's own fail in the table before it was in the lane, and now only the lanes can write that field. |
| `signed_reports_that_must_not_count` | As strict: exactly the same three findings, in any order. |
| The two tests of `verify/queue.rs` | Rightly changed with their rules. Both still pin exact times, and have more cases. |
| The uplink's other tests of turning to HTTP | Obsolete: a meter connects to no operator, which one test demands for every manner of theirs. The times for a silent or closed server are now demanded of the gateway. A meter with no gateway, whose datagrams are all dropped, is no longer counted. |
| The four tests of credit, and the demand for it in `a_crowd_that_keeps_every_connection_busy…` | Obsolete with their code. `quotas.rs`, the tests of `quota/screen.rs` and `a_gateway_that_stalls_its_whole_quota…` ask the same of tokens. |
| The HTTP floods, `a_stream_of_false_amendments…`, `questions_about_past_intervals…` | As strict. The attackers were given a token, so they get as far as before. The last two now check that they struck. |
| The siege, as a test and as a script | Stricter: it attacks each mirror and each port for uploads. |
| Tests that read a status, or look for a file | As strict. They allow for the mirror's copy being a moment old, or follow the file to its new folder. |
| `a_removed_operator_and_its_epochs_reports_are_refused` | Its case of HTTP straight to an operator is obsolete. |
| The tests of liars, lossy paths and floods | Stricter: they check that their faults struck. |

## Tests that raced with a busy machine

These changes were read by someone who wrote none of them. **Three are as strict. Two were a little weaker,** and have [since been mended](#what-was-left-weaker-or-never-read). None drops an assertion on an outcome.

| test | was the old one wrong? | the new one |
|---|---|---|
| `meters_get_receipts_through_gateways…`, `a_submitted_reading_counts_once…` | Yes: meters that must be on time stood behind others that wait out 8 or 10 s. | As strict. The meters, routes, timeouts, exit codes and totals are the same, and each thread is joined. A daemon that never says its line now fails the test, where it hung. |
| `a_node_whose_sync_has_failed_exits…` | Yes: its limit could fail a plain write, and then no sync was tried. | As strict. It only waits before the fault, and still demands the failed sync, the exit and every reading. A failed write is the case of `a_limit_on_file_size…`. |
| `a_change_that_an_outage_overtakes…` | Yes: its outage could begin after the vote. | As strict, with the same times and assertion. It starts again only if the nodes had not stopped by the cutoff, which it decides before any outcome. Five such misses fail it. |
| `totals_and_an_exported_bundle_outlast…` | Yes: a download can be cut off as its file is pruned. | A little weaker. It still demands both 410s, the files gone and the 200. But until the 410s it excuses any failed request, even a refused connection. Since the review it excuses only one for each file. |
| `approve_until_adopted`, under most tests of `epochs/` | In part: a change that is handed in behind another may rightly lose its place. But it had also shown [a real bug](bugs/bug-change-races-adoption.md). | A little weaker. It waits until a quorum serve the change, so no test now hands rows to operators that are behind, and the command's second try for that case has no test. A change that never spreads costs 30 s, and does not fail it. |

Two of these tests failed again afterwards.

- `a_node_whose_sync_has_failed_exits…` failed 3 runs of 10 under load, mostly through a fault of the node's. It showed only the last round's failure, so another round's could hide a failed sync for good. It now shows a failed sync first.
  More rarely the test's limit fell between a write of the log and its note in the participation record. The test now waits for that note too, and has the same assertions. Someone else has read that change, and found it as strict.
- The example once had one interval refused, during its rolling restart, at about the time when the simulator's tests began on every core. Those tests now run at the lowest priority, but [a stalled disk](rare-failures.md#the-examples-refused-interval) is the likelier cause.

## The operators' word on the time

These were read by someone who wrote none of them. **One was weaker, and is mended.**

| test | verdict |
|---|---|
| `no_power_cut_at_any_write_brings_a_second_reading` | Weaker. It came to post each reading by hand, so no cut fell in the writes with which a real meter now spends an interval. `nor_does_one_where_the_operators_date_the_reading` plays the same cuts there. |
| `a_clock_that_was_years_ahead…`, `a_clock_that_was_ahead_for_some_intervals…`, `the_outbox_of_an_earlier_version…`, `export_totals_for_each_interval` | As strict. They vouch for their readings, which spends the intervals as before. |
| `a_reading_waits_for_the_next_sample…`, with 1,000 Wh for 5,000 | As strict. The larger leap now gives no reading to hold back, and has its own test. |
| The outbox's sizes, one byte more | The format has one more byte. They are still exact. |
| The rig of `device.rs`, `a_device_gets_past_gateways…`, the firewall of `transport.rs`, and the firmware's world and fuzzer | As strict for reports. They answer requests for the time past their faults, which `dating.rs` and `uplink.rs` play for those. |
| `epochs/device.rs`, `door.rs`, `a_meter_signs_nothing_for_next_week` | Stricter. |
| The lab's week, whose meters vouch for their readings | As strict for bills. Its clock is its own, so real meters' dating is left to the case `bills`. |
| The simulator's judge of marked uploads | The old one was wrong. Only a report that a worker read by its own cutoff is excused. |

## What was left weaker, or never read

This check was by someone who wrote none of the changes. **Six tests or rules were weaker, and are mended.** All pass as mended, so none hid a bug.

| test | what it no longer noticed | now |
|---|---|---|
| `totals_and_an_exported_bundle_outlast…` | One request for each file could fail in any way. | Only a body that is cut off after a 200 is excused, and the very next answer must be 410. |
| `approve_until_adopted` | A change that never spread, and a command that took the refusals of operators that were behind for final. | It fails unless a quorum come to serve the change. In `rows_are_handed_in_again_if_the_operators_were_behind_the_history` every operator refuses once, and the rows must be adopted. |
| `responses_that_are_never_taken…` | A connection that was closed for another reason than memory. | The mirror must also log that it closed one to make room. That line is beside the count that the old test read. |
| The simulator's rule `crash` | After one failed read, a running worker could give up for any reason. | A failed read excuses only a failed start. A running worker may end only after a failed sync, and never because its links have. |
| The simulator's rule `on-time` | It was waived for every interval of a plan that had a command to force a seal, even if all refused it. | It is waived only for an interval in which some command was not refused. |
| The round's bench | It ticked every 20 ms, where a node mostly ticks every 100. | Every round ticks as often as it asks to. Only the test of those periods keeps the short ticks, as it did. No limit has changed. |

The simulator's two rules held in 120 seeds with accidents and 150 with stalls, besides those of its tests.

| change | verdict |
|---|---|
| `c64e6068`, in which a test's committee waits for its first interval to open | As strict. The lab puts time zero off for nodes that start slowly, and a report before the opening is rightly refused. It hid [the slow start](bugs/bug-slow-start.md), which now has its own test. |
| `a06dec85`, mirrors in the firmware's test | As strict. Readers have nothing else to ask, and no assertion changed. |
| The three mends in `0470caf6` | Each only adds a case or takes away a special setting. The total in `a_reading_goes_by_udp…` grew by exactly the new meter's reading. |
| The simulated newcomer's `rejoin` | Gone, since [a handover waits for its newcomers](bugs/bug-handover-leaves-newcomer.md). |
| `patchy-wiped-needed`, the lab's `rejoin` and `stalls.rs` | They need a person or a returning node only with three faults among seven, or two among four. The lab gives no such command with fewer. Without it the node would have to vote where it may have voted before. |
| The tests of a full disk, which restart the node | As strict. Only an exit that logs a failed sync is excused, and every reading is still demanded. |
| The firmware's torn writes | As strict. The excuse needs a torn write that equals the whole one, and covers only what was saved before the next write. |
| The campaign's relayed path, at half speed and with `rush-*` and `patchy-*` sent directly | Not weaker: the path was added, and the others play the old times. A meter asks no relay in the last 10 s, so no rush can go through one. |

**Changed after failing, and [since read by someone else](#the-check-of-those-mends).** The example's test now keeps its meters' own files in memory, [for this reason](rare-failures.md#the-examples-refused-interval). The nodes' files are still on disk, and its times and demands are the same.

**Mutants that their seeds no longer catch.** Each was planted again. Those with a test here are still missed by the seed in `tests/mutants.toml`.

| mutant | caught by |
|---|---|
| `decide-on-four-seals` | `a_proposal_is_the_signed_seals_of_five_different_members` |
| `any-certificate-will-do` | `each_reason_for_dropping_a_message_is_counted_alone` |
| `fetched-report-is-not-due` | `a_report_that_was_fetched_and_then_came_on_time_is_passed_before_the_lane_ends`, which is new |
| `pruning-takes-a-live-ledger` | `pruning_leaves_the_log_of_a_round_that_waits_to_be_opened_again`, which is new |
| `a-leader-needs-no-certificate` | `a_leader_proposes_a_change_that_it_has_signed_for_only_once_it_is_certified`, which is new |
| `totals-travel-in-one-message`, `a-relay-drops-what-it-does-not-forward` | their recorded seeds |
| `a-boot-raises-no-doubt` | seed 7,000,000,008. `scripts/mutants --record` had garbled that number, since it had underscores. |

## Blank stays, odd steps and wiped records

These changes were read by someone who wrote none of them. **One was weaker, and is mended.** Two ask for less only by the recorded cost of a fix.

| test | verdict |
|---|---|
| `however_the_clock_jumps_no_energy_is_stated_twice` | Weaker: with two more weeks at its end, 10 runs of 40 that state the marked interval had become no demand. All 40 must now. |
| `two_weeks_that_share_their_energy`, `a_profile_that_is_made_to_overflow`, `intervals_without_supply…` | As strict. They have six timed days where they had one, since their attacks would otherwise meet only blanks. |
| `nothing_is_made_up_for_the_time_before_a_meter…` | As strict. The meter is fitted 20 intervals earlier, and the figures are still exact. |
| `statements_reach_the_office_by_every_way…` | As strict: six days of samples, and the same invoices. |
| The random lives | Less by [the cost of odd-steps](bugs/bug-odd-steps.md): the first reading may come later. Its rule is written apart from the code's, and no reading may be missing after the first. |
| `through_a_broker_that_restarts` | Less by the same cost: it has one more telegram. The total is still exact, so neither that one nor the retained one can stand for the start. |
| `a_submitted_reading_counts_once…` | As strict. A wipe no longer gets as far as `conflict`, so it rolls the records back. |
| `pruning_leaves_nothing…`, `errors_name_the_file` | As strict. They remove the records that `init` now writes, and so begin where they did. |
| `each_stay_that_the_office_lacks…` | Rightly changed: a meter that holds nothing of a period gets no call for it, where it got one in 16. All counts are still exact. |
| The office's stand-in for operators | Rightly changed: it serves the earliest calendar, as a mirror does. |
| The six expected failures that became plain tests | As strict, and three ask for more. |
| The vectors, the firmware's office, the fuzz seeds and the list of units | They follow the formats and the new unit. |

**The promises.** The README's line on bills is stronger. That on statements in [the promises](../docs/promises.md) is stronger for most blank stays, and **weaker for one with one to six timed days that cannot be carried**, which was stated before.
That is the price of [six days](bugs/bug-daily-figures-by-clock.md), and is [open](bugs/bug-blank-last-stay.md).

## The check of those mends

It was by someone who wrote none of them. **None is weaker in what it demands.**

| change | verdict |
|---|---|
| The example's meters keep their files in memory | The old test was wrong. It strikes no disk on purpose, yet demanded readings that no meter can send while its disk stalls for longer than the cutoff. The new one has the same times and demands, and the meters make the same calls. It no longer feels how long their syncs take, which it never asserted. [No reading that left on time is lost](rare-failures.md#the-examples-refused-interval), but the trial showed [a fault of the meter's](bugs/bug-meter-drops-datagram.md), which has its own test. |
| `approve_until_adopted` | Stricter. It waits longer, but now fails where it went on. |
| `totals_and_an_exported_bundle_outlast…`, `responses_that_are_never_taken…` | Stricter. The first excuses less, and the second keeps every assertion and adds one. |
| The round's bench | As strict. Ticks are rarer, as in a node, and no limit grew. The two tests that set them have what they had. |
| The simulator's rules `crash` and `on-time` | Stricter: each excuse is a part of the old one. Neither rule failed in [fresh seeds](rare-failures.md#fresh-seeds). |
| The meter's `Rig` and `World`, and the worker's `Scene` | They gain helpers, and the old tests get the same values. |
| The lab's ports, and the seed of `a-boot-raises-no-doubt` | The first only passes over more ports. The second had been garbled, and lay in no range. |

## Tests that changed with the office's estimates and keys

These changes were read by someone who wrote none of them. **None hides a fault. One had lost a case, which is back.**

| test | verdict |
|---|---|
| `the_export_has_the_invoices_energy_and_no_price`, `each_invoice_has_the_tariff…`, `a_key_states_only_the_time…`, `moves_and_silent_meters…`, `losses_are_what_feeders_delivered…` | As strict. They have the 50 peers that an estimate now needs, and demand the same figures of the same meters. |
| `a_meter_that_is_fitted_during_a_period…` | Rightly changed with its rule. The total is the same, and is now marked. |
| `a_silent_meters_figures_do_not_show…`, `examples/check_bills.py` | Rightly changed with their rules, and still exact. |
| `a_hacked_meter_does_not_set_its_neighbours_estimates` | Stricter in its figure, but one hacked exporter no longer reached the factor of four, which nothing then tested. `hacked_meters_together_scale_an_estimate_by_four_at_most` does now. |
| `statements_reach_the_office_by_every_way…` | Rightly changed: four statements give no estimate. It no longer shows one with real meters, which `examples/bills.sh` does. |
| `a_calendar_that_names_a_former_key…`, `an_office_takes_a_new_key_only…` | As strict. The key is given up by name. |
| `metrics_show_a_missing_calendar…` | Only a function has moved. |
| `a_newcomer_joins_four_members…` | Rightly replaced: it asked for a signature on four approvals. The new test also demands that four, or retired keys, are refused. |

Two more were changed by that reader. `meters_pass_only_days_that_the_utility_has_given_up` now gives its lost key up by name. The meter in `no_meter_is_called_past_a_period_whose_key…` now says that it holds no statement. Both demand the same calls.

The random towns of real meters played no leap in parts, no small leap at one boundary, and no reset under the same serial number. Each hid a bug. From seed 10,000 on they play all three. They still keep a device's faults two intervals apart, and have no hacked meter.

## Rival handovers, and workers' keys

These were read by someone who wrote none of them. **One had lost a case, which is back with a longer limit.**

| test | was the old one wrong? | the new one |
|---|---|---|
| `a_liars_handover_costs_only_its_turn` | Only in its time. Six liars are more than any promise allows, and following one operator within a second is [the bug](bugs/bug-rival-handover-takes-meters.md) itself. But the documents did promise that one member at its address is enough, and this was the only test of it. | It was weaker, and hid [a new bug](bugs/bug-few-witnesses-strand-meters.md). It now has no truthful operator and one, for 25 hours each, and three within the old second. |
| `a_meter_that_has_heard_one_liars_handover…`, `a_gateway_does_not_follow_a_handover…` | They were expected failures. | As strict: the same runs and assertions. |
| `no_epoch_begins_while_an_honest_members_worker_lacks_its_keys` | It was an expected failure, and could not pass beside a ceremony that waits. | Stricter, since the far worker must give a total. Its sleep cannot fail it, though a slow machine could hide the bug. |
| `rows_are_signed_again_if_a_change_is_adopted…` | Yes: it gave the key twice. | Stricter. It now gives the tokens only once too. |
| `a_handover_waits_for_every_newcomer…`, `find_the_new_committee`, the gateway's `Site`, `Deployment::ceremony` | No. | As strict. Code has moved into helpers, and options have followed the programs'. |

## Machines that are restored together, within an interval, or from a spare

These changes were read by someone who wrote none of them. No limit, seed or workload of a passing test changed.

| test | verdict |
|---|---|
| `two_operators_that_are_restored_together…` | Stricter. The liars now deny that they have booted, without which it would pass for the wrong reason. |
| `an_operator_that_has_served_from_another_machine…` | As strict, in two parts. The first attack still runs on rounds, but is told that the node is not cleared. The simulator shows that it is not, and judges every promise. |
| The expected failure of unwitnessed-words | Rightly replaced. It asked that a rebooted node take no part, which is a means. The new one plays the same loss, and demands no seal beside four, even when forced, and all 51 readings. |
| `after_a_boot_an_operator_that_may_have_forgotten_a_seal…` | New. It asks only that there is no ack, so it would also pass if the report were never answered. |
| The simulator's `restored_machine` | The same plan for each seed: its draws keep their order and ranges. |
| Tests and liars that build a status | They only have the new field. |

`pruning_leaves_the_log_of_a_round_that_waits_to_be_opened_again` was changed by that reader. Its worker was never cleared, so it signed nothing and its log was rightly removed. Peers now clear it first. Its times and demands are the same.

## A congested gateway's share of pieces

`pieces_give_way_to_uploads_that_wait_for_the_link` demanded exactly 4 answers to 64 requests, and now takes 12 to 130 of 1,024. Someone who wrote none of it read the change, and reckoned the odds.

**Rightly changed, and as strict together with the tests of `piece_share.rs`.** The old test pinned the very count that [a stranger could set](bugs/bug-share-starves-handover.md), so no right gateway could pass it. The congestion is made in the same way.
The new one fails a gateway that answers all or none, and fails by chance about once in 10^14 runs. Alone it is weaker: it would pass one request in 32, and one in 8 in three runs of five. The two unit tests, whose seed is fixed, catch both.

One thing is untested, and was not covered before either. The gateway's tests ask for a handover that does not exist, so none would notice if the server stopped telling `PieceShare` of the whole pieces that it sends.

## The register in the tests of dating

Two people found this cause apart from each other. The change that was kept has been read by someone who did not write it, and is as strict.

| test | was the old one wrong? | the new one |
|---|---|---|
| `a_handover_makes_no_reading_late` | Yes. Its second meter started in the busy time, when the register showed only multiples of 50 Wh. That is [a coarse one](bugs/bug-odd-steps.md), so the meter rightly had no reading to send. | As strict, with the same times. The register of every test in that file is 1 Wh higher, which changes no reading. It now also demands that the reading exists. |

## The changes that those readers made

These were read by someone who wrote none of them. **One was weaker, and is mended.**

| test | verdict |
|---|---|
| `a_blank_stay_gets_its_share_however_short…` | Weaker. One peer rightly gives no estimate, but with `unknown 0` it no longer showed that a home whose next statement is refused gets one. It now has 50 peers, and again demands the exact mean. |
| `a_liars_handover_costs_only_its_turn` | Stricter than before its last change: the case of one truthful operator is back, and with none the lies must fail for 25 hours. That case has a day where it once had a second, which is [the fix's cost](bugs/bug-few-witnesses-strand-meters.md). |
| `meters_pass_only_days…` | As strict. A key is now lost only when it is named, and every call and refusal is the same. |
| `no_meter_is_called_past_a_period_whose_key…` | As strict. Its meter holds no statement, so only the rule under test can refuse a call. The next test has the meter that holds one. |
| `pruning_leaves_the_log_of_a_round…` | Rightly changed, and as strict. A worker that is not cleared signs nothing, so its log may go. The failed round, the pruning and the log are all still demanded. |

That mend was made by the reader. Someone else has since read it, and the changes to the simulator, and found them as strict. The simulator's `Rejoin` now names its interval, which is 0 in every older plan. Its cache of committees now tells intervals of different lengths apart.

## A meter's time, and its wait for witnesses

| test | what changed |
|---|---|
| `a_liars_handover_costs_only_its_turn` | Its limit is one second again, in every case. It has each set of one to four liars, in place of one set of six, and all seven, with each of the five lies. |
| `a_handover_that_only_one_or_two_operators_serve_unspoilt…` | It takes over the cases of five and six liars, and now also demands that the meter waits the whole day. Their old second cannot come back: one operator beside six whose pieces are spoilt gives a meter the same bytes as [one liar with retired keys](bugs/bug-rival-handover-takes-meters.md) that spoils the others' on their way. |
| `a_meter_that_reaches_only_two_operators_is_counted` | It was an expected failure. Its two operators now pass on their peers' times, as nodes do. It ends at the cutoff, since a reading that has its receipt is pruned at the next close. |
| `a_meter_that_is_sampled_at_each_change…` | It was an expected failure that could never pass, since it looked only when a sample came. It now says that its samples are paced by use, and looks every 100 ms. |
| `a_submitted_reading_counts_once_and_every_refusal_says_why` | A folder that is rolled back in its place no longer signs twice. It is moved as well, so that the committee's `conflict` is still demanded. |
| `an_interval_costs_three_small_writes…` | The outbox is 14 bytes longer. The count of writes is the same. |

## Tests that failed now and then

[The search](rare-failures.md#a-second-search) has how each showed. No limit, interval, cutoff, workload or seed has changed. [Someone else has since read them](#the-last-changes-to-tests).

| test | was the old one wrong? | the new one |
|---|---|---|
| Both tests of `epochs/stalls.rs` | Yes. Three nodes of four had to start within one or two seconds of the ceremony's beginning. Otherwise they [rightly wait](bugs/bug-reboot-waits.md) for the fourth, which never comes. | The same, but the nodes begin with a record that says that they have never served, as the lab's do. |
| `the_fleet_goes_on_from_a_relays_own_verdict_as_fast_as_a_real_meter` | Yes. It measured speed, and of threads that yield to all others. | It keeps the time itself, for the same 20 meters, and allows 1 s where it allowed 3. It no longer covers the few lines by which a shard hands a transmission to a verifier. `relays_own_verdicts_tell_each_meter_that_it_is_late` plays the old run with real nodes, and demands all 20 answers. |
| The tests of `epochs` that audit | Yes. Reports were kept for eight intervals, which is 16 s there, and `workers_are_added_and_dropped…` waits over 10 s of those for its rounds to go. None of them is about pruning. | Their nodes keep reports for 120 intervals, as the example's do. |
| `the_kernel_counts_what_a_full_socket_dropped` | Yes. One reading of the kernel's table can skip a line while other sockets close. | It demands the same count of any of 100 samples. The lab too takes many, and makes up for a miss with the next. |
| `examples/seven-operators.sh` | Yes. It asked for the latest totals without `--wait`, and the command rightly refuses those once the next are a moment overdue. It also read a meter's receipt as soon as the totals were out, and no promise says that it comes first. | It waits for both. It still demands the exact total of every interval. |
| `test_an_interval_can_be_audited_after_a_stall` | Yes. Its ceremony, its start and 60 reports had 6 s together, of which they took 4 on busy cores. | The ceremony and the reports are made first, and the clocks are then set to the same 8 s before the close. |
| `a_worker_that_can_open_no_more_intervals_is_not_ready`, `in_a_stall_old_reports_go_first…`, `a_worker_whose_keys_may_come_from_a_backup…` | Yes. Each demanded that a worker be ready which [could ack nothing](bugs/bug-ready-too-soon.md). | Peers confirm it first, which takes half a second of simulated time. Every assertion is the same. |

## The check of the changes to a meter's time

These were read by someone who wrote none of them.

| test | verdict |
|---|---|
| `a_liars_handover_costs_only_its_turn` | Stricter than at first for up to four liars and for seven, with the same five lies and the same second. **One case is not as it was:** six liars beside one truthful operator, which had a second, and has a day in the next test. That case was wrong, since it demanded the very step by which one liar with retired keys takes a meter. No meter can pass both it and that bug's test. Six liars are outside every promise. |
| `a_handover_that_only_one_or_two_operators_serve_unspoilt…` | As strict as that case can be: it still demands the handover, and none where all lie. |
| `a_meter_that_reaches_only_two_operators_is_counted` | Rightly changed, with the same two operators and the same demand. Its stand-ins do the fix's work, so it counts only with `one_operator_gives_a_meter_all_the_signed_times_that_it_needs`, which has real nodes. |
| `a_meter_that_is_sampled_at_each_change…` | **Weaker, and mended.** With the setting it no longer showed a meter that lacks it. That case is back as [an expected failure](bugs/bug-untold-pace-shows-load.md). |
| `a_submitted_reading_counts_once_and_every_refusal_says_why` | As strict. Every refusal is still demanded. |
| `an_interval_costs_three_small_writes…` | As strict: its sizes are exact. The reader has since changed that of the second record from 37 to 50, for [a fix](bugs/bug-power-cut-keeps-false-intervals.md). |
| `a_second_submit_sends_its_report_though_nobody_tells_the_time`, and the other expected failures that now pass | As strict. Only their marks are gone, or their set-up has moved. |

## Calendars, estimates, readiness and tokens

These were read by someone who wrote none of them. **One was weaker, and is restored.**

| test | verdict |
|---|---|
| `five_operators_publish_a_calendar_that_still_holds…` | Weaker. It waited for the peers' answers before it killed two operators, which hid [that two absent ones stopped all calendars](bugs/bug-silent-peers-stop-calendars.md). The wait is gone, and the test is as it was. |
| `a_node_whose_key_folder_has_gone_back…` | Rightly changed. The old one demanded a refusal from a lone node, which cannot know of its restore. The new one demands that no second calendar is published, in three cases, after it has shown that the first has five approvals. |
| `a_corrected_calendar_is_published_though_three_have_signed…` | Rightly replaced by two. Its proposal had no consents, which is a dishonest utility's, and no rule can save that one's bills. The two give the liars all that an honest utility sends. That `propose` sends no more [was untested, and untrue](bugs/bug-proposal-with-too-few-consents.md). |
| the other tests in `calendars/tests.rs` | The same bodies, but their nodes now start with all peers' answers. That was weaker for a start beside two silent ones, which now has its own tests. |
| `time_before_a_meter_was_enrolled…` | Rightly changed. One expected call pinned the exception that was [the bug](bugs/bug-bench-time-takes-share.md). The exact 672 kWh are still demanded. |
| `time_on_a_test_bench…`, `a_silent_meters_estimates_from_two_runs…`, `a_statement_that_is_already_stored…`, and the two of tokens at former URLs | As strict: the same assertions, no longer expected to fail. The first now runs on both databases. |

The reader added one attempt to `a_calendar_that_too_few_would_sign…`, and took nothing from it.

## A slow sync at the cutoff, and forgotten passes

These were read by someone who wrote none of them. **None hides a fault. One lacked a case, which is added.**

| test | was the old one wrong? | the new one |
|---|---|---|
| The simulator's rule `cutoff` | Yes. It excused a node while its disk was slow, but not for the rest of a sync that began then, which is the same fault. | As strict otherwise. Only a wait that began under that fault excuses, and only until it ends. The rule `list` still refuses a report that arrived late everywhere, and the seed is kept as a test. Its mutant was not planted again. |
| The expected failure of [forgotten-pass](bugs/bug-forgotten-pass.md) | Yes. It asked that the second report not be passed, which is a means, and would lose a report that reached only rebooted operators. | Its successors demand the ends: no early ack of the second report, and no rejection of one that is listed. But only a unit test had the first report win. `a_first_report_that_a_restored_operator_has_forgotten…` now demands that of whole rounds, with the exact total. |
| The expected failure of [slow-lone-holder](bugs/bug-slow-lone-holder.md) | No. | As strict: the same run and the same count. |

## Two races that the whole suite showed

| test | was the old one wrong? | the new one |
|---|---|---|
| the three of `epochs/liars.rs` | In part. The speed of the machine decided whether their nodes first started before interval 0 opened. Since [blank-spare](bugs/bug-blank-spare.md), a late start needs five peers' notes, and these liars give none. So on a busy machine all three waited for a person, which is [a known issue](bugs/bug-move-waits.md). | Their nodes start with a record, as on time. The liars, kills, times and assertions are the same. They no longer play a late first start by chance. |
| `what_the_kernel_drops_while_a_node_is_stalled…` | Yes. It waited for the status to show the first count that it had seen, and the kernel then dropped one more datagram. | It reads the count anew each time. The status must still show exactly what the metric does. |

Someone who wrote neither change has read both. `watching.rs` is as strict. `liars.rs` is acceptable, but it avoids a real stall.
So that stall now has an expected failure of its own, `beside_two_absent_operators_a_late_first_start_needs_nobody`.

## The last changes to tests

These were read by someone who wrote none of them. **Two tests of dips had become weaker, one test could skip its point, and one could hang. All are mended.** The mends are the reader's, and [someone else has read them](#the-mends-themselves).

| test | was the old one wrong? | the new one |
|---|---|---|
| Both of `epochs/stalls.rs` | Yes. They raced their own ceremony. | As strict, with the same times. A late first start has its own tests. |
| `…two_of_seven_down_at_every_step`, `a_removed_operator…` | Yes. A slow start made them play [an open bug](bugs/bug-move-waits.md) by chance, which has its expected failure. | As strict: they now always play what they played on a fast machine. |
| `a_first_start_and_a_restart_beside_an_absent_operator…` | Yes, it had the same race. With its nodes 6 s late it failed, after three minutes. | **Mended** in the same way, and it then passes in 12 s. A blank record's first start is left to `two_silent_operators_hold_up_no_calendar…`. |
| `the_fleet_goes_on_from_a_relays_own_verdict…` | Yes. It measured speed. | Stricter in its limit and in counting all 20 answers. No test now times a shard's handing of a transmission to a verifier. That is the lab's code, and only speed. |
| The tests of `epochs`, which keep reports for 120 intervals | Yes. | A setting has changed for all of them, but no demand: none is about pruning. `test_an_interval_can_be_audited_after_a_stall` keeps the default. |
| `the_kernel_counts_what_a_full_socket_dropped` | Yes. | As strict. The count never falls, so a wrong one fails all 100 samples. |
| `examples/seven-operators.sh` | Yes. | As strict in its totals and its audit. It no longer fails at once if the last totals are overdue, which it never meant to test. |
| `test_an_interval_can_be_audited_after_a_stall` | Yes. | As strict, with the same stall. Its reports may now leave later than 2 s before the close, and the nodes must still be killed before the cutoff. Its start still has only those 11 s. |
| Three tests of readiness in `worker/tests/disk.rs` | Yes. They demanded the bug. | As strict, with the same assertions. |
| `an_interval_costs_three_small_writes…` | No, the records grew. | As strict: 31 writes and 32 readings as before, and exact sizes. The outbox went from 158 to 236 bytes, by the same 78 when full, and the second record from 37 to 50. |
| `meters_whose_removal_is_not_yet_in_force…` | Yes. It pinned [the bug](bugs/bug-scattered-depot-meters.md), which hid two removals that wait. | As strict: both maps are exact, and the 49 are still demanded. |
| `a_node_that_was_down_while_a_removal_took_effect…` | It is new. | It proves nothing if the nodes are not killed within the notice. `disowned_meters_are_counted_under_the_roster_of_the_first_interval…` is **added**, and holds the rule on any machine. |
| `the_return_from_each_of_many_dips…`, `…though_a_gap_has_passed_for_it` | No, but their returns took no time, and so became leaps. | **Weaker, and mended.** They passed with no watch on falls at all. Each case is now also played with an interval between the samples, and then fails with that bug planted. |
| `in_lives_of_tangled_faults…` | No. It has not changed. | It too now passes with no watch on falls, as leaps are marked. Fifteen other tests fail then, so it was left. |
| The node's `Drop` in `operating/site.rs` | No. | It changes only what a failed test prints. |

**The two removals that wait** are no bug. Of 49 among 150, seven need nobody, so a person is shown 42. Approving those lowers the allowance to five, and two wait. If the 47 are adopted first, a second approval ends it.
If not, the second was shown a district of 148 and the first one of 108, and the run leaves 101. So both are shown again, as [the guide](../docs/runbooks.md#rows-wait) says, and a third approval passes all 49. None is displaced. `removals_that_are_approved_in_parts_all_pass_in_the_end` has both orders.

## The mends themselves

These were read by someone who wrote none of them. **None is weaker in what it demands. One avoids a real stall, which has its expected failure.**

| test | was the old one wrong? | the new one |
|---|---|---|
| `a_first_start_and_a_restart_beside_an_absent_operator…` | Yes. It raced its ceremony into [an open bug](bugs/bug-move-waits.md). | Acceptable, with the same kills, times and assertions. But its nodes now start with a record, so no test with real processes has a blank one sign calendars beside an absent operator. Only unit tests do. |
| `the_return_from_each_of_many_dips…`, `…though_a_gap_has_passed_for_it` | They had become too weak. | Stricter. With a pause of 0 each is the old test, sample for sample, and a pause of 1 is added. |
| `Town::run` in `calendars/tests.rs` | No. A process now needs its peers' word too. | As strict in refusals, since a node that has that word approves more readily. That a worker gets it beside two silent peers is left to `a_process_goes_by_its_copy…`, which has one that is silent and one that answers strangely. |
| `Scene::hand_over` | No. | Only its visibility has changed. |

## Disowned meters that are silent

These were read by someone who wrote none of them. **None hides a fault.**

| test | verdict |
|---|---|
| `disowned_meters_that_are_silent_cost_a_district_no_total` | As strict: the same figures and assertions, no longer expected to fail. |
| `two_liars_can_neither_raise_a_discount_nor_lower_it` | Its liars claim 1,000 meters and not 2⁶⁴, since a register is now a set. That is still all of the district. The highest count is told by `two_liars_cannot_have_a_district_refused…`. |
| the others of `round/disowned.rs` | As strict. Their registers name listed meters where they gave counts, and the forking liar now gives each peer another bitmap too. |
| `register/tests/api/disowned.rs` | As strict, and in one place stricter: it demands which meters are disowned, and not only how many. |
| `net/largest.rs` | Stricter. A run ends with the largest declaration, which is larger than the batch of passes that it replaces, and a tally has its new field. |
| `epochs/disowned.rs`, and the unit tests of `totals` | The same cases and assertions. Only the arguments' form has changed. |

## Meters' numbers in a node's log

`a_node_that_was_down_while_a_removal_took_effect_keeps_its_counts_for_the_intervals_before` has two more assertions, on the log and on `disowned-meters.txt`. Nothing else in it has changed.

Someone who did not write that change has read and run it. **It is stricter, and hides no fault.** Its limits, timing and workload are the same. The list is written before the warning that the test waits for, and is replaced whole, so the new assertions cannot race.

That review changed three tests that were new with it, and took no assertion away. A third reader agrees.

- `a_log_stays_until_its_round_has_opened_though_the_seat_comes_late` has its first half in a function, which two more tests share.
- `a_note_of_kept_keys_is_true_only_beside_the_very_secrets_that_it_was_made_for` gives its folder a key file, which `has_kept` now reads.
- `a_node_signs_no_calendar_that_its_own_file_does_not_make_though_five_have_consented` also demands that just three honest nodes consent. A wrong consent would otherwise have passed for its known issue.

## Calendars after two restores

| test | what changed |
|---|---|
| `two_nodes_whose_key_folders_have_gone_back…` | It is no longer expected to fail. All seven now hear each other before the first calendar, which the new rule needs. Nodes 3 and 4 no longer boot, so only the restored nodes can refuse. It is also played with node 2's answer. |
| `a_node_that_starts_beside_two_absent_operators_waits_for_them…` | **Weaker, by [the fix's cost](bugs/bug-two-signers-restored.md).** Both absent operators must answer, where one was enough. It was renamed to say so. |

These were checked by someone who wrote neither. The first is as strict: nodes 3 and 4 are now freer to sign, and the second calendar counts if any node has it.
The second no longer demanded that one answer is enough, and no other test did. `a_node_that_reboots_beside_two_absent_operators_signs_once_one_of_them_answers` now demands it in the same steps,
as an expected failure of [reboot-holds-calendars](bugs/bug-reboot-holds-calendars.md). Its other demands are unchanged.

## An office that cannot hear of amendments

`Town::await_office` also waits until the office knows how far its roster holds, since it takes no statement before. No test's demands have changed.
That was checked by someone else. It only waits for more, and fails if that never comes.

`an_office_that_slept_through_a_handover…` now also demands that both offices learn how far the roster holds.

## The lab's snapshots

`nodes_come_back_from_a_good_an_empty_and_an_old_disk` [failed on busy cores](rare-failures.md#a-third-search). The test, its times and the checker's 2 s are unchanged. Only the lab has changed. Someone else has read that, and found it as strict: a copy is kept only if no file changed while it was made, and an abandoned try writes only to files that have been unlinked.

| what | was the old one wrong? | the new one |
|---|---|---|
| A rollback's snapshot | Yes. It waited up to 5 s for every thread to stop, even for idle ones of the lowest priority, and the rollback waited for it. | It waits for the first thread to stop. From then on each other can only finish its system call, as under a kill. The folder is listed before and after the copy, which is made again if anything has changed. `a_copy_is_made_again_if_a_last_write_or_rename_falls_into_it` is added. |
| The wait for a killed node | Yes. Its restart, and so the next kill, waited until those threads had had a turn to end. | After the kill, the lab gives them the usual priority, if it has the right to. They run none of the node's code any more. |

## The check of the promises, since e8343995

Someone who wrote none of these changes has read them. **Every rule and case is at least as strict as before, and no promise has left the list or changed its words.**

| change | as strict? |
|---|---|
| B7 accepts `disowned` only under 90%, and checks the reason of each other district's refusal. | Yes. Each is one more demand beside the old one. Its title now says what the rule already allowed. |
| B14 judges the reason of every living meter, and a `submit` that gives up early is owed its answer. | Yes. More meters are judged, and the time until which one listens can only grow. |
| E3 shares its test for 90% with B7 and E4. | Yes. The expression is the same. |
| E4, `real-small-depot` and six tamperings are new. | They only add. No older case has other limits, timing, workload or seed. |
| LIST.md names the brief as the source of B9 and B11, and adds E4. | Yes. No promise's words have changed. |
| B7's line says that "every other is published" is not kept where listed meters are disowned. | The promise stands, and the rule accepts no refusal that it did not before. But such a refusal is against B7's words, and the table still says "kept". B6 needs it. |

## Short batches near the cutoff

`a_peer_whose_replies_are_slow_is_given_as_long_again_before_it_is_asked_for_its_lane` needs a batch that waits for its ids. [Its short ones now come whole](bugs/bug-late-ids-miss-the-seal.md), so it had stopped reaching its case.
It has 400 meters for 100. Its times and demands are the same.

Someone who did not write the change has checked it. **It is as strict.** With 400 meters it counts 5 and 1 pulls, as it did with 100 before the fix. With the wait for a slow peer removed, halved or doubled,
it counts 5, 3 and 0 for the slow peer and fails, just as the old test did on the old code.

The tests of `short.rs` still use compact batches: the fix changes the form of no batch in them, and three fail if every batch goes whole. The other six word their own.
In three tests of `cost.rs`, some later batches now go whole. Those pass unchanged.

## Naming disowned meters later

These go with [unnamed-disowned-refuse-district](bugs/bug-unnamed-disowned-refuse-district.md).

| test | change |
|---|---|
| `silent_meters_cost_no_total_where_lanes_cannot_name_them`, an expected failure | It made by hand the lanes of a slice that was too large, and no honest lane is like that now. `a_lead_names_the_meters_of_a_slice_that_is_too_large_for_one_bitmap` has that case. The expected failure is now of workers that never hear from their leads. |
| `too_many_meters_for_one_message_are_not_named_in_part` | It demanded that a long list is not sent. Now one piece of two is lost, a piece of another list comes, and the district must still be refused. |
| `only_its_own_lead_tells_a_worker_which_meters_are_disowned` | Its message has the new form. |

Someone who did not write the change has checked it. **They are as strict.**

- The first test demanded a total where lanes are as in a large slice. The unit test only shows what such a lane has. `every_meter_of_a_missing_piece_may_be_disowned` demands the total from a lane of that shape, with fewer homes, and fails if a lead's pieces are ignored. The new expected failure fails only at its last line.
- The second still demands that no message is too long. It fails if a worker names part of a list, or joins pieces of two lists.
- The third sends a piece that is otherwise sound, and fails if the check of the sender is taken out.

## Meters in the office's log

Two tests demanded a meter's number in the log, which [the policy forbids](bugs/bug-logs-name-meters.md). `a_real_meter_beyond_its_class_is_named_and_excuses_nobody_else` and the test of bad statements in `office/intake.rs` now demand the warning in the log, and the same meter in the database.
`the_offices_log_says_nothing_about_one_meter` is no longer expected to fail, and also demands the warning.

Someone who did not write the change has checked it. **They are as strict.** Each demands the same meter as before, now in the database, and the last forbids every meter where it forbade one. All three fail on the earlier program.
The first demands exactly the two meters that exceed their class, where it demanded one.

## The test of the lab's snapshots

| test | was the old one wrong? | the new one |
|---|---|---|
| `a_copy_is_made_again_if_a_last_write_or_rename_falls_into_it` | Yes. It tested only the loop, and still passed when `Snapshot::take` did not use that. | It takes a real snapshot, which a pipe holds up until a file has been written and another renamed. It failed 300 runs of 300 without the fix, and passed 300 with it. The old test stays unchanged, as `a_read_is_repeated_after_a_rename_alone_and_after_a_write_alone`. |

Someone who did not write the change has checked it. **It is stricter.** No line of the old test has gone. If `take` does not use the loop, only the new test fails, and did so in 300 runs of 300.
If the loop never repeats, both fail. If it overlooks a write, only the old one does, so both are needed.

**It does not depend on timing.** The copy cannot pass the pipe before both changes are made. If it has reached the pipe, the test's open releases it and its seek fails. If not, it finds the renamed file. Either way the folder has changed, and it starts again.
It passed 3,000 runs of 3,000, sixteen at a time, on tmpfs with one core and on a disk with four. It could hang only if an unchanged folder were listed in two orders, or if the copy no longer began with a seek.

## Whom a meter asks

These were expected failures, and now pass. Their times, seeds and demands are the same.

| test | what else has changed |
|---|---|
| `two_near_liars_do_not_hide_a_handover_on_the_slowest_link` | It also plays a lying gateway. Its helper takes the timetable as an argument. |
| `two_slow_liars_do_not_make_a_meter_late_that_has_little_time_to_spare` | Its body is now a function, which the new expected failure `nor_one_whose_link_is_slower_still` shares. |
| `two_lying_relays_and_one_overtaking_copy_do_not_make_a_receipt_late` | It no longer tells the late receipt from other violations. Any fails it. |

Someone who wrote none of this compared each with its old text, and found all three as strict. Their times, seeds, starts and limits are unchanged, and each demand that was expected to fail must now hold.
The first only gains a case. Its helper is given `World::new`, as before. The second still plays 350 ms beside liars at 350 and 1,900 ms, from the same seven starts. The third is stricter, as no violation is excused.

In the simulator, none of seeds 0 to 199 still had an honest compact batch announced after the close. `seeds_keep_every_promise_with_compact_batches_across_the_cutoff` plays them again, and ten with handovers or accidents, with no batch counted as short.
About a quarter then have such a batch, and an eighth have one after the cutoff. Three added trials of load cut the limit to their scale. No existing test has changed for this.

`so_do_hundreds_that_reached_it_at_once` and `so_do_many_that_reached_an_operator_a_second_away` were expected failures. They [now pass](bugs/bug-held-up-lane-sealed-out.md), with the same cases and demands.

Someone who did not write these changes has checked them. **They are as strict.** The two tests have the same reports, distances, times and counts, and both fail with the fix switched off.
The first needs the wait for a lane. The second passes without that wait if late ids are taken and a silent peer is waited for, but its neighbour at two seconds fails without the wait, and without the late ids.
The limit on whole batches keeps its value of 128 in every older seed and trial.

## Replaced reports, leaps at a restart, and lost falls

Three expected failures now pass, and have lost only their marks: those of [replaced-report-not-repeated](bugs/bug-replaced-report-not-repeated.md), [restart-hides-small-leap](bugs/bug-restart-hides-small-leap.md)
and [lost-records-forget-dip](bugs/bug-lost-records-forget-dip.md). The last has a new one for what is left.
In the meter's tests and the firmware's, a new committee now keeps the timetable of the one before. No older test hands over on any but the usual timetable, so none is changed by that.

Someone who did not write the change has checked it. **They are as strict.** The three have the same cases and demands as before. The new timetable of a committee is the old one wherever an older test hands over.

## Starts that showed the load

`restarts_alone_mark_nothing` demanded no mark after restarts that had only the records, while another test demands one if a register leaps at such a restart. Only a mark that [shows the load](bugs/bug-marks-show-load.md) can meet both.
Its restarts now hand the last sample on, as those on Linux do. Its times and demands are the same. A restart without that sample now marks its stay, and a new test demands that it marks no later one.
`a_leap_that_a_home_could_have_caused_is_not_stated_as_exact_though_it_comes_as_the_program_starts` keeps its cases, and plays both kinds of restart.

Someone who did not write the change has checked it. The test of leaps is stricter. **`restarts_alone_mark_nothing` is weaker:** it no longer demands that a restart with only the records marks nothing, and a home with such a restart each night now has every week marked.
The new test does not make up for that, since it asks only about later weeks. For restarts that have the last sample it is as strict.
The old demand cannot be kept. A leap of 9 kWh at such a restart must be marked, and a home's own use gives the same samples, so only a mark that shows the load would meet both. It is a cost of the fix, and is recorded there.

## Invoices that a home cannot judge

`statements_reach_the_office_by_every_way_and_a_home_checks_its_invoice` has [two more checks of an invoice](bugs/bug-cut-down-invoice-called-wrong.md). It keeps every demand that it had.

Someone who did not write the change has read it and run it. **It is stricter.** Six lines are added, and none is changed. They write only the file of the invoice, which nothing later reads.

## The means in two rows

The office now stores a period's means twice. `a_damaged_index_hides_no_means` therefore first deletes the second row, or it would pass without [its fix](bugs/bug-index-hides-means.md). It was seen to fail without that fix again.

Someone who did not write the change has checked it. **It is as strict.** It has the same damage and the same demand. With the fix switched off it fails, and without the new line it then passes. Without that line it also passes with the fix.

## Restores that are real

These changed with [the office's journal](office-journal.md). [An attack](attacking-the-office-journal.md#the-changed-tests) has checked them.

| test | was | is |
|---|---|---|
| `a_statement_comes_back_however_old_the_backup_is` | An expected failure that never sent the oldest statement, and asked for a call for it. | It sends all seven, restores a backup and then none, and demands all seven with no meter running. |
| `estimates_from_before_and_after_a_restore_do_not_show_the_statement_that_came_between` | An expected failure that deleted the means' rows. | The same demand after a real restore, and after one from nothing, on both databases. |
| `a_backup_of_a_running_office_restores_its_bills_on_sqlite` and its twin | It demanded that a later statement was gone after the restore, and was called for again. | It demands that the statement is there. It then loses the journal too, and makes the old demands. |
| `statements_reach_the_office_by_every_way_and_a_home_checks_its_invoice` | Its second office had a new database. | That office has a new journal too, so the meters must still send again. |
| the case `bills` | One restore, after which meters send again. | The same with the journal lost, and a second restore with no meter running. |
| `a_households_last_stay_is_blank_if_little_of_it_was_timed` | An expected failure that wanted the meter to state the energy. | It pins that the meter does not. The office's test demands the same 3,360 kWh on the invoice. |

## A return from a spare that the anchor vouched for

This changed with [the permit](anchor.md#the-permit). The next section has its check.

| test | was | is |
|---|---|---|
| `a_return_from_a_spare_that_the_anchor_vouched_for_is_safe_whatever_becomes_of_the_anchor` | It pinned two totals after a wipe, in one plan that excused the node. | It demands every rule in 20 plans, that one among them, and excuses nobody. |

## The changes from 1bd5d95f to c21aef6a

Someone who wrote none of these has compared each with its old text, by reading alone. **Two are weaker, and so is the simulator's judge in two places.**

| weaker | what it no longer demands |
|---|---|
| `scripts/load full-links`, since the relay became the lab's default | **Its `batched` runs go through relays.** It gives no option for that path, and was not given `--batched`. So no upload meets a full link, and those runs give relays a cutoff and a window that were meant for uploads. It must pass `--batched`, and now does. It was not played again. |
| `a_meter_with_no_sign_of_life…`, and the made-up homes of Home Assistant | The test demanded that a busy meter with no clock is refused. It now demands that it is read until it first stands still, which is [a limit](bugs/bug-untold-pace-shows-load.md). That is by design, and the lasting refusal is one more demand. But the homes gained their clocks while such a meter was refused, and kept them when it was let back. So **none of them shows that a low and wavering load is read steadily with no clock,** as one did for an hour at 1bd5d95f. |
| The judge's time for a handover | It is due a notice after its announcement, and a notice after the last fault. That is the design's cost. The announcement has the handover's old deadline, and the handover can no longer plead a newcomer's faults. |
| The judge's count of those that keep reports | Since d599de85 a cloned operator counts among the `f + 1` honest ones that must serve each listed report. That loosens only plans with clones. |

| as strict | why |
|---|---|
| `a_client_that_stalls_all_its_memory_and_connections…` | The old wait was a race. The new one demands more: six refusals, and all 64 places held. The same answers must follow. Neither shows that a client is served at a flood's own address while that is still unread. |
| The tests that gained `--batched` | Every test of faults or liars in the lab, `scripts/load soak`, `scripts/campaign` and the check of the promises keep their paths. The tests in `errors.rs` that kill a run or a node now use relays, and demand nothing of readings. `scripts/load siege` now uses relays unless given `-- --batched`. |
| `a_handover_moves_the_cutoff…` | Obsolete: a cutoff of 15 s needs a notice of 8 intervals of 2 s. Its times and demands are the same, and other tests keep their 6. |
| `a_return_from_a_spare…` | Stricter. The plan that had to give two totals must now keep every rule, with 19 others, and nobody is excused. |
| `neither_clock_hides…` | Its function is gone. The inputs are the same, and the greater of each new pair is the old answer. The pair is now weighed by its callers, which this test does not reach. |
| `from_a_file` | It demands exit code 3 and "gave no reading", where it demanded 0 and no "saved". The other demands are the same. |
| The simulator's handover seeds | They strike at the announcement too, the newcomer starts as late as before, and the new committee has a whole town to open. A seed now draws another plan, so its number does not replay its old case. |
| `scripts/run-suites` | Every listed Rust test, every file of Python tests, each reproduction and the documentation's examples are jobs. Ignored tests run, or fail the run, for the same reasons. |

**The 27 expected failures that became limits** are as strict. Each keeps its case, and demands the outcome that it used to excuse. None contradicts [the limits](../docs/limits.md). Some pin less than that page says:

| limit | what its test does not hold |
|---|---|
| copies-pass-for-a-stall | That the receipt comes within a minute. It demands only that three copies make it late, and two do not. |
| shallow-reset | How much energy is lost. Any loss passes, if it is marked. |
| slightly-early-reading | The 90 s. It plays 50. |
| rival-handover-on-the-only-route | The 5 to 12 s. On the only route it demands no receipt, for whatever reason. |
| false-register-refuses-district | That a district which lists 90% can be refused. It plays 89 of 110. |
| flood-delays-node-without-pads | The 15 to 30 s, which are an estimate. It plays a small flood. |
| farther-haul | The 33 s. It allows 40. |

## The example's first week

`examples/seven-operators.sh` billed its first week from the meters' very first interval, and demanded an exact invoice. Since [clock-wrong-from-boot](bugs/bug-clock-wrong-from-boot.md) was fixed, a new meter's
first intervals are marked by design, so that week was an estimate. Billing now begins a week later. The example still demands two exact weeks, and those span its handovers, though no longer its rolling restart.

We first tried 16 intervals, and one meter of 51 still had four marked. By reading, a clock is confirmed only by a time that overtakes the last one, which a meter ages by 31/32 of its uptime. A gateway's times are up to a second old, so that can take half a minute.

Someone who wrote none of it has compared 2f96365f with 6852836d, by reading. **It is weaker in two ways.** The invoices must be as exact as before, for the same 51 meters and as many weeks, and every total from the first interval on is still checked.

| what it no longer demands | is it made up for? |
|---|---|
| An exact invoice for a new meter's first 56 intervals. It demands nothing of them, not even a marked one with the right energy. | In part. The mark is by design, and the price of a real fix. `a_clock_is_in_doubt_from_a_boot_until_the_operators_confirm_it` allows three marked intervals after a later boot, but of the core alone. Real meters were still marked after 16 here, and any number up to 56 now passes. |
| That a billed week spans the roll-out and the rolling restart. | No. Which handovers the two weeks span depends on the machine's speed, as it did before, and nothing asserts it. |

To be as strict as the design allows, it should bill the first week too, and demand the right energy and a bound on the marked intervals.

## Three tests that need the totals out of reach

[The anchor's shelf](bugs/bug-restored-signers-forget-totals.md) gave their nodes the first totals back, so they never came to what they assert. Each now empties the shelf while its node is down, and no assertion has changed. Nobody else has checked that yet.
They are `a_wiped_node_does_not_help_a_liar_to_open_an_interval_twice`, `a_node_on_an_old_disk_sits_out_until_its_operator_accepts_the_risk` and `the_mirror_of_a_node_on_an_empty_disk_denies_nothing_until_the_node_has_caught_up`.

## Two that had become weaker, mended

- `examples/seven-operators.sh` bills from the meters' first interval again. That week spans the roll-out. Its invoices may be marked `spread`, but must have the right energy. The rolling restart waits for the weeks that must be exact, and the example fails if it outlasts them.
- `a_low_and_wavering_load_is_sampled_every_second_with_no_clock` plays Home Assistant's hour at 2 W again, with only the sensors that a meter without a clock falls back on.

## The short receipt, and short intervals

Someone who wrote none of them has compared these with c17f7cf5. Only the first was run for this.

**`busy_relays_make_a_meter_ask_little_more_often` is stricter, though one bound rose from 11 to 12.** The old bound held for one report's jitter, and never for the meter.
The new test, put on c17f7cf5's own code, found 12 datagrams for 177 of 1,000 reports. Its means there were 7.19, 10.37 and 17.07, against bounds of 7.5, 10.5 and 17.5. Its three maxima were exactly the bounds.

| test | verdict |
|---|---|
| `a_prompt_receipt_takes_one_datagram_each_way_and_a_slow_one_a_poll_more` | As exact, but it pins a real cost: a rejection in a full group takes a poll more. |
| `every_response_fits_every_request_that_can_draw_it` | **Weaker by design:** a rejection need not fit the parcel, which is now too short for it. It must fit both kinds of poll, and the test above shows that it arrives. |
| Liars in `relayed.rs` and `via_gateway.rs` | Stricter. Their answers have any length, and there are two more lies. |
| Pinned bytes of the exchange and the uploader, and its placements | As strict, at smaller figures. Each receipt is still verified. |
| `a_reading_goes_by_udp_and_through_a_gateway_where_that_is_blocked` | As strict. Half a signature tells it apart as well, and it now demands five. |
| The notice in `test_coap.py` | Stricter: a notice or a hint, where anything but a receipt passed. |
| `a_calendar_that_no_meter_can_hold_is_neither_passed_nor_approved` | As strict. It still pins both sides of the edge. |
| `the_sample_settings_are_valid_and_show_the_true_defaults` | As strict, for quarter hours. |
| `GridsumDiskLow` in `alerts.test.yml` | The same expectations. The product of meters and bytes has moved into the node, so this test no longer covers it. |
| A calendar's length in `tests/promises/wire.py` | The same number for quarter hours. |

The new vectors and the mutants that were pointed at moved code were not checked.

## The shelf, skipping and many districts

Someone who wrote none of it has read the changed tests of 99995239, 54eff366, 997e4288, 442956ef, 71a56c00 and 80f72d7d.

| test | verdict |
|---|---|
| The three that empty the anchor's shelf first | As strict. They need the totals out of reach, the cells stay, and no assertion changed. |
| The two expected failures that became plain tests | Stricter. The anchor's plays four plans, and allows no broken rule. |
| The opening's tests, and the simulator's judges | Stricter: a signature must be recorded first. Lists are held against their roots as before. |
| The checker, and the judge of the promises | Stricter. Counting by machine owes totals in more runs, and changes nothing with one worker. |
| The newer program's file, the rotten mirror, the workers' parts, the overfilled roster, and Python's tamperings | As strict, for the new formats and limits. |
| `counts_are_well_formed_only_in_order_and_at_the_start_of_a_lane` | **Weaker, and mended.** It accepted district 8,191, which was no longer the last. |
| The mutant `countersigning-one-signature` | **Dropped, and put back.** No seed caught it, so it names the test that does. `scripts/mutants` itself has not been run with it. |
| `a_file_that_is_torn_or_rotten_anywhere_is_not_sound` | **Weaker for totals.** It now harms a file of evidence, in eight ways. Totals have a test of their own, with two, both at the file's end. The mirror's test rots their start. |
| The tests of partial totals, the simulator's largest roster, and Python's limit on districts | **They play 8,192 districts as before,** which is no longer the limit. The simulator's is by its author's account. |

## Four tests after the first whole run in format 4

Someone who wrote none of it has read the changes of 3a1e9e3c, ff82b87f and d443813e, and has not run them.

| test | verdict |
|---|---|
| `a_damaged_total_is_not_called_signed` | As strict. The range that the error names is narrower, and still has the damaged interval. |
| The auditor that was away | As strict. Its played operators now serve lists, and no assertion changed. |
| `a_removed_operator_and_its_epochs_reports_are_refused` | As strict. With an empty shelf, any totals must have come from the committee, and no assertion changed. It does not play a removed operator that keeps its shelf. |
| The stall in which an operator loses a report with its disk | Stricter. The faults and limits are the same, and one `rejoin` must now end all sitting out, as `rejoin` in the worker does. Nobody has seen it pass with two intervals sat out. |

## The fixes since 3acd3b40

Checkers who wrote none of these fixes read their changes to existing tests. They found no limit, timing, workload or seed loosened, but for the first row. The others cover less than they did.

| test | verdict |
|---|---|
| A told meter's datagrams in an outage (57bceec6) | **Weaker.** The bound rose from 10 to 30, and the test of nine requests is gone. That bound was a target, and [cost readings](bugs/bug-few-copies-on-bad-path.md). |
| The tests of cover in a mass disowning (16d65e0d) | They no longer demand that a nearly whole district is spared, which was [the bug](bugs/bug-district-taken-away.md). |
| A subscriber of events that resumes | Its client now reads the bare `id`. One that leaves just before it [has since got its fix and its test](bugs/bug-events-skip-before-bare-id.md). |
| `lab_keys.rs` of the meter | It gives `--interval`, and so no longer covers a plain `submit`. |
| `two_blank_machines_…` in the simulator, which is new | It passes over one complaint that its three faults excuse. The judge keeps only its first, so such a plan is checked only for two totals. It should waive that one rule. It now asks for two honest holders of the reports in place of three, and passes over nothing. |
| `an_anchor_stands_in_for_peers_of_a_node_that_moved_long_ago` | It plays an easier case, and sets `sole_since` by hand. Nothing tested how that is worked out. Now `after_a_reboot_the_anchor_is_the_sole_one_again_once_two_peers_knew_of_no_stranger` and the tests beside it do, and the claim that is held back too. |
| The empty home | It was an expected failure, and now accepts a wait of four weeks. |

## The fixes since fa67e018

Someone who wrote none of them read the changes up to dd1674eb. All others are as strict.

| test or promise | verdict |
|---|---|
| The two bursts of `shared_links.rs` | **Weaker, and mended.** Their cutoffs had grown with the planner's. The old cases are [expected failures again](bugs/bug-full-mesh-needs-late-cutoff.md). |
| The promise of an answer within 60 s | **Softened, and restored.** It had excused presumed links, which is [an open bug](bugs/bug-presumed-link-delays-receipts.md). |
| The liar of `notes.rs` | **Weaker, and mended.** It had two tags and not seven, which hid [a bug](bugs/bug-stall-gives-liar-tags.md). |
| `never_started` in the promise check, and `two_blank_machines_…` | **They cover less.** Every first start now has `anchor.first`, so a folder without it is no longer checked for a second total. Both ways are played again: the simulator has each plan with and without it, and the check has the cases `*-unnoted`. |
| `wanted.rs` of the register | It no longer covers the turns of a sync that is run once. |
| `later_files.rs` | The old case was wrong. The new one no longer demands that the refusal is no denial. |
| The tests of turns, and the notice in the lab's test of billing | The old ones pinned bugs. |

## The fixes since a4557b6c

A reader who wrote none of them compared the tests and the promises up to 65232ad9, and ran nothing. No promise's words were softened. Changes that are not listed are as strict.

| test, promise or argument | verdict |
|---|---|
| The two partitions of `stalls.rs` and the two bursts of `shared_links.rs` that were expected failures | **Weaker.** They now pass on 434 or 1,156 kbit/s, and not on 150. The old cases were not wrong, and [still fail](bugs/bug-mesh-of-older-plan.md) as expected failures. |
| The mesh's target, of 2,000 meters on 150 kbit/s with a cutoff of 110 s | **Still missed through relays** in those cases, and the ceremony now refuses that plan. What is promised "by the timetable of `gridsum mesh`" covers a third as many meters. |
| `half_a_telegram_from_a_slow_socket…` | **Weaker.** The old case was wrong. But the new one wraps its own input and skips the rule of 12 s, so it passes even if sockets are opened as before. It should open a real one. |
| The wait for the roster in the lab's test of billing (7e22dc02) | **Weaker, and mended.** It passes without [the fix](bugs/bug-office-retries-roster-late.md) too, so that has a test of its own. |
| `next_id` in the tests of events | **Weaker.** Any id may now have leading zeros, and only two are pinned. It should demand none unless the event overtakes another. |
| The two tests of `clocks.rs` | **Weaker, and mended.** They waited until the nodes had noted their time, and now jump as early as before. |
| `run_two_hours_ago` | As strict for an outage. It also happened to play a restart after all clocks are corrected, which [now waits 15 minutes](bugs/bug-restarts-confirm-jump.md), and has no test. |
| `the_planned_timetable_loses_nothing_through_relays` | The same meters, link and window. That window is no longer the one planned for them. |
| The mass's threshold, the damaged digit and the `datagrams` fuzzer | As strict. Two pinned bugs, and one forbade a whole receipt. |
| The 404s of stand-ins, the three restarted clocks, `submit` at a rotation, and the repeats during a pause | As strict. The models follow what the programs do, and demand the same. |
| The tests of renaming that a5f2274e removed | Their fix was undone, and the expected failure is back. Their cases of privacy have successors. |
| [A blackout may cost a disk](bugs/bug-blackout-and-lost-disk.md), and no promised case is less safe | **Refuted, and mended.** A blank record answered too, and is no fault. It holds since 25a78696, if a data folder that alone has gone back counts as a lost disk. |
| [A retry cannot be told from the next reading](bugs/bug-submit-drops-next-reading.md) | Upheld. With equal values no rule can tell, and to tell unequal ones would show whether two readings are equal. |
| [A meter cannot follow to a lower class](bugs/bug-lower-class-silences-meter.md) | Upheld for the meter. A check at enrolment is not ruled out. The expected failure demands just what would leak. |

## The fixes since 95b42e6e

A reader who wrote none of them compared the tests and the promises.

| test | verdict |
|---|---|
| `test_a_gateway_that_is_days_slow_reaches_operators_that_have_https` | **Weaker, and mended.** The slow gateway's receipt had to come within 10 s, and was given 60 s. The fix does not need that, since it costs a second or two. It is stricter in having a fast gateway too. The 10 s are back. |
| `a_wiped_node_takes_evidence_back_from_its_peers` | **Weaker in its timing.** It demanded the evidence as soon as the node served a later total, and now waits up to 90 s more. The fault and the evidence are the same. No promise says how soon evidence is back, and the bug's entry names the wait. |
| `the_parcels_of_a_gateway_that_reaches_no_operator_outlive_its_deaths` | Stricter. The file must be gone, and not only short. |
| `nor_are_they_lost_if_another_gateway_is_given_the_same_file`, now `no_other_gateway_touches_their_file_until_it_has_died_and_then_any_empties_it` | As strict. A second mesh gateway is now refused, so it has no parcel to lose. The first one's parcel must still survive, and must now get its receipt too. The refusal is tested in the library, and not in the command. |
| `a_restart_after_a_blackout_that_cost_two_disks_needs_nobody` | As strict. Its plans are the same, and neither may break a rule. |
| `a_last_sign_that_was_held_up_moves_no_boundary_beyond_the_tolerance` | As strict. Only the mark of an expected failure has gone. |
| `displays_settle_the_energy_of_a_gap_across_a_move` | Stricter. It demands the same figures, and also from either row alone. The second statement now has a gap at its other end too. That eases nothing, since the shorter gap sets the bound. |
| The office's random households | As strict. The two old kinds draw the same numbers from the same seeds, and have the same checks. The new kind passes for seeds 4 to 6. By the journal it fails for 101 and 108, which the test that is run by hand includes. |
| The office's made-up operators | As strict. They answer as before unless a test keeps totals back. |
| `test_the_command_and_python_take_the_same_quotation_marks` | Stricter. It has the old cell and five more, and says what each must give. |
| The tests of the feed, of the benchmark and of the firmware's committee, which now reserve their ports | As strict. Only the ports differ. The feed's example is no longer run with ports of its own choice. |
| `a_new_meter_is_not_enrolled_among_the_utilitys_own_and_the_other_rows_need_nobody` | As strict, but for one demand that was wrong. Nodes had to be ready with a register that they had never read, which is the leak. All assertions and times are the same, and it adds a restart. No test now asks such a node for a change of the roster. |
| `nor_any_home_while_they_have_never_been_read` | As strict about the leak, and **weaker about totals.** It demanded a signed refusal while no register had been read. It now demands no totals until then, and afterwards a refusal with all 50 reports counted. Its interval and cutoff went from 2 s and 2 s to 4 s and 8 s, and it has one try where it had many. It adds a register that hangs. |
| `with_no_stored_check_no_round_opens_until_one_is_tried`, now `with_no_stored_check_no_round_opens_until_one_succeeds` | Stricter. A failed try no longer opens a round. |
| The runbook's word that totals go on while a register fails | **Weaker, on purpose.** It no longer holds for a register that has never been read. Three such nodes stop totals and receipts, also at the first start after 3acd3b40. The changelog and the limits say so. |
| The promise on a gateway's wrong clock (DG14) | Stricter. Its exception is smaller. |
| The promise of an answer within 60 s | The promise is the same. Two more cases are listed as not yet kept: a wrong clock, and crowded cores. Both have open bugs. The second is also on the page of limits, and must leave it with its bug. |
| The promise that a wrong clock removes no reading, and the threat model's word on a gateway's parcels | As strict or stricter. |
| The argument that [slow sensors](bugs/bug-slow-sensors-lose-minutes.md) have no fix | **Half right.** The bound holds: with whole updates, no more than ten readings come in a row. It is also right that waiting only moves the loss. But it does not show that the loss must be 3 in 11. If the run after a lost reading began one update earlier, about 1 in 7 would be lost. So no fix removes the loss, and one could halve it. The bug stays open. |
| A wait in `beside_an_absent_operator_a_wiped_node_that_has_not_voted_rejoins_without_risk`, by a second reader | **Weaker, and undone.** The test was not wrong. The wait avoided [a real bug](bugs/bug-unsent-passes-block-recovery.md), and late reports could have failed it. |

## With snapshots of the register

| test | what became of it |
|---|---|
| `a_node_that_was_down_while_a_removal_took_effect_keeps_its_counts_for_the_intervals_before` | It compared the bytes of `disowned-meters`, which lanes no longer go by. It reads the old term's meters from the new snapshot. |
| three tests of which roster the one set of disowned meters was counted under, and one of a second set in its file | That code is gone. `no_round_opens_under_a_roster_that_has_not_been_held_against_the_register` and `meters_whose_removal_is_not_yet_in_force_still_give_no_cover` demand each term's own set. |
| the tests of moved former keys, of removals in their notice, and of a removal as a mass | They keep their names and demands, and go through a signed history in place of a helper. |
| the tests of the file of disowned meters | They keep their names. "No round opens" is now that there is neither a snapshot nor an earlier program's check. |
| `a_district_that_the_register_has_only_renamed_keeps_its_cover` | Its register has both names. With one, it demands the refusal. |
| `rows_that_were_approved_and_adopted_take_nothing_of_the_allowance_after_a_restore` | It takes the step that a node takes once it has caught up. |
| the expected failure of [lower-class-silences-meter](bugs/bug-lower-class-silences-meter.md) | A test of the limit replaces it. |

## With room for the receipt

| test | what became of it |
|---|---|
| `however_tags_are_timed_the_last_is_told_within_four_notes_and_the_receipt_still_fits` | It tried only the shortest receipt, and none after a notice, and so missed [that notes pushed receipts out](waits-in-custody.md). Its successor demands the receipt after every timing, and plays requests that want none too. It gives up the tags after the quorum's where the receipt needs their room. An internal review accepted that, and had it demand that no note is left out for any other reason. For ten operators it then demanded only the quorum's, whatever the room. It now works the room out from the request's length, for every size: a tag may go untold only if its note would take the room of a receipt that still fits. A reviewer who did not write that checked it. |

## With the single sender

An internal review that wrote none of these read each of them.

| test | what became of it |
|---|---|
| `beside_an_absent_operator_a_wiped_node_that_has_not_voted_rejoins_without_risk` | It waits for the record's line, and not the log's folder. [Its premise was false](anchor-tails.md#one-failure-in-108) in the run that failed. Its assertions are the same. |
| the pin in which a gateway and two near liars outran the operators | They no longer do, so it asserts that. |
| the expected failure of long-cutoff-needs-three | Its stand-ins pass a nonce on, as nodes now do. |
| `later_energy_is_not_signed_after_the_cutoff_either` | It counts reports whose signature verifies, on every route, and demands the rejection. |
| the lab's hacked trickle | The first version went silent across the cutoff, and was sent back. |
| `certificate_clock.rs` | Three operators are enough. Replays, posers and two liars are still asserted. |
| three tests of `notes.rs` | Their liars answer short probes too. |
| the promise check's `mesh-*` | They play whole meters, with the same links, faults and rules. |
| the promise check's new `bad-day-cell-*` | **Weaker than their first version.** That demanded that every meter follows a handover within a notice which a ceremony refuses. They now demand a pace of fetching, and only a benchmark in process plays the whole notice. Their meters are also told 37.5 kbit/s, and not 37. Both changes came after the cases had failed. |
| two tests of the refusal of wire format 3, one of the second cipher, and two scripts that ran old programs | Deleted with that code. The promise UP3 is withdrawn. |
| the expected failure of boots-follow-jump | It demanded that the node have no time. It now demands that admission ends at the true time, with the same peers. |
| the expected failure of slow-after-catching-up | It keeps its cases and deadlines, and [plays each with uncaught liars too](bugs/bug-slow-after-catching-up.md). |
| `a_start_syncs_every_folder_every_log_and_the_newest_of_the_other_files` | It demanded the highest name, and now [every file that is as new as its folder](commonware-contracts.md). |
| `no_changed_or_endless_answer_is_believed` | It lost the line for a download into memory, which is gone. The one download that is left is still asserted. |
| `test_the_system_names_the_district_that_its_total_lacks`, and the feed's unit test of a hamlet | They demanded `partial` beside a hamlet, which [is now `good`](estimates-in-the-feed.md). The hamlet must still be named, and new tests demand another flag in each kind of outage. A reviewer who did not write the change checked this and the next. |
| `a_command_that_follows_totals_goes_on_without_margins_while_a_new_roster_cannot_be_had` | It withheld the first roster, which is now read only once. It withholds the changes, and asserts the same. |

## With the shared launchers and the full cells

[An internal review](a-newcomers-afternoon.md) that wrote none of these read each of them.

| test | what became of it |
|---|---|
| `all_its_meters_have_followed_when_the_notice_ends` | **Deleted** by b3d0ca4f, with the model gateway's demand that each parcel be for the committee in charge. No reason was given. Both are back, and [it is expected to fail](bugs/bug-last-meter-misses-handover.md). |
| `a_false_declaration_of_drift_dates_readings_for_a_day_at_most` | **A lighter workload** since the same commit: its uptime gains 0.1%, and not 1%. With 1% the meter refuses a reading before the day is over, which is the safe side, but then the test cannot show the day's bound. It stays as it is. |
| the trial in the gateway's `pacer/tests.rs` | **Slightly weaker** since 026e46a9. It lets empty acknowledgements through, and with them any datagram to a meter that does not decode. |
| the model gateway in `bad_day.rs`, since 748fc061 | It holds, shares out and drops receipts as the real pacer does. No limit or seed changed. |
| the proof of the limbs, since ce99c714 | It skips only `transpose_words`, which it never claimed. But tests reached that through the fastest engine alone. `every_engine_transposes_a_square_of_words` is **added**. |
| those that 8f671b13, 3a4be001, 37e10090 and 836af21b moved onto shared launchers and fixtures | As strict. |
| the lab's week, since 13970910 | It waits for one more thing before its meters ask, and demands the same. |
| `a_waker_ends_a_wait` | Deleted by 9947f361, with the code that only it called. |
| those that 9ba5fafa and d0862c48 touched | They gained fields and measures, and lost nothing. |

## The polled fleet's office

`tests/test_polled.py` failed once on 511e925d, at its last step and with every total right: its office had no calendar. The logs were gone, and seven more runs side by side passed.
Theirs showed that the office starts before the nodes answer, and waits for them. If a calendar is published by then, it takes itself for a restored office and exits, as it should. The test proposed its calendar without waiting for the office.
An office that we started late beside one of those runs gave the same error, so that is the likely cause, and not a proven one. The test now waits until its office listens, before it fixes its week. No limit, workload, seed or assertion changed.

## With the count of five

No limit, timing, workload or seed of a fault test changed. The cap on the manual's words, which is none, rose from 59,000 to 60,000, and is back.

| test | change |
|---|---|
| the expected failures of blackout-and-restore, returning-lost-disk-is-silent and clock-breaks-anchor | They pass, with the same plans, and demand just that. |
| that of simulator-inherits-no-time | It is now a test of the simulator's own, with its seed and two more. |
| the simulator's judge | A process that inherits a time, and starts during a jump ahead, [is judged by the time from before](bugs/bug-simulator-inherits-no-time.md), as one that runs through it is. |
| the simulator's anchor | One that is resumed with its memory keeps its run, as a real one does. That is stricter. |
| every liar | It says that it is cold, which helps a restored node to the count. That is stricter for safety. An internal review found it weaker for liveness, so in every other blackout liars deny their boots. |
| `a_damaged_file_is_kept_and_its_sound_part_is_used` | It demanded that the store keep its name, which [was a bug](bugs/bug-damaged-anchor-allows-count.md). It now demands a new one, and the same cells. |
| `a_blackout_beside_faulty_operators_needs_nobody`, which is new | Its machines [now have a first start](five-cold-operators.md#what-the-first-design-got-wrong). The three seeds that failed without one are a test. |
| the aggregator's tests of annexes | Peers no longer take one, so it is put in every log, and not only its author's. They demand the same totals. |
| those in the aggregator's `witnesses.rs` | A node in doubt is cold and may count. That is stricter. |

## The tests of backups

Their machine had text in place of certificates, and its folder for backups was on its own disk. Backups now check the first, and end no alert in the second, so it has real certificates and a folder in `/dev/shm`. One test backed up a node that had lost the adopted epoch's secrets, which a backup to a single file now refuses too, so it keeps them. `a_backup_of_format_1_opens_whole` became `backups_of_formats_1_and_2_open_whole`. The warning for a local folder is now asserted in `a_folder_on_the_nodes_own_disk_ends_no_alert_and_gets_nothing_once_it_has_been_elsewhere`. No assertion was dropped. `a_folder_that_is_followed_has_just_the_backup_of_the_present_keys` now puts each handover in the public folder, since an announcement alone no longer ends an epoch, and waits for the note, since the follower may look in between.

## The meter's limits that were opened again

| test | change |
|---|---|
| the pins of submit-drops-next-reading, idle-restart-shows-load and slow-register-shows-load | Each now demands the right outcome, and is expected to fail. The half of the second that is fixed passes. The killed `submit` may now send the next reading, but not call it saved unless it does. |
| `a_meter_with_no_sign_of_life_of_its_own_is_refused_for_good_once_it_has_stood_still`, `a_new_meter_with_no_sign_of_life_is_refused_whatever_its_load` | One test has both their cases, and demands that the busy home is refused at once too. |
| `a_low_and_wavering_load_is_sampled_every_second_with_no_clock` | Deleted with the signs of life that it tested. |
| `a_power_failure_or_an_outage_sensor_interrupts_the_samples` | An unusable sensor now interrupts before the complaint, and an `unknown` count is 0. It gained two cases. |
| the lab's later ceremonies | `for-meters.toml` had to be the last committee's, which was the bug. It may be one further back, and a test of the ceremony says when. |

The second half of `a_visit_every_45_minutes_loses_no_reading` demanded that visits every four hours lose over half. It now demands that they lose none, and is expected to fail.

A reader who had not written these found three weaker in a detail: the slow register's count, the refused `submit`'s exit code, and the fingerprint of `for-meters.toml`. Each is checked again.

## The wait before a seal

`a_dawdler_is_not_waited_for_once_another_lane_has_settled_late` pinned [the bug itself](bugs/bug-late-lane-ends-the-wait.md): that a lane which is merely late ends the wait. `a_dawdler_is_waited_for_less_the_farther_away_the_author_of_a_settled_lane_is` has its four cases, and three more. The two late ones keep their times only with a round trip of 4 s. At 3 s, which is what a lane that is 1.5 s late would have, the seal waits 5 s for 2.25, so `nor_do_they_beside_one_that_is_a_second_and_a_half_away` holds that distance to the deadline.
The trials of the deadline that the old rule was made for are unchanged, and `nor_do_they_beside_one_that_is_two_seconds_away` is a harder one. `a_report_that_reached_only_an_operator_that_lags_by_half_a_minute_is_left_out` pinned a loss, and is now an expected failure.

## With the readers' and the office's fixes

None of these plays a fault.

| test | change |
|---|---|
| `a_display_without_its_ratio_moves_no_energy_to_the_next_household` | It demanded that a row without a ratio be used if it came before its statement, which is [the bug](bugs/bug-null-display-moves-export.md). It now demands the refusal, and the same bill once the row has its ratio. |
| `a_display_may_have_decimals_and_no_export` | One cell had `NULL`, against the manual. It is empty, and another test demands the refusal. |
| `test_a_section_is_switched_and_back_with_no_move_and_earlier_rows_stay` | It demanded that a later row block a run. It now demands that the row stay, and that a contradiction be refused. |
| `the_final_series_adds_up_to_the_bills_and_is_withheld_where_few_homes_state` | It demands one more caveat. |

## A meter's share of full links

`a_meter_whose_report_waits_to_be_forwarded_keeps_to_its_share_of_the_operators_links` was an expected failure. Its model operators stated their lag, as nodes then did. A meter that acted on a bare lag failed 18 other tests, since one liar or a backlog of checks states one too. So nodes now [say that they are crowded](crowding.md), and the model says that.
The meter's start, the span and the limit of five datagrams are the same. It now plays 200 meters and not one, and also bounds their copies in each second. A second reader found that real nodes can still show the old scene, so the old test is back, as the expected failure of [another bug](bugs/bug-lag-without-the-word.md).

`a_plan_that_does_not_parse_cannot_redraw_the_screen` showed that its attack struck by finding it quoted. A plan is no longer quoted at all, which it now asserts. It makes the same attack by a folder's name too, with the former assertion.

## Who read these

A reader who wrote none of them checked each row from "With the count of five" on, as it stood at 61025b59. A second checked the later change to `a_plan_that_does_not_parse_cannot_redraw_the_screen`, and the simulator's `recalls_time`, which makes its judge stricter in the new plans alone. Nobody has read the rows that were made stricter again, the new test of rare polls, or the backups' later fixture.
The first test of the planner's fix found `test_a_section_is_switched_and_back_with_no_move_and_earlier_rows_stay` weaker, since its refusal had prevented two faults. Those now have a test of their own.
