# restored-together: two restored machines vouch for each other

**Fixed.** If two honest operators restored their machines while one interval was open, beside two liars and a partition, both could take part in it again, and it could lose saved readings or get two totals.

**How it showed.** It is what [forgetful-node](bug-forgetful-node.md) left. Operators 1, 2, 3, 6 and 7 save readings. Then 1 and 2 are restored, 6 and 7 deny everything, and 3 is cut off. Operator 1 found five peers that knew nothing of its lane.

**Cause.** Of an operator's four witnesses only two need be honest. Here one had forgotten too, and the other was the one peer that was not heard.

**Fix.** A status says whether its sender has booted since the interval opened, or has rejoined it. It goes on saying so once it is confirmed, since that shows nothing of what it witnessed.
A node in doubt needs five peers that have not booted, or else all six. Five such peers are safe however many have been restored. All six are safe unless both honest witnesses were restored too, which is [booted-together](bug-booted-together.md).

One rule is stronger and still lets a blackout pass: take all six only if all six have booted. It leaves the same attack, with two more reboots, and any two to six reboots at once would then need a person. It was not taken.

**Test.** `two_operators_that_are_restored_together_do_not_vouch_for_each_other`, which fails without the fix. `any_number_of_reboots_needs_nobody_once_all_seven_are_back` guards the other side.

**Cost.** **After a blackout, or two reboots at once, the open intervals wait while a single operator stays away or silent,** until it returns or the others run `gridsum rejoin`. It took two before.
A status has one more byte.

**Attack.** The fix stopped a new committee beside one absent operator, which is [late-first-start](bug-late-first-start.md).
By reading: a liar that says it has booted only leaves itself out, and a node that has stayed up ignores the claim.
