# small-falls-push-out-large: four small falls make a meter forget a large one

**Fixed.** If the sample at a period's end was too high, and four more samples at boundaries were too high by as little as 1 Wh before the call, the invoice held the first error and was marked exact.

**How it showed.** In an attack on [undercut-boundary-billed](bug-undercut-boundary-billed.md). 3,364 kWh were stated for 3,360. With three small falls the statement is marked.

**Cause.** A meter remembers four falls, and the deepest that has returned gives way. By reading, shallow ones therefore stay for good, so a meter that has had three has only one place left.

**Fix.** The mark now follows from [the count of contradictions](bug-gap-hides-leap-in-parts.md), which has no places to run out of. The four places hold only falls whose return is still watched for.
If a fifth comes, the deepest gives way, and its depth is kept in a sum. Each rise by half of the shallowest in that sum is marked, until such rises have made up for all of it.

**Test.** `an_undercut_sample_is_not_stated_as_exact_though_small_falls_follow`, which is the first reproduction, and `the_return_from_each_of_many_dips_is_not_stated_as_exact`. Both fail without the fix.

**Cost.** A register that has had five falls with no return, of which those that gave way were both deep and shallow, can have its invoices marked until its device is replaced. Its figures and readings do not change by that.

**Attack.** The count held, but [a home's own use emptied the sum](bug-use-makes-up-for-dip.md). That is fixed.
