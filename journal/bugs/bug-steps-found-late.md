# steps-found-late: a coarse register with an odd offset is found out only as its load changes

**A limit.** After its first start or a swap, a register with coarse steps and an odd offset gives readings until its movement has changed 16 times, which takes about seven hours, or 64 times if it has ever moved finely. One whose step is no whole number of Wh takes 64 intervals of a changing load, after each start of the program, and is never found unless a kWh is a whole number of its steps. If all the other counted meters are then alike, the total shows the one finer home's reading, up to a multiple of that step.

**How it showed.** It is what is left of [offset-steps](bug-offset-steps.md). A register that shows 1, 251, 501 and so on, one step in each interval, gives readings for as long as it does so.

**Cause.** Those are the very samples of a fine register under 1 kW.

**Tried.** No fix is possible that silences no honest meter: both give the same samples, so whatever silences one silences the other. The same holds for a few changing movements, which real homes' fine registers share by chance.
Asking for only 12 cost 20 starts of real homes a reading. Going by the divisor from the first movement was built and undone, since every meter with one sample in an interval lost its first reading.

**Test.** `a_coarse_register_with_an_odd_offset_gives_readings_until_its_load_changes` and `one_whose_value_looks_fine_reads_zero_until_it_first_moves` pin the edge.

**Cost.** None.

**Attack.** The argument holds, but it shows only that a fix costs readings. On the Swiss homes with one sample in each interval, to wait for a fine divisor would cost each start a median of one reading, 2.3 on average, and eight at the 99th percentile.
An exactly steady load would never give one. So this is a choice between those readings and a leak that needs 49 such neighbours, all within hours of their start.

**Upheld as a limit** by an independent review. To demand a proof of fine steps first was modelled: meters of 117 kW lost 15% of their readings, and those of 462 kW 52%, so that silence would follow the load.
