# slower-lone-holder: a reading that only a much slower operator holds is left out

**Fixed.** If a reading reached just one operator, its meter sent no more, and that operator was still behind with its checks when its peers stopped waiting, the reading was left out and told `late`.

**How it showed.** It is what [slow-lone-holder](bug-slow-lone-holder.md) left. The holder has 51,200 reports to check, which take it 30 s, and 20 more that only it has. Its peers sealed after 9 s, without those.

**Cause.** It checked first the reports that three peers had passed, since they are cheap. Those that only it had came last, though they were the only ones for which its peers needed it.

**Fix.** Once five lanes have ended, an operator checks first the reports that no lane has passed. Its peers fetch and pass them during the wait that they give it anyway. No wait has changed.
Any sooner would repeat proofs that peers are about to check, and so slow a committee that is busy alike. With five lanes ended, three honest operators lack such a report, so waiting would not have spared its proof.
A holder that cannot do even that in time is [stalled-lone-holder](bug-stalled-lone-holder.md).

**Test.** `a_holder_that_is_too_slow_to_be_waited_for_checks_first_what_only_it_has` fails without the fix. `until_five_lanes_have_ended_a_lagging_operator_checks_no_proof_sooner` has the threshold.
The case above, run once in the same rig, now counts all 20 after 9.2 s, when the holder still has three quarters of its backlog. The simulator's suites pass unchanged, but its jobs take no time, so they hardly meet the new order.

**Cost.** A lagging operator makes one more pass over its queue. Its peers fetch and check the readings that used to be lost. No message or format changes.

**Attack.** By reading only. The same reports must be checked before the lane ends, so the order does not put off its end. Hacked meters that send to it alone can put off its other passes, but no further than that end, for which two silent liars could already make everyone wait.
A second attack found that [one liar's pass](bug-liars-pass-hides-lone-report.md) put a report last again. By reading, the queue keeps its invariants: a report that goes first has its proof checked, is pending at once, and so is in no second job. The list of them is made once.
