# The guide for displays left out the ratio

**Fixed.** Behind transformers, households that took 280 and 80 kWh were billed 56 and 304.

**Found by** an independent test of the clients.

**Cause.** The office does not know a meter's `--ratio`, and the guide said to write down the display as it is.

**Fix.** The guide says to multiply.

**Test.** None, since no program changed.

**Cost.** None.
