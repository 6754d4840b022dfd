# A second stolen key in a busy notice waited for a turn

**Fixed.** `roster change --at-once` waited for a turn while four changes had yet to hold, or three while a committee was announced, so the stolen key counted for up to two notices.

**How it showed.** It is what is left of [stolen-key-waits-for-a-turn](bug-stolen-key-waits-for-a-turn.md).

**Cause.** In a stall each such change needs a seat with every meter's pads, so [their number is bounded](bug-stall-after-changes.md).

**Fix.** The seats are bounded, and not the changes. A stolen key waits for no turn. In a stall a worker has seats for four coming terms, and for a coming epoch. The reports of later intervals wait on its disk, as they do beyond the horizon, and are checked with the last seat and the pads of the later changes.

| option | memory in a stall, for each further change | why not, or why |
|---|---|---|
| More turns. | About 390 bytes a meter | Any number can run out. |
| Seats that share their pads. | About 100 bytes a meter, by reckoning | A notice may have 180 intervals, so this needs a bound too. |
| **Later terms wait for their seats.** | The change's own rows | Chosen. |

**Test.** `a_second_stolen_key_in_a_notice_waits_for_no_turn`, which was expected to fail, and `no_number_of_stolen_keys_gives_a_worker_more_seats_in_a_stall`. With real nodes, `stolen_keys_wait_for_no_turn_and_a_stall_after_seven_of_them_loses_no_reading`.

**Cost.** If an interval is stuck while five or more changes have yet to hold, the receipts and totals from the fifth on wait for it. A handover among those takes one seat more than before.
