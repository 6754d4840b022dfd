# undercut-boundary-billed: a sample that the next one showed to be too high was billed as exact

**Fixed.** If the one sample at a period's end was too high by less than an interval's energy, the reading was withdrawn, but the invoice held the error and was marked exact.

**How it showed.** In an attack on [leap-across-period-end](bug-leap-across-period-end.md): 3,364 kWh were stated for 3,360. The random towns had avoided so small a leap.

**Cause.** A fall back to the sample of a moment ago leaves no doubt about the register, so it was not remembered. But the odd sample was already a point of the profile, and the next point was above it.

**Fix.** Such a fall is remembered if the odd sample stood for a boundary. The interval that ends in it is counted as lying in a gap, as the next one already was.

**Test.** `a_boundarys_sample_that_the_next_one_undercuts_is_not_stated_as_exact`, which fails without the fix. The random towns from seed 10,000 on play such samples.

**Cost.** It takes one of the four places for falls.

**Attack.** Later falls push this one out, which was run: [small-falls-push-out-large](bug-small-falls-push-out-large.md). Two high samples in a row were only read, and are marked.
