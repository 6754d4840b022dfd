# Checking the tests that were replaced

**Problem.** Between `a3596da` and version 0.2.0, "on time" came to mean arrival, and admission, fetching and the meter's storage were rewritten. Many fault tests
changed with them, each by the author of the code that it tests. A test that is loosened in that way passes for ever and tells nobody. So someone who wrote none of
it compared the old tests and judges with the new, and asked of each: was the old one wrong or obsolete, and is the new one as strict?

**Method.** By reading the differences, and a list of every test name that had gone. Nothing below was settled by its author's account.

**Result.** No old test was dropped without cause. **Six of the replacements were weaker,** and have been made as strict again.

## Weaker, and mended

| test | what it no longer noticed | now |
|---|---|---|
| The checker's margin, widened from 250 ms to 3 s | The lab's tests have a cutoff of 3 s, and the campaign's `rush-*` and `patchy-*` send everything in the last 2 s. There, no reading was owed a place unless three honest nodes had acked it. A node that stopped admitting 2 s early would have passed. | 3 s is right between machines. On one machine a send is an arrival, so those runs are judged with `--local-links`, which is the old rule. It now holds through gateways too. |
| `scripts/full-links`, the rushed runs | `--slow-links` excuses every `late`, so a committee that counted nothing passed. | At least half of what the link can carry in the burst must be saved. |
| The `stall` liar | It held reports for 750 ms and ids for 187, where it had held them for 1,500 and 375. But what only the liar has is awaited until the request is lost, after 2,000 and 1,000 ms. | 1,500 and 750 ms. |
| `wrong_tags_parities_and_ids_never_change_what_is_followed`, and the mutant `batches-are-never-asked-for-whole` | The test stopped demanding a pull after a wrong reconstruction, and the mutant was dropped before any seed had been found for it. | The test demands a pull that asks for the batch whole. With that bug planted by hand, it and two other tests of the round fail. |
| Four tests that no longer require `gridsum status` to exit with 0 | An idle committee is now rightly in outage. But three of them then took any exit code, and "a late total gives 1" was satisfied by the outage. | The code must agree with the text, and a new test has a late total with no outage. The fourth only asks that a closed pipe is no error, and still does. |
| `a_request_is_answered_in_time…` | A request may now draw two responses, and the tests held each alone to the request's length. The code was right. | `all_responses_to_one_request_together_are_no_longer_than_it` |

**Why a flag, and not longer scenarios.** Moving the campaign's bursts 3 s earlier would also have given the rule something to judge. But it would have changed the workload,
and lost what `rush-*` is for, which is a node that is still busy at the cutoff.

## As strict, or stricter

| test | was the old one wrong or obsolete? | the new one |
|---|---|---|
| `scripts/full-links` | Obsolete: it demanded that readings count which arrive after the cutoff. | Plays the same burst at the same rates, on two paths. It adds runs with the cutoff that the sizing rule gives, in which nothing may be lost. |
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
| The tests of quotas | Obsolete: there are none. | Tickets and [shares](../docs/resource-bounds.md) have their own. |
