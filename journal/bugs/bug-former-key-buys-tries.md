# former-key-buys-tries: a former row's key gave free tries at a short ticket

**Fixed.** In an overlap, a lying operator that had the old device's key could guess without end at its replacement's short ticket. One try in 2^32 takes the replacement's place at that peer, which is trap 10 of [the range proof](../../docs/cryptography.md).

**How it showed.** By reading. The search itself was not run.

**Cause.** A ticket is held against the present row's key, and then the former's. It counted as a wrong try only if it failed both, and the liar can make each try good under the former.

**Fix.** Where a meter has a former row, a forwarded report is taken under the present one only with that row's signature. Counting tries that are good under the former row was the other way. It needs the same rule in a round and before one, and would shut out an honest relay that both devices use.

**Test.** `a_peer_with_a_former_key_gains_nothing_by_its_free_tries_at_the_present_rows_short_ticket`, which is handed the lucky try.

**Cost.** One more signature's check for each forwarded report of a replaced meter, in an overlap only, and in its sender's budget of time. It was not measured.
