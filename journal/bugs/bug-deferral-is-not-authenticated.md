# deferral-is-not-authenticated: a forged deferral stopped a meter's resends to its gateway

**Fixed.** On a thin link, a meter whose only route was a gateway lost its reading if a stranger forged the deferral of a lost parcel, or if the gateway died between deferral and upload.

**Found by** reading the exchange with a gateway. An expected failure showed it.

**Cause.** A gateway shares no key with a meter, so its deferral was a hint. Yet it ended the meter's requests until the cutoff. A sibling: a forged `pending` used up the request, so the gateway's true `missing` was ignored.

**Fix.** Each operator answers an upload with a tag for each report that it holds, and the gateway puts those in the deferral. They travel in an elective CoAP option, which meters of 3acd3b40 skip. A meter that finds under three good tags checks the deferral with a probe, and takes `missing` even after a forger's answer.
A probe for every deferral was the other way. It would have brought each reading to 606 bytes, where the link is planned with 600. [One case remains.](bug-deferral-is-checked-once.md)

**Test.** `a_parcel_that_the_gateway_lacks_is_sent_again_despite_a_deferral`, which was expected to fail; `even_if_a_forger_answers_every_request_first`; `only_the_tags_of_an_honest_operator_spare_a_deferral_its_check`; `a_gateway_gets_a_tag_only_for_a_report_that_is_here_and_has_a_good_ticket`.

**Cost.** 25 bytes for each deferred reading. A gateway holds a deferral back for up to 3.4 s while tags are missing. After tags, a receipt from a group of over 16 that operators acked in parts no longer fits, and takes a poll.

**Rerun.** `mesh-gateway` kept every rule. No forger, and no meter of 3acd3b40, was played against a real gateway.
