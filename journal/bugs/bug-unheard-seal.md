# unheard-seal: a restored operator acks beyond a seal that only liars heard

**Fixed.** An operator whose lane no honest peer had heard could seal, be restored to before the interval, and then ack a reading that this seal did not reach. Two liars could leave that reading out.

**How it showed.** In an attack on [forgetful-node](bug-forgetful-node.md). Operator 1 heard its peers, and they did not hear it. It sealed, was restored, found five peers that knew nothing of its lane, and acked a further report.
Its first seal, those of two liars and those of two operators that had sealed early are a sound proposal without that report.

**Cause.** Acks and votes waited for witnesses, and the seal did not. But a seal is a promise too: that nothing is acked after it.

**Fix.** An operator seals only once four peers have some of its lane, also when the seal is forced. A snapshot from after its last witnessed batch can still hide a seal, which is part of [unwitnessed-words](bug-unwitnessed-words.md).

**Test.** `an_operator_acks_nothing_beyond_a_seal_that_it_signed_before_a_restore`, which fails without the fix. It shows the seal and the ack, and does not play the liars' proposal.

**Cost.** None where the operator has passed a report before the cutoff. Otherwise its seal waits for a round trip and a status.

**Attack.** Only read, and nothing was found. Five honest operators are each other's four witnesses, so silent liars cannot keep one from sealing. One that has rejoined needs none.
