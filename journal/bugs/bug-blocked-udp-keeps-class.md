# A meter whose UDP is blocked does not follow its new class

**Open.** If a household's meter reaches only its gateway but lacks `--no-direct`, and its row is made industrial under the same key, every reading is refused, with that reason. Give it `--no-direct`, or a new key.

**Found by** reading the fix for [gateway-only-meter-keeps-class](bug-gateway-only-meter-keeps-class.md).

**Cause.** A meter that may go to the operators [takes only their word](../following-the-class.md) on its class, and this one never hears it.

**A fix to try.** Take the gateway's word if no operator was heard. As things stand, a lying gateway could then turn the class of any meter during an outage, which would cost it the first reading after that. So the operators' refusal would first have to let that reading be signed anew.

**Test.** `a_meter_that_cannot_reach_the_operators_takes_its_gateways_word_on_its_class` is expected to fail.
