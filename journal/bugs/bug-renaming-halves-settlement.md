# A renamed district got a false loss, and lost its series

**Fixed.** If a district was renamed or merged in a period, `office losses` gave 41% for 3%, with exit code 0. The series had 1,891 of 3,114 kWh, and its areas no figure at all.

**Found by** an independent test of the clients.

**Cause.** Energy is carried to the district in which it was used, but a feeder's rows counted for the whole period, and a meter only in its last district. An area lacked a figure wherever a district had no meters.

**Fix.** A district that begins or ends while meters change district gets no loss if a row gives it energy outside its own time. While it has none, neither do the districts that it shares meters with. The user then lists the feeder under both names.
A meter counts towards the 50 statements of each district that it stood in. Carried energy weighs as an estimate, so its error goes to the residual. An interval without meters gets no share, and adds nothing to an area.

An independent test of this fix still got 41% from a row that spans the renaming, given to the new name with 0 kWh to the old. So no row may span a district's end.

One row for the whole period is still believed for a new district whose parent goes on, since that is how a new feeder looks.

**Test.** `a_renamed_or_merged_district_has_no_loss_until_its_feeder_is_shared_out` and `a_renamed_district_has_a_series_under_each_name_and_its_area_a_whole_one`.

**Cost.** None.

**Rerun.** The case that first showed it passes.
