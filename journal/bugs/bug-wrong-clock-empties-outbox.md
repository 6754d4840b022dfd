# Two readings under a wrong clock removed all true ones

**Fixed.** With a clock that was ten days ahead, a second `submit` pruned a reading that was seconds old and lacked its receipt.

**How it showed.** An independent test of the meters could never fetch that receipt afterwards. After a first fix, its script showed the same when it took `--interval` from that clock too.

**Cause.** Ages were measured up to the moment at which the last reading but one was posted, whoever had dated it. The first fix went by the intervals that the operators or the caller had vouched for. But a script knows no better than its clock, with `submit` or with `request`.

**Fix.** Ages go no further than the operators' word. Beyond that, each later reading counts for the shortest step between two readings' intervals, if that is a day at most. So a jump ages nothing.

| option | why not, or why |
|---|---|
| Go by the operators' word alone. | A meter that only runs `request` never has it, and would [keep its readings for a year](bug-request-keeps-readings.md) again. |
| Count each step for a day at most. | Every jump still ages all readings by a day, which may be all that they are kept for. |
| **Count the readings, at their shortest step.** | Chosen. A clock must run fast by even steps, for as many readings as are kept, and nothing tells that from time that passes. |

The C library names no intervals, so what it has signed always went by the operators' word. Firmware has no flash for the new rule. It may still forget a reading that it never signed, after two closes under a clock that is over a day ahead.

**Test.** `readings_that_a_wrong_clock_has_dated_remove_no_other` fails without the first fix, and `nor_do_those_whose_intervals_the_caller_took_from_that_clock` without the second. `a_meter_that_never_hears_the_operators_still_forgets_its_readings_even_after_a_jump` guards the other side.

**Rerun.** The script with `--interval` passes, unchanged, and so does that of request-keeps-readings.

**Cost.** A meter that is cut off from all operators keeps its readings for longer, by as much as it has left intervals out. An independent test found that this can be far longer: readings that are over a day apart are then never removed by age, and one short step among daily readings kept them for 54 days and not 2.
