# impossible-leap: a register that leapt within seconds was believed

**Fixed.** A register that leapt and stayed high past the cutoff, that thawed after a freeze, or whose first sample was too low, put kilowatt-hours in a reading that the home had not used in that interval. The first sample's error was billed too.

**How it showed.** It was part of [uncontradicted-sample](bug-uncontradicted-sample.md).

**Cause.** Only a whole reading was held against the class. 5 kWh are within that, but no home takes them in ten seconds.

**Fix.** An interval gets no reading if a register rises between two samples by more than the class allows in their distance and 30 s more. For a household with a sample every 10 s that is 1,456 Wh. The energy is still billed, since it is real after a freeze.
If the leap is from a device's first sample, that sample is dropped, and two intervals are stated as unmetered. This only refuses: no sample is believed for being within the class.

**Test.** `a_leap_that_outlasts_the_cutoff_gives_no_wrong_reading`, `a_register_that_thaws_does_not_put_the_energy_of_earlier_intervals_in_a_reading` and `a_first_sample_that_is_too_low_is_in_no_reading_and_no_bill`. All fail without the rule.

**Cost.** A household that draws over 131 kW for more than 30 s can lose that interval's reading.

**Attack.** A wrong second sample and a restart after a leap [broke it](bug-leap-misjudged.md), and are fixed. Slow sensors, uptimes that jitter and a trial's short intervals were only read.
