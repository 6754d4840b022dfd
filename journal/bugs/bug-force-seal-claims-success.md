# `force-seal` said that a worker had sealed when it had not

**Fixed.** `gridsum force-seal` printed "has sealed" and exited with 0 on a worker that was not yet allowed to seal, because its start counted as a boot, or because too few peers had any of its lane.

**Found by** an independent test of the operator's tools. All seven operators ran it, three stayed at `settling`, and no total came. That case was mended with [three-restarts-stop-totals](bug-three-restarts-stop-totals.md), and the second was found by reading.

**Cause.** The command waited only until the round had taken it. A forced seal skips the wait for lanes to settle, and not the rules that guard against forgotten words.

**Fix.** It succeeds only if the worker has sealed. Otherwise it fails, and says that the worker must hear more from its peers. The round keeps the command, as before.

**Test.** `a_worker_that_may_not_seal_does_not_answer_a_forced_seal_with_success`.

**Cost.** None.
