# gaps-fill-profile: with short intervals, frequent gaps shortened what a meter remembers

**Fixed.** At one-minute intervals, two missed samples an hour in firmware, or about ten with `gridsum-meter`, overwrote the start of a month, whose energy was then spread and marked.

**How it showed.** Firmware's profile held 69 days without gaps, 38 with one an hour, and 21 with three. [An independent reading](../limits-judged-again.md#not-upheld) did not uphold that as a limit.

**Cause.** A quarter hour took one point of [the load profile](../short-intervals.md), and each gap inside it two more. Each gap also counts as a leap that may have been missed, and that count took four bytes.

**Fix.** A gap inside a quarter hour is folded like any other step, if the registers rose within the class. The point's count of timed intervals says how much of it lay in gaps, so a statement spreads and marks just as many as before. A gap across a quarter hour's boundary keeps its points.
The sieve finds a clock's steps by their gaps, which is why they had been kept. It now ends a run at a point that lacks two timed intervals or more, and takes those for the gap's length.

Folding alone gave about 30 days with three gaps an hour, which is too few for a month. New pages therefore store the count of leaps in their low bits, and a page's mark says which kind it is. Stored pages are read and filled as before. By reckoning, firmware now holds 40 days with three gaps an hour, and as long with any number that lie inside quarter hours. In a folder, [pages also grow](../short-intervals.md).

**Test.** `a_missed_minute_in_every_twenty_does_not_overwrite_the_start_of_a_month` was the expected failure, and now demands the exact count of spread minutes after 38 days. `in_a_folder_only_the_gaps_themselves_are_spread` lives 66 days with a gap in every eight minutes, where it lived 13. `a_small_step_of_the_clock_is_found_though_its_gap_was_folded` guards the sieve.

**Cost.** A gap after a stay marks its last step, which is now a whole quarter hour: 11 more minutes in that test, where it was 5. Earlier programs cannot read the new pages. If most quarter hours' own boundaries are missed, firmware still holds less than a month.
