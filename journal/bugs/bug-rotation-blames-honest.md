# rotation-blames-honest: a liar made a rotation fail, and an honest operator was named

**Fixed.** One operator could show two cards in a rotation. The others were then told that the operator it had deceived had sent a wrong file.

**How it showed.** Operator 7 showed operator 1 another card than the rest. Five honest operators named operator 1, and nobody named operator 7.

**Cause.** Each member makes its own plan, and blamed the first author whose plan differed.

**Fix.** A rotation's card signs the committee that it follows, and each contribution comes with the cards that its author saw. Two signed cards of one member then name it. An honest member's card of an earlier rotation proves nothing.

**Test.** `a_member_that_shows_two_cards_is_named_and_not_the_one_that_it_deceived` fails without the fix. In the first reproduction all six now name operator 7.

**Cost.** A rotation's card and contribution change, so all operators must run this version.

**Attack.** Only read. Signatures are deterministic and checked strictly, so neither a rerun nor a liar makes a second card of an honest member's. One that loses its rotation's key and starts again does sign two, and can be named.
