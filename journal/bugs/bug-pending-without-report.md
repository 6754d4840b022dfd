# pending-without-report: an overloaded operator told a meter that it held a report that it lacked

**Fixed.** It was new with the meter's probes, and never released.

**How it showed.** With two million meters beside two liars, two runs of three failed the check. Readings that had been sent in the first 4 s were told `late`: 3 in one run, and 1,116 on a starved machine. None had an ack.
The promise check and the simulator had not shown it, since their rounds are never so slow.

**Cause.** We found it by reading, and later [traced it on real nodes](../attacking-overload.md). If the round had not answered within the time that a request is held, the worker said `pending`. That had been true of every request, since meters polled only those who had their report.
Now a meter whose relay is a liar probes the others. Three such answers and two lies made a quorum of holders, and the meter sent no more copies.

**Fix.** Before the cutoff such a worker says `busy`, unless the meter's report has come through its door.

**Test.** `a_slow_round_does_not_make_a_worker_say_pending_of_a_report_that_it_lacks` fails without the fix.

**Not shown.** We have not shown that this was the cause of those runs, or the only one. Four more large runs of later builds without the fix passed the check, as did the one with it, which had a million meters.

**The same for clients that do not observe.** Their one response, when a worker gave a question up, was always `pending`. It now follows the same rule: `nor_does_a_round_that_never_answers`. An independent test under load found that path, on real nodes.

**And after a round had failed.** The responder, the relay and an upload's reply still said `pending` of what that round had been given, and might not have stored. In an overlap, one device's report also passed for the other's.

**One place now says it.** A notice reaches a meter only as a `Word`, and only `Word::undecided` makes one that says `pending`. It takes a `Custodian`, which looks at the round that is open now, and at the slot of the device that asks.
Any other way turns `pending` into `busy`. The round's own answer is taken as its look at its table. Frames of uploads are not typed so, since no client stops sending for them.
The test is `a_report_whose_round_has_failed_is_not_said_to_be_held_by_any_route`.
