# narrow-link-handover: a narrow link stranded a meter at the first rotation

**Fixed.** A meter whose link answered a short question at once, but took over 6 s for a kilobyte each way, did not follow a rotation.

**How it showed.** With 0.5 s for the question and 7 s for a piece, the meter had not followed by the end of the notice.

**Cause.** The timeout grew only with the first answer's round trip, and with sources that never answered. One that fell silent over a piece lengthened the turn alone.

**Fix.** Such a source counts as silent too. It still takes `f + 1` of them to double the timeout.

**Test.** `a_meter_on_a_narrow_link_follows_a_rotation_though_only_the_pieces_are_slow` is the reproduction, with 5 to 40 s for a piece. It fails without the fix.

**Cost.** None.

**Attack.** Read, and not run. Two liars that fall silent over a piece are too few to double the timeout.
