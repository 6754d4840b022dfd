# The page called an interval unpublished that three operators served

**Fixed.** If the first three operators that the page asked denied an interval, it asked no others, and said that no total was published.

**Found by** a rare failure of `test_totals_from_before_the_pinned_committee_are_shown_once_three_operators_serve_them` in CI. Its three servers come first in the order, unless another request has just moved them down.

**Cause.** Three denials both made a gap stand and ended the search. That is right beside two faulty operators, but more may lack old totals after losses of disks.

**Fix.** Three denials still make a gap, but the search goes on until five have denied it. A verified total takes the gap's place.

**Test.** That test has a new case in which the last three serve it. Its other cases are unchanged.

**Cost.** Two more requests for a true gap.
