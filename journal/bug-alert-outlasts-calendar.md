# alert-outlasts-calendar: a node went on saying that a published calendar waited

**Fixed.** If a node that waited for its peers' word first heard during a handover's notice that the calendar was published, `GridsumCalendarWaits` went on firing until the node was restarted.

**How it showed.** In an attack on [two-signers-restored](bug-two-signers-restored.md). No calendar or bill was wrong, or late.

**Cause.** A calendar that is taken over from the outgoing committee stays among those that gather signatures.

**Fix.** A node names no peer for a calendar that it holds as published, or whose rival it does.

**Test.** `a_node_names_nobody_for_a_calendar_that_it_has_taken_over` fails without the fix.

**Cost.** None. What a node signs is unchanged.
