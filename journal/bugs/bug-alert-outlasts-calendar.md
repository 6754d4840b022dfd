# alert-outlasts-calendar: a node went on saying that a published calendar waited

**Fixed.** If a node that waited for its peers' word first heard during a handover's notice that the calendar was published, `GridsumCalendarWaits` went on firing until the node was restarted.

**How it showed.** In an attack on [two-signers-restored](bug-two-signers-restored.md). No calendar or bill was wrong, or late.

**Cause.** A calendar that is taken over from the outgoing committee stays among those that gather signatures.

**Fix.** A node names no peer for a calendar that it holds as published, or whose rival it does.

**Test.** `a_node_names_nobody_for_a_calendar_that_it_has_taken_over` fails without the fix.

**Cost.** None. What a node signs is unchanged.

**Attack.** Someone else played 42 handovers that replace none to three members, on the nodes' calendars without processes. No node that had taken the calendar over named a peer. One that had not heard of it named peers just while five notes still counted.
If the utility's key was replaced too, the alert still went on until the calendar was proposed again, though the node needs no peer's word for that. The copy's signatures no longer held, so it passed for unpublished.
That is mended: whose signatures the copy has no longer matters. `a_node_names_nobody_for_a_calendar_that_it_has_taken_over_from_another_utility_key` fails without that. The 42 were not played again. Keep.

That mend was then read by a third person. A node signs a calendar that it holds as published without any peer's word, and never signs its rival. So the alert is silent only where no peer is awaited. Keep.
