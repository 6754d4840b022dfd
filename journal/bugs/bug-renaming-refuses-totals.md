# While a district is being renamed, its totals can be refused

**Open.** A district's totals are refused as `disowned`, for good, while the registers call it by another name than the roster in force. Keep its name, and rename only its area.

**Found by** an independent test of the clients. A later one found the same where two districts swap their names.

**Cause.** A register disowns each meter to which it gives another district, and goes by the name. Nodes read it at an adoption, when that begins to hold, and hourly while they find a difference. So no moment for changing the registers is safe: with the registers first and a notice of 4 intervals, real nodes refused 4.

**Tried.** A district with the same meters under another name kept its cover, from a4742708 on. A district that has gone whole to a depot looks the same, and two ways were found to read a home there. So that [was undone](../annexes.md#why-it-was-undone), and is kept as `experiments/spared-renamings.patch`.

**A fix to try.** Let a register give a district both names for a time, in a column of its own. Whoever keeps the register then vouches for the renaming, and no node guesses. It was not built.

**Test.** `a_district_that_the_register_has_only_renamed_keeps_its_cover` is expected to fail.
