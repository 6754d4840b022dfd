# pending-without-report: an overloaded operator told a meter that it held a report that it lacked

**Fixed.** It was new with the meter's probes, and never released.

**How it showed.** With two million meters beside two liars, two runs of three failed the check. Readings that had been sent in the first 4 s were told `late`: 3 in one run, and 1,116 on a starved machine. None had an ack.
The promise check and the simulator had not shown it, since their rounds are never so slow.

**Cause.** We found it by reading, and later [traced it on real nodes](../attacking-overload.md). If the round had not answered within the time that a request is held, the worker said `pending`. That had been true of every request, since meters polled only those who had their report.
Now a meter whose relay is a liar probes the others. Three such answers and two lies made a quorum of holders, and the meter sent no more copies.

**Fix.** Before the cutoff such a worker says `busy`, unless the meter's report has come through its door.

**Test.** `a_slow_round_does_not_make_a_worker_say_pending_of_a_report_that_it_lacks` fails without the fix.

**Not shown.** We have not shown that this was the cause of those runs, or the only one. Four more large runs of later builds without the fix passed the check, as did the one with it, which had a million meters.

**The same for clients that do not observe.** Their one response, when a worker gave a question up, was always `pending`. It now follows the same rule: `nor_does_a_round_that_never_answers`. We have not seen that test fail without the fix.
