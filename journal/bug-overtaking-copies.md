# overtaking-copies: a stranger's copies deny a meter its receipt

**Open.** A stranger who sees a meter's datagrams, and is nearer to the operators, can keep it from its receipt by sending a thousand copies of each ahead of it. The reading is counted. Sending it through a gateway over HTTPS brings the receipt.

**How it showed.** The receipt took 0.5 s with no copies, and 14.5 s with one of each datagram. With 1,200 of each there was none in 100 s.

**Cause.** The copy takes the place of the meter's own request, which then counts as a replay. Replays share an allowance of 500 in a tenth of a second.

**Tried.** Not yet. A server cannot tell the meter's address from the stranger's, so it would have to answer every replay from a verdict that it has already signed, with what is left of the link. That needs a store of signed verdicts.

**Test.** `a_meter_gets_its_verdict_though_a_strangers_copies_overtake_its_report` is expected to fail.

**Cost.** None.
