# Why a power cut marks a bill

**Current.**

A trial cut ten homes' power in the middle of a period with one band, and their invoices were marked `spread`. No energy seemed able to change its band or its stay, and a storm then marks every home of a district.

A gap may go unmarked only if that is certain. Its mark may depend [neither on prices](bugs/bug-gap-exact-under-flat-tariff.md), since the export has none, [nor on the load](bugs/bug-marks-show-load.md), which whoever cuts the power would learn.

| option | why not, or why |
|---|---|
| The office ignores gaps if the calendar has one band. | A statement does not say where its gaps lie, so one may reach over the stay's end. |
| The meter does not count a gap that lies in one stay and one band. | It was built, as one line. 17 of the meter's 161 tests of faults then failed, the random lives among them. |
| The same, but only if the register rose little across the gap. | That shows the load. |
| **Every gap marks its stay.** | |

The second option fails because a gap hides more than the times of its own energy. A reader that froze before the last period's end thaws at the boot, so the rise across the gap holds energy of an earlier stay and other bands. In `a_leap_that_a_home_could_have_caused_is_not_stated_as_exact_though_it_comes_as_the_program_starts`, a band of 193 kWh was then stated as 171, and called exact. A fall's return can hide in a gap too: `the_return_from_a_dip_is_not_stated_as_exact_though_a_gap_has_passed_for_it` stated 692 kWh, unmarked, with the return in it.

A sound home gives the same two samples around its gap as such a faulty one. So no gap is certain, and the mark stays. It changes no figure, and under a flat tariff the invoice has nothing at stake.
