# transformer-ratio: a meter behind transformers gave a fraction of the energy

**Fixed.** Such a meter may show the secondary side's energy, which at 200/5 is a fortieth. No option gave the ratio, and no page warned of it.

**How it showed.** Owners of Aidon and Kamstrup meters report it to other readers' authors. Nothing in their data gives the ratio.

**Cause.** The registers were taken as they came.

**Fix.** `--ratio` multiplies registers and power, from every source. Another ratio counts as another meter. It must be whole: at 12.5, steps of 12 and 13 Wh would pass for a fine register.

**Test.** `a_transformers_ratio_multiplies_the_readings`, and `another_ratio_counts_as_another_meter`.

**Cost.** The step is multiplied too, so with three decimals of a kWh and a ratio over 10 the home is billed, but not counted. A ratio that nobody gives cannot be noticed.
