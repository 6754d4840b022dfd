# An area's card turned into a district's

**Fixed.** At an unpublished interval, during a failed fetch, or by a link to an unknown area, the page showed an unrelated district. An area of districts that are too small said "0 of 63", as if it were dark (*small-area-looks-dark*).

**Found by** an independent test of the pages in Chromium.

**Cause.** Areas exist only with a publication, and the card fell back to the largest district. An area counted only the meters in its sum.

**Fix.** The card keeps the area's name, and says why it has no total. One with no sum counts all its meters, as the command does.

**Test.** `test_an_area_without_a_total_keeps_its_card_and_says_why`, which fails without the fix.

**Cost.** None.
