# A meter whose UDP is blocked did not follow its new class

**Fixed.** If a household's meter reached only its gateway but lacked `--no-direct`, and its row was made industrial under the same key, every reading was refused.

**Found by** reading the fix for [gateway-only-meter-keeps-class](bug-gateway-only-meter-keeps-class.md).

**Cause.** A meter that may go to the operators took only their word on its class, and this one never heard it.

**Fix.** It [takes the gateway's word](../following-the-class.md) if the try is given up and no server holds the report. A lying gateway can so turn any meter's class during an outage. So three operators' refusal now lets a reading be signed anew even if the class has just changed, and the lie costs only a round trip.

**Test.** `a_meter_that_cannot_reach_the_operators_takes_its_gateways_word_on_its_class` was the expected failure. `if_that_word_was_false_the_operators_refusal_costs_no_reading` fails without the second part.

**Cost.** The refused reading is lost, since a gateway may have uploaded it.
