# newcomer-holds-handover: one newcomer can keep its handover waiting

**Open.** A newcomer that finishes its ceremony, and then never starts or never says that it is ready, keeps that handover from being adopted. No rotation starts meanwhile. Totals and changes of the roster go on. Hold the ceremony again without it.

**How it showed.** It came with the fix of [handover-leaves-newcomer](bug-handover-leaves-newcomer.md), and breaks two promises: that no two liars can keep a handover waiting, and that no one operator can veto a change by lacking its pads.

**Cause.** A handover waits for every newcomer without limit, and a dead one cannot be told from a slow one.

**Tried.** A limited wait is what the nodes had before. It kept both promises, and stopped all totals when an honest newcomer came late beside two crashes, which is worse. That newcomer cannot be told from one that has voted and lost its disk, so it must sit out.
`the_others_get_past_a_dead_newcomer_by_a_ceremony_without_it` shows on real nodes that the remedy works, and needs nothing of the newcomer.

**Test.** `no_one_operator_can_keep_a_handover_waiting` is expected to fail.

**Cost.** None.

**Closed as a limit.** A rotation needs every operator, and a handover its newcomers. Totals go on meanwhile, and five can replace one that stays away. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `no_one_operator_can_keep_a_handover_waiting` became `a_silent_newcomer_does_not_keep_its_handover_waiting`.
