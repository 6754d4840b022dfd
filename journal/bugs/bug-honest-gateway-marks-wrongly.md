# honest-gateway-marks-wrongly: a gateway marked uploads by its own clock, and by their first sending

**Fixed.** At a node that stood still across the cutoff, an honest gateway's late uploads were counted if they were resends or its clock was behind, and its on-time ones were told `late` if its clock was ahead.

**How it showed.** By reading, as part of [unmarked-late-upload](bug-unmarked-late-upload.md) and what was left of [gateway-clock](bug-gateway-clock.md). The tests then showed each case.

**Cause.** Such a node goes by the upload's mark. The gateway set that once for all operators, when it first had the report, and by its own clock.

**Fix.** A node gives its time in each response to an upload. From that and its monotonic clock, a gateway knows the earliest and the latest time that this node's clock can show, and marks each request to it as it is sent.
An operator that lies about its time changes only the marks that it is sent. A node that has answered since its cutoff needs no mark on a resend, and gets none, so that it can still use the report in place of fetching it.
Until a node has answered once, the gateway has only its own clock.

**Test.** `a_gateway_whose_clock_is_behind_or_ahead_marks_an_upload_by_the_operators_clock` and `what_is_sent_again_after_the_cutoff_is_marked_until_the_operator_has_run_since` fail without the fix.

**Cost.** A new header in responses, `gridsum-time-ms`, which older programs ignore. An upload whose mark changes is copied once for each such request.

**Attack.** Only read, and its tests run under load. A liar's time reaches only its own link, and no value overflows. A node whose clock is set right after its last response, and which then stands still across a cutoff,
is sent marks by its old clock. That is one node with two faults, and its next response ends it.
