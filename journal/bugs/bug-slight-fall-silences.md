# slight-fall-silences: a fall of 1 Wh in an idle register cost a day of readings

**Fixed.** A register that fell by 1 Wh and then stood still, as export does in winter, silenced its meter for 96 intervals. Some dongles' totals drop so at each midnight.

**How it showed.** A made-up CSV with such a fall gave one reading of eight.

**Cause.** A fallen register was believed only once it had risen in two intervals, however little it had lost.

**Fix.** A fall of up to 100 Wh is believed after two boundaries. One of up to 10 Wh is then forgotten, since any use would pass for its return and cost a reading, and nightly ones would crowd out the watch for a deep dip.
Holding the register at its old level would cost no reading at all, but it is a guess, and would make a later reading wrong.

**Test.** `a_slight_fall_of_an_idle_register_costs_two_intervals` has falls of 1 to 100 Wh in seven nights, in export and in an empty home's import. `the_first_use_after_a_fall_of_one_step_costs_no_reading` has the rest.

**Cost.** A dip of up to 10 Wh that lasts over two boundaries puts that much into the reading in which it returns. Each fall still marks its statement.
