# restored-together: two restored machines vouch for each other

**Open.** If two honest operators restore their machines while one interval is open, beside two liars and a partition, both can take part in it again, and it can lose saved readings or get two totals. Start a restored node only once the intervals that were open are published.

**How it showed.** It is what [forgetful-node](bug-forgetful-node.md) leaves. Operators 1, 2, 3, 6 and 7 save readings. Then 1 and 2 are restored, 6 and 7 deny everything, and 3 is cut off. Operator 1 finds five peers that know nothing of its lane.

**Cause.** Of an operator's four witnesses only two need be honest. Here one has forgotten too, and the other is the one peer that is not heard.

**Tried.** A peer that is itself in doubt could be left out of the five. But after a power cut all are, and they see the same as here, so every blackout would need a person at five operators.
Asking all six would make every reboot beside one absent operator wait. Neither was taken.

**Test.** `two_operators_that_are_restored_together_do_not_vouch_for_each_other` is an expected failure.

**Cost.** None.
