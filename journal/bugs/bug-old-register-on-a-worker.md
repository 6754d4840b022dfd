# old-register-on-a-worker: a further worker's old register undid its lead's discount

**Fixed.** A further worker with an old copy of the register vouched for meters that its lead disowned. Beside two liars, one such worker let meters in a depot be cover, so a home could be read.

**How it showed.** In an attack on [silent-disowned-refuse-district](bug-silent-disowned-refuse-district.md). A district listed one home and 49 disowned meters, all in the second slice. Every honest lead disowned them, and the total was opened.

**Cause.** The discount was the lower of the leads' count and the slices' figures, and nothing held a worker's register against its lead's.

**Fix.** Only a lead worker reads the register, as before. Any listed meter of another slice may be disowned, unless the lead has [told that worker which are](bug-untold-workers-refuse-district.md).

**Test.** `a_second_workers_old_register_does_not_undo_its_leads_discount` failed without the fix. The test with real nodes whose workers each had a register went with that feature, and the test of a second worker's tally now demands all that it lists.

**Cost.** With several workers, [silent meters can still cost a total](bug-unnamed-disowned-refuse-district.md).
