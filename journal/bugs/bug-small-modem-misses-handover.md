# A modem that passes 1,024 bytes worked until the first rotation, and then never

**Fixed.** A report fits in 512 bytes, but a request for a piece of a handover or a calendar had over 1,024. So a fleet behind such modems passed every trial, and fell silent for good at one moment.

**Found by** an internal review that turned other projects' bug reports into set-ups, and played them on real committees.

**Cause.** Requests are padded to the length of their answers, and a meter always asked for whole pieces. A poll of a gateway, at 578 bytes, had the same fault: a receipt that was not ready at once never came. So had a statement, at 538.

**Fix.** After two silences [it asks for 384 bytes](../real-networks.md#small-datagrams), in firmware too. After two silent polls it sends the parcel again, and a statement's third try is packed.

**Test.** `a_meter_behind_a_small_modem_follows_a_rotation_and_one_that_it_has_missed`, `and_fetches_its_calendar_and_states_through_a_small_modem`, `the_longest_statement_can_be_packed_into_less_than_a_report`, `a_receipt_that_was_not_ready_is_fetched_over_a_path_that_drops_polls_for_their_length` and `a_small_piece_wins_the_next_small_one_and_nothing_longer`.

**Cost.** On such a path, 4 s for each source. With a round trip of 1 s, that costs the first reading after a rotation that the meter has slept through. A node under a flood drops small requests first. A gateway's signed rejection may still be too long for the path, and the meter then ends with no verdict.
