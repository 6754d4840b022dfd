# slow-rejection: two lying relays kept a meter from its answer for over a minute

**Fixed.** After slow totals, a meter that met two lying relays in a row could wait over a minute more for its answer. Nothing was lost or miscounted.

**How it showed.** In the check's cases `liars-grind` and `liars-haul`, four meters of some 19,000 had their rejections 70 to 72 s after the totals, where M3 allows 60.

**Cause.** A relay's turn grew to 30 s during a stall. A meter can sit out three in a row: the one in which the totals come, and one for each liar.

**Fix.** A turn takes at most 18 s of the time after the cutoff, whatever wait the relay names. Hurrying once a meter holds one rejection was rejected, since a liar could then make the fleet ask in a burst.

**Test.** `after_a_stall_two_liars_keep_a_meter_from_its_answer_for_under_a_minute`, which fails without the fix. In the same two cases, with the same seed, the last answers now come after 46 and 50 s.

**Cost.** In a long stall a meter asks every 17 s and not every 28. That is still less often than at the cutoff, with the default timetable.

**Attack.** Only read, and nothing was found. The limit is never under the shortest turn, and it also bounds a silent relay's turn and a late notice from an earlier relay.
The three turns leave 6 s of the minute, so a datagram that is lost as well can still take a meter over it.
That breaks no promise: M3 adds up the liars' turns and one wait, and DG2 lets loss cost time. M3 does not say that the path must deliver, but no bound can hold on one that may lose any datagram.
