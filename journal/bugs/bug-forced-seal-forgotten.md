# forced-seal-forgotten: a restore hides a forced seal, and the votes that followed it

**Fixed.** If an operator forced its seal, and its machine was then restored to earlier in that interval, it could vote again, or ack a reading that the seal lacked. Beside two liars, that could give two totals or lose a saved reading.

**How it showed.** In two tests of the round, which show the second vote and the ack. Operator 1 is not heard by its peers when it is forced, and they all confirm its old disk afterwards.

**Cause.** [After a boot](bug-unwitnessed-words.md) a node took a lane without a seal to mean that it had not voted, and no ended lane to mean that it had not sealed. A forced operator waits for neither.

**Fix.** It may have sealed once the cutoff has passed. It may have voted once any peer's lane has a seal, since a vote takes five seals, and one of those is an honest confirmer's.

**Test.** `after_a_boot_an_operator_that_may_have_voted_on_a_forced_seal_casts_no_vote` and `after_a_boot_an_operator_acks_nothing_beyond_a_seal_that_it_may_have_forced`. Both fail without the fix.

**Cost.** A node that had begun its lane, rebooted, and is back only after a peer has sealed, sends no vote in that interval. It had to wait for five other seals anyway, so this matters only if two of those peers then do not vote. One `gridsum rejoin` ends that wait.

**Attack.** Only read. A forced seal still waits until the start of its lane is witnessed, so a lane that has not begun hides none.
A liar that seals early silences a node that has rebooted, but it could already stop that node by withholding its seal.
