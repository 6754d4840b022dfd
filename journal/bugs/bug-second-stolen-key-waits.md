# A second stolen key in a busy notice waits for a turn

**Open.** `roster change --at-once` waits for a turn while four changes have yet to hold, or three while a committee is announced, so the stolen key then counts for up to two notices. Give all stolen keys in one change.

**How it showed.** It is what is left of [stolen-key-waits-for-a-turn](bug-stolen-key-waits-for-a-turn.md).

**Cause.** In a stall each such change needs a seat with every meter's pads, so [their number is bounded](bug-stall-after-changes.md).

**Not fixed.** Any fixed number of turns can run out. It needs seats that share their unchanged rows, which was not tried.

**Test.** `a_second_stolen_key_in_a_notice_waits_for_no_turn` is expected to fail.
