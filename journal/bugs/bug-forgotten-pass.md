# forgotten-pass: a restored machine can pass a second report of one meter

**Fixed.** If a hacked meter signed two readings, and an honest machine was restored to just before it passed the first, it could pass the second. Beside two liars and a partition, a saved reading of that meter could then be left out, or a rejected one counted.

**How it showed.** It is what [unwitnessed-words](bug-unwitnessed-words.md) left. Only liars hear the batch with the first pass, so five peers confirm the disk without it.

**Cause.** A pass counts as soon as it is signed, and so cannot wait for witnesses. Acks, and the answer `conflict`, relied on a meter's having only one certified report.

**Fix.** The second pass is allowed, and made harmless. [The protocol](../../docs/protocol.md#restarts) has the argument.

- An operator that has booted says so in its lane before it attests anything. Its later passes are provisional.
- An ack before the list needs five passes that are not. A meter can have only one such report, and that one is listed in place of any other.
- `conflict` before the list needs a rival that all seven have passed. With five or six, the decided seals might reach only the other report's certificate.

To pass only what peers have passed would have lost a report that reached only three rebooted operators. Provisional passes count towards the list, so no report is lost.

**Test.** `a_second_report_that_a_restored_operator_passes_is_acked_only_from_the_list` and `a_second_report_that_a_restored_operator_gets_listed_has_been_rejected_by_nobody` play the whole attack, and fail without the fix.
`of_two_certified_reports_of_one_meter_the_list_has_the_one_that_needs_no_provisional_pass` has the rule for the list. They replace the expected failure, which asked that the second report not be passed at all.
`a_report_that_reached_only_three_rebooted_operators_counts` and `one_or_two_reboots_put_off_no_receipt` guard the other side.

**Cost.** In an interval in which three operators have booted or are absent, as after a blackout, receipts come only once it is decided. Meters meanwhile go on to further relays.
While any operator is absent, so does the `conflict` for a meter's second reading. No total is later. A lane has a new kind of batch, and room for one more entry.

**Attack.** No way was found to two totals, a saved reading left out, a rejected one counted, or a meter without an answer. No test had whole rounds list the *first* report.
`a_first_report_that_a_restored_operator_has_forgotten_counts_in_place_of_the_second` now does, in both orders of the ids: five seals reach both certificates, and the restored operator must take the second out of its sums and fetch the first.
The forks there freeze three lanes, so the test forces the seals. `the_fullest_honest_lane_is_followed_to_its_seal_and_has_room_for_no_more` has a boot beside disowned counts.
Repeated restores, restarts within one boot and liars' own marks were only read. The main model still has no restores. It does allow every replayed run of the new code.

**Search.** [Every case of the rule](../../formal/README.md#provisional-passes) is now tried for four operators and for seven, by `test_provisional_passes_keep_every_claim_in_every_case`. Six weaker rules each break a claim.
A saved reading counts however many are restored, if the seals reach what it was acked on. An early `conflict` needs more: if three honest operators each forget a pass of one meter and pass its other report, the rejected one can be listed.
By reading, the third is confirmed only if the operator that rejected it has forgotten those passes too, which is the kind of loss in [booted-together](bug-booted-together.md).
