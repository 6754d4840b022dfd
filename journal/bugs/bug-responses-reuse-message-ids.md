# responses-reuse-message-ids: a receipt could have the CoAP message id of an earlier note

**Fixed.** After three notes, or two on a repeat, a receipt had an earlier note's id. Our meter does not mind, but a port on a modem's CoAP stack would drop it as a duplicate (RFC 7252, 4.5).

**Found by** an internal review of d9c22dcf.

**Cause.** The id was complemented after each response, so there were only two.

**Fix.** The first two are as before, since meters read them. Each later one is an even step on from the last, so none has the request's id.

**Test.** `no_two_responses_to_one_request_have_the_same_message_id` has every id.

**Cost.** None.

**Not changed.** The same review found that the options 65000 and 65004 are in the range that RFC 7252 keeps for experiments. Installed meters send and read those numbers, and others would have to be registered with IANA. The wire format now says so.
