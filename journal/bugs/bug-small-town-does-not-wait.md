# A small town did not wait for its operators

**Fixed.** In a deployment of up to 1,000 meters, one bad export of a register that three operators share had all totals refused, for good.

**Found by** [an independent reading of the limits](../limits-judged-again.md#not-upheld). It is the part of [false-register-refuses-district](bug-false-register-refuses-district.md) that can be fixed.

**Cause.** A mass disowning was of over 1,000 meters.

**Fix.** Over half of the roster is a mass too, however few that is.

**Test.** `a_whole_town_is_a_mass_however_small` failed without the fix. `nor_does_it_in_a_small_town` plays 60 meters on real nodes. An older test demanded that 1,000 of 1,000 be no mass, and now pins both new edges.

**Cost.** A small town that really loses most of its meters at once waits for its operators' answer.
