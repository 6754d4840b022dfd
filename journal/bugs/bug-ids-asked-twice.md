# ids-asked-twice: a node that was behind asked several peers for the same ids

**Fixed.** It cost 32 bytes for each id, on a link that was already full.

**How it showed.** With [the new order of checkers](../group-verdicts.md), a node in a test asked for 628 ids of 600 reports.

**Cause.** A request covered several batches of one lane. If the first took the lane to the limit of its debt, the ids for the rest lay in batches that could not be followed. Other lanes, which named the same reports, could not use them there.

**Fix.** Until the cutoff, a request stops at the batch that reaches that limit. Our first try left out the debt that the lane already had, and changed nothing.

**Test.** `a_node_whose_link_is_behind_asks_for_each_id_once_and_leaves_the_reports_to_their_meters` is unchanged, and fails without the fix. It now counts 568.

**Cost.** A round trip more for each 32,768 ids, at most.
