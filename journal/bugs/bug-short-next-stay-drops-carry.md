# short-next-stay-drops-carry: energy that was carried and stated was not billed

**Fixed.** If the stay after a blank one was metered or enrolled for under 50 intervals, the blank stay remained an estimate, though its energy had been stated.

**How it showed.** Blank weeks of 1,286 and 672 kWh were billed as their peers' 67.

**Cause.** It came with the fix of [blank-stay-drops-energy](bug-blank-stay-drops-energy.md). The office gave no share of a statement whose own stay was too short to be believed.

**Fix.** It withholds the share only if the class rules that statement out, or another key made it.

**Test.** `a_blank_stay_gets_its_share_however_short_the_next_is` failed without the fix, and runs on both databases.

**Cost.** None.

**Attack.** Only read. No way was found to a share from another key, or from a statement that the class rules out. Its test has since been given fifty peers, and still demands exact figures.
