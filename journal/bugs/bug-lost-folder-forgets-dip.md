# lost-folder-forgets-dip: a meter that loses its whole folder bills a dip's return as exact

**Open.** If a register falls, the meter loses its folder before its next statement, and the register returns in a later period, that invoice has the return and is called exact: 692 kWh for 672. With a sample every 10 s, a return of over 1.5 kWh is refused as a leap. Compare such a meter with its display.

It is what is left of [lost-records-forget-dip](bug-lost-records-forget-dip.md).

**Cause.** Only the folder knew of the fall. The meter then has the samples of a new one whose home used that much.

**Tried.** The office knows that the id is not new, so [it can mark the invoices after a new key](../../experiments/mark-new-keys.patch). With that the expected failure passes, and so do 80 tests of displays, estimates and invoices.
But a lost folder and an ordinary swap look the same to it: a new key under an old id. A return can come at any time, so the mark could never end. Every meter that has ever been swapped would be billed by "estimates" for good, and the mark would mean nothing. It was not taken.

**Left to try.** The utility knows which of the two it was, but has no way to say so. Or a statement could say whether any one step was over half a kWh, which would spare the swapped meters that have frequent samples.

**Test.** The expected failure is `a_dips_return_is_not_billed_as_exact_though_the_meter_has_lost_its_whole_folder`.
