# Enrolling a meter as industrial silenced it

**Fixed.** If only a household's row was made industrial, all its readings were refused after the overlap.

**Found by** an independent test of the clients.

**Cause.** `gridsum-meter` kept the class with its key, and the roster also takes a new class under the same key, as firmware may use.

**Fix.** At first only the advice changed, to a new key. The meter now [follows the roster](../following-the-class.md) when a report is refused for its class, and signs that reading anew.
At short intervals that [at first failed behind a gateway](bug-gateway-only-meter-keeps-class.md). Two cases are open: [it does not go below its key's class](bug-lower-class-silences-meter.md), and [it does not follow if it tries the operators in vain](bug-blocked-udp-keeps-class.md).

**Test.** `a_households_meter_that_the_roster_has_as_industrial_loses_no_reading` has seven real nodes. `on_its_only_gateways_word_a_meter_changes_its_class_but_signs_no_reading_anew` goes there and back.

**Cost.** One more file, `class.json`. With `--no-direct`, the change costs one reading. A reading beyond the old class is not sent until one within it has been refused.

**Rerun.** Six meters ran through a real change of class, at intervals of 6 s. Two that could reach the operators were saved in all 32 intervals, and the program before the fix in none after the overlap. One with `--no-direct --timeout 5` lost one reading. Two with `--no-direct` and the default timeout did not follow in 22 intervals, which is the bug gateway-only-meter-keeps-class.
