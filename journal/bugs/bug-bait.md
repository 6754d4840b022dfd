# bait: honest leaders proposed seals that only they could resolve

**Fixed.** Two liars could make every honest leader's view fail, so that totals came 136 s after the close with 20,000 meters, and never with two million.

**How it showed.** The lab's strategy `bait`, with real processes and in the simulator of load.

**Cause.** A leader chose among all the seals that it had resolved, also those that it knew only from a liar's proposal, and ranked them by a mere flag. One liar forked its lane, which set that flag on honest seals.
The other gave each honest operator a seal and a hidden branch of its own, anew in every view that it led.

**Fix.** Seals that are not the first in a followed lane rank last, and the rest go by how many entries they reach off the followed lanes. Reading that rule as a liar showed two more ways in, and both are closed.
A liar could write many seals in one lane without forking it, so only its first counts. And it could hand a leader the branch of its one seal just before that leader's view, so seals that are resolved over half a second after the vote began rank after earlier ones.

**Test.** `liars_that_lead_first_cannot_make_honest_leaders_propose_what_nobody_else_can_resolve` had no totals without the fix. `a_liar_has_one_seal_to_offer_and_only_until_the_vote_has_begun` has the other two ways.
The first reproduction now has totals 60.9 s after the close.

**Cost.** None.

**Attack.** `a_liar_has_one_seal_to_offer_and_only_until_the_vote_has_begun` fails with each of its three rules taken out. A liar's one early seal is still preferred to an honest one that reaches more, which costs a far voter one fetch. That was part of [shuttle](bug-shuttle.md).
