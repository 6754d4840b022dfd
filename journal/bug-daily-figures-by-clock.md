# daily-figures-by-clock: whoever sets the clock gets a figure for each day

**Open.** A utility that sets a meter's clock and invents moves can get a statement for each real day, where a stay should have seven. Give meters a source of time that the utility does not control.

**How it showed.** Five real days of 48, 96, 3, 144 and 24 kWh came out as five statements with just those figures.

**Cause.** A statement needs only one day of timed intervals.

**Tried.** Not yet. Asking for seven days would blank every stay of a week that has one gap, and [lose its energy](bug-blank-stay-drops-energy.md). The two must be fixed together.

**Test.** `five_weeks_that_pass_in_five_days` is expected to fail.

**Cost.** None.
