# starved-handover: a stranger kept a rotation from every meter

**Fixed.** A stranger with 2.2 Mbit/s and no key kept every meter from learning of a new epoch, so all totals stopped after a routine rotation.

**How it showed.** Each operator was sent 6,000 requests of 17 bytes a second across `gridsum ceremony rotate`. The new epoch's first three totals counted 0 of 50 meters.

**Cause.** A socket answered 500 requests for a handover in each tenth of a second, first come first served. A meter gave a source up after three silences, and asked no other for 45 minutes.
A gateway had no such allowance, but answered these requests with the junk, and so not at all under a flood.

**Fix.** There is no allowance. Requests wait in `udp/piece_queue.rs`, and get whatever other answers leave of the link. If that is not enough, short requests are dropped first, and those of an address
that has one waiting. A gateway answers a request for a whole piece at once. A meter pads each request for a piece in full, and the last try of its question too. If its source is silent, it asks all the others.

To take a meter's place, a stranger must now forge addresses and send full datagrams faster than a worker may answer them: 200 Mbit/s for each socket, which is half of the link in the sizing table.
With all of that link it takes half of a meter's requests, and the meter still follows. A flood beyond the link makes a node count as down, as it always did.

**Test.** `requests_for_a_handover_have_no_allowance_for_a_stranger_to_use_up`, `a_whole_piece_of_a_handover_does_not_wait_behind_junk` and
`a_meter_follows_a_rotation_though_a_flood_takes_every_short_request_and_half_of_the_rest` fail without the fix. `only_a_flood_of_whole_requests_from_forged_addresses_takes_a_meters_place` and
`pieces_get_what_other_answers_leave_of_the_link` test the new queue. The first reproduction now counts 50, 50 and 50.

`tests/reproductions/rotations_under_siege.py` plays this together with [a slow link](bug-slow-link-handover.md) and [a hostile card](bug-card-stops-gateways.md). Seven real nodes rotate twice, with intervals of 24 s and a notice of ten.
A stranger sends each of them and the gateway 6,200 requests a second, 31 million in all. Ten of 56 meters have a round trip of 7 s, and one card has a long name with escapes and an odd upload URL that never answers.
All 24 totals were exact and counted all 56, in one run before meters [needed three sources](bug-rival-handover-takes-meters.md) and in one after. The last meter knew of each epoch within four intervals before, and within six after. It takes eleven minutes, so CI does not play it.

**Cost.** A meter sends up to 1 KB more for each handover, and 1 KB for each source that stays silent. One that is cut off sends under 600 KB a day for this. A stranger can make a worker send as many bytes as it is sent,
up to the pace of its answers, but never ahead of an ack. No format changes.

**Attack.** A flood that takes the short requests still made a meter [take its link for slow](bug-flood-passes-for-slow-link.md). The queue and the sender were only read: a piece is no longer than its request, and waits for every ack. A stranger with many networks of its own need not forge addresses, but needs the same 200 Mbit/s. A gateway's whole pieces [took its link from its uploads](bug-pieces-crowd-out-uploads.md).
