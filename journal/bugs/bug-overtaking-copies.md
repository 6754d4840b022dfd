# overtaking-copies: a stranger's copies denied a meter its receipt

**Fixed.** A stranger who saw a meter's datagrams, and was nearer to the operators, could keep it from its receipt by sending a thousand copies of each ahead of it. The reading was counted.

**How it showed.** The receipt took 0.5 s with no copies, and 14.5 s with one of each datagram. With 1,200 of each there was none in 100 s.

**Cause.** The copy takes the place of the meter's own request, which then counts as a replay. Replays shared an allowance of 500 in a tenth of a second, and questions about past intervals one of 100.
Once an interval's keys had been dropped, any junk used that up.

**Fix.** `crates/service/node/src/ingress/overflow.rs`. A question that is over its limit now waits until no other answer does. Each address is answered once, however many copies it sends. A newcomer to a full queue
takes the place of another at random, so no burst from forged addresses keeps out what comes after it. A flood that goes on, at over 20,000 a second for each socket, or 5,000 about past intervals, takes the same share of a meter's tries as of its own.

A store of signed verdicts was not needed, since one signature covers 32 answers. Binding a ticket to an address was rejected: a meter behind a NAT does not know its own.

**Test.** `a_meter_gets_its_verdict_though_a_strangers_copies_overtake_its_report` and `nor_does_a_burst_from_forged_addresses_keep_it_from_its_verdict_in_an_open_or_a_past_interval` fail without the fix.
`replays_over_the_limit_wait_while_the_link_is_full_and_leave_room_for_fresh_polls` has the bounds. Run again with 1,200 copies, the receipt came after 11.6 s. One copy still costs a meter its relay's turn.

**Cost.** A stranger with forged addresses can draw 25,000 more answers a second from each socket, each shorter than its request, from what acks leave of the link. 5,000 of those read the disk. The queues take about 5 MB for each socket. No format changes.

**Attack.** Only read, and its tests run under load. The queues and the set of fingerprints are bounded, a waiting question brings no report and gets one answer, and none of this holds up admission.
Replays can now keep a published round in memory for its longest stay, 90 s, a little more cheaply than before.
