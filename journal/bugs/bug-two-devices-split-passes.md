# two-devices-split-passes: a device and its replacement split the honest operators

**Fixed.** In an overlap, two liars could drop a replacement's reading that reached three honest operators on time, if the other two heard only the old device. That broke P10. Without an overlap the old device's reports are refused.

**How it showed.** In the simulator the replacements reached three honest operators, 0 to 0.9 s before the cutoff. All three meters were on no list, in both intervals of the overlap. Sent 12 s before the cutoff, none was lost.

**Cause.** An operator passes one report for each meter. At the cutoff, two honest ones pass the old device's, since they have not yet fetched the new one's. Neither report gets five passes unless the liars help. The totals are exact, and no meter is told `saved`.

**Options.** Two patches had already tried to let the present row go first: a former row's report waited on the disk until the cutoff, and [a fetched one was put off](bug-former-row-takes-place.md). No order of events can help an operator that has not yet heard of the other report.

| option | why not, or why |
|---|---|
| Pass a former row's report only once five lanes have ended and settled. | A third patch. The former row then loses P10, unless each overlap has a second end and a second wait. |
| Pass the present row's report after the former's, unless that was acked. | An ack rests on peers' passes, so one that has acked refuses the fifth pass that the replacement needs. And a lane's entry does not show its row, so a second pass could no longer be told from a lie. |
| A second pass for each meter, with the row in the entry. | Sound, but every rule about a meter's one place, one pass, one fail and conflicts needs a case for it, and the usual entry grows. |
| **A slot of its own for each former row.** | Chosen. Those rules, the lanes' format and the model stay as they are, and both patches go. |

**Fix.** Former rows have the slots after the roster's. An arrival's ticket and class say which slot it is for, and a fetched report's signature does. Besides [the discount](bug-former-row-gives-cover.md), two places know that two slots are one meter:

- The list takes a former row's report only if the present row has none, so a meter counts once.
- Before the list, such a meter gets no verdict but an ack under its present row. From the list it is `saved` if either slot lists that id.

The second half of that last rule was not in the first design. A poll has no class, and rows that differ only in their class share a ticket key. So a poll can land in the other slot, and would have been told `late` of a report that counted.

**Tests.** `a_replacement_that_reaches_three_honest_operators_counts_though_the_others_hear_the_old_device` was the expected failure. `crates/core/aggregator/tests/round/overlap.rs` has each rule, and three mutants break them.

**Cost.** Outside an overlap, a look into an empty vector. In one, a second row of the table for each replaced meter. A device under its former row has its receipt with the list; before, it came just after the cutoff.
