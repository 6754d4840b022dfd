# word-moves-house: approved moves gathered keys on the utility's word

**Fixed.** With `take_utilitys_word`, the utility could take its share of keys in several districts, have them moved to one, and read a home there. Each review counted only the keys that it had taken in that district.

**How it showed.** In an attack on [word-adds-up](bug-word-adds-up.md), with four districts of 1,000. The person approved only moves whose review showed too few keys to read a home, and a home was read.

**Cause.** The count stayed with the district in which a key was enrolled.

**Fix.** A node knows which meters have had such keys. One counts in its new district from the approval of its move, since the utility may hold that back. A review includes those that its rows would bring.

**Test.** `the_utility_cannot_gather_keys_on_its_word_in_one_district_by_moves`, which is the first reproduction, fails without the fix.

**Cost.** An assessment keeps the numbers of those meters in memory. A person can still approve moves whose review shows that the utility would have enough.

**Attack.** Only read, and no way round was found. The count errs upwards: a key stays counted in the district that it has left, and in one to which its move was approved and never made.
So rows on the utility's word can need a person sooner than they must.
