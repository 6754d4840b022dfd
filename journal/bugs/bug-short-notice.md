# short-notice: a stall that outlasts a change's notice loses readings

**Fixed.** If a quorum voted for a handover, and that interval's totals then took longer than the notice, meters went on dealing to the old keys. Their readings from the end of the notice until the stall ended were not counted.
After a change of rows, the meters with new keys or another class lost theirs.

**How it showed.** Interval 0 adopts a handover, and is published after the cutoff of interval 12. The new committee is then in charge of interval 12, which meters have reported to the old one.

**Cause.** A change holds a fixed number of intervals after the one that adopts it, and only that interval's totals tell meters of it. A partition can come between the last vote and the totals.

**Fix.** A committee is announced a notice before its handover can be adopted, and in a stall meters deal to both. Replaced rows count until the next change holds. [The journal](../announced-handovers.md) compares the designs.

It still loses the readings of rows that were changed `--at-once`.

**Test.** In `crates/testing/sim/src/hidden_changes.rs`, real meters and workers go through stalls of 4, 48 and 200 intervals across a rotation, a newcomer, new keys and another class, and every reading is listed.
`a_meter_that_hears_no_announcement_loses_its_readings_from_the_end_of_the_notice_to_that_of_the_stall` and `rows_that_do_not_overlap_lose_those_readings_too` play the same without the fix, and lose them.
`a_stall_that_hides_the_handover_to_a_newcomer_loses_no_reading` has real nodes, a gateway and `gridsum-meter`.

**Cost.** A handover takes twice as long, and a replaced key counts for an interval longer. In such a stall, meters send and nodes keep two reports for each reading.
