# district-change: moved meters gave false losses and verdicts

**Fixed.** Meters that changed district during a period gave losses of 46% and -576%, verdicts of fraud, and a wrong series.

**How it showed.** Nothing was lost, every meter was honest, and `losses` exited with 0.

**Cause.** A meter's whole period was booked to its last district.

**Fix.** The losses and the series share its energy in each band by its intervals in each district. That is an estimate, so it is shown as `carried`. The reconciliation allows for each such meter by itself, so two that swap districts do not cancel. Invoices do not change.

**Test.** `homes_that_change_district_are_no_loss_in_the_old_one`, `a_works_that_changes_district_is_not_taken_for_fraud_in_either` and `a_meter_that_changes_district_leaves_its_energy_where_it_was_counted`. They are the first reproductions, and fail without the fix.

**Cost.** `reconcile` and `losses` have a new column, `carried_wh`. In the period of a move, both districts leave more room for a lie.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.

**Attack by running.** 18 fresh towns of real meters, seeds 7310 to 7327 of `the_same_in_many_more_towns`, were held against their true energy. 25 more were played with made-up statements and homes that change district. No district was accused, and no unmarked loss was false.
