# The next household could read the last one's statements

**Fixed.** A meter's folder kept every statement for good, and nothing removed them whole: the last six came back from the meter's own records.

**Found by** an internal review of the limits.

**Fix.** `gridsum-meter erase-statements` removes them from both places, or with `--before` those up to a move. One that the office has not signed for stays, and the command says so.

To erase them by itself at a move was rejected. That call makes the last statement, which the leaver needs to check the invoice, and an invented move would erase its own evidence.

**Test.** `a_home_erases_its_statements_but_for_those_that_must_still_be_sent`.

**Cost.** An office that has lost an erased statement cannot have it again.
