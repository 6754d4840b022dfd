# A mesh that was owed two intervals' receipts stayed full for ten minutes

**Fixed.** 840 meters had their last answers 584 s after the totals. Beyond the plan, 2,735 of 4,000 had none after a quarter of an hour.

**Found by** an independent test of full meshes on real nodes.

**Causes.**

- Meters on a thin link ask for no receipts from a close to its cutoff, and a node retires a round after 35 s without a question. So the rounds went during the next window, and each meter then needed five answers in place of one. We found this by reading: the model stayed full only with retired rounds.
- A meter went on 0.3 s after each such answer, with a poll that had room for a whole receipt. That is three times the load for which polls were spread.
- After a silence it waited for the time of 140 bytes a meter, and sent 476.

**Fix.** A round whose meters have taken notes outlasts a lull of 35 s and two cutoffs. After the cutoff, a meter that knows its link rests after each request for as long as the link needs to carry that request and its answer for every meter. A prompt answer shortens that rest: without this, the simulator found receipts too slow on links that had room.
On a thin link it probes an operator that it has never heard before it polls it, and sends short polls once two have answered only for themselves.

**Tests.** `it_stays_while_meters_on_a_thin_link_leave_the_next_window_to_readings`, `a_mesh_that_is_owed_two_intervals_receipts_has_them_in_the_time_promised` and `polls_stay_within_the_link_when_operators_answer_only_for_themselves`.

**Cost.** Such rounds stay in memory two cutoffs longer, and still ten minutes at most. A lost poll costs its meter more time: 100 s on the manual's mesh, and not 19.
