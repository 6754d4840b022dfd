# outage-memory: a round for each interval of an outage

**Fixed.** After a stall or a full disk of a day or two, a node held some 150 rounds at once, which at full size is more memory than it has.

**How it showed.** With 100,000 idle meters and an outage of 150 intervals, a node had 154 rounds, and went from 153 MB to 620.

**Cause.** Each published round stayed for 10 s, however many were published in that time. And each round that had failed on a full disk was opened again, though it had written nothing.

**Fix.** A round whose totals and list are on disk is retired as soon as it is more than the notice behind. A published interval in which the node never wrote anything gets no new round.

**Test.** `rounds_do_not_pile_up_while_a_worker_catches_up_on_a_stall`, which sees 84 rounds without the fix. With 20,000 meters the first reproduction now peaks at 24 rounds after a stall, and 12 after a full disk.

**Cost.** After a stall of over twelve intervals, meters that ask about its oldest ones are answered from the list on disk, which is slower than from a round.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.
