# share-starves-handover: a gateway whose uploads waited gave no meter a whole handover

**Fixed.** While a gateway's uploads waited, a meter that fetched a handover from it by datagrams almost never got all of it, and a stranger could see to it that it got no piece at all.

**How it showed.** With 15 requests of a stranger's between each two of a meter's, none of the meter's 450 was answered. Without a stranger, by reckoning, a meter got five pieces in a row in one turn of 6,000.

**Cause.** [One request in 16](bug-pieces-crowd-out-uploads.md) was answered, by a count that anyone could learn and set. And a meter starts again after three silences in a row.

**Fix.** `crates/service/gateway/src/coap_server/piece_share.rs`. Requests are drawn by lot. An address that has had a whole piece gets the next without one, and the short question whether there is a handover is always answered. So one turn in six brings all of it.

**Test.** `a_stranger_that_counts_requests_cannot_keep_a_meter_from_every_piece` is the reproduction, and failed before. `a_meter_that_has_three_tries_for_each_piece_gets_a_whole_handover_in_one_turn_of_six` has the rest.
`pieces_give_way_to_uploads_that_wait_for_the_link` asked for exactly 4 of 64, which only a count gives. It now bounds the share of 1,024.

**Cost.** A stranger that asks as a meter would draws a third of its requests, where that was a sixteenth. Each socket takes 0.5 MB more.

**Attack.** Only read. A suspicion that was not run: whoever can forge a meter's address and port can spend its turn for the next piece, though that piece then goes to the meter.
