# A stolen key's row got an overlap when a later change carried it on

**Fixed.** Each waiting row keeps its own overlap, or none.

**How it showed.** A review of announced handovers found it by reading. An independent test of the tools saw the reverse: `--at-once` also took the overlap from other meters' swaps that it carried on.

**Cause.** The option held for a whole application, and waiting rows were fetched without their amendments' tags.

**Fix.** Rows that hold at once go in amendments of their own, from which `roster change` and `roster sync` read that back. The note beside the utility's key lists them too.

**Test.** `a_row_that_waits_keeps_its_own_overlap_or_none_whichever_change_carries_it_on` and `a_note_opens_with_or_without_its_list_of_meters`.

**Cost.** To give such a row an overlap after all takes `--drop-waiting`.
