# A wiped node whose peers had just started took back only the newest evidence

**Fixed.** If all nodes restarted and one had lost its data, it lacked its older evidence until its next start or the next day.

**Found by** an independent test of [the fix that takes evidence from peers](bug-restores-lose-evidence.md), on real processes. A liar had left evidence in 110 intervals, and the node took back 47.

**Cause.** Each process began its public index with no evidence, and added 32 intervals a second as it looked their files over. The wiped node took such an index for the whole. A mirror goes by the same index.

**Fix.** The index begins with every file of evidence in the folder. An interval leaves it if both its copies turn out to be damaged.

**Test.** `the_first_index_after_a_start_names_all_evidence`. In the first case the node now takes back all 110.

**Cost.** None.
