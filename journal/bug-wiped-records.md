# wiped-records: a meter whose records are gone signs twice

**Open.** If `book` and `spent` are both removed or rolled back, `gridsum-meter` can sign a second reading for an interval. Nothing is miscounted or revealed, but operators then hold proof against the meter. Wait for the next cutoff before you start such a meter.

**How it showed.** With real nodes, both files were removed after a reading was saved. A second reading was signed, and got `conflict`. The first counted once.

**Cause.** `Home::open` takes a folder with a key and no records for a new meter's.

**Tried.** Not yet. `init` could write the records, so that a key without them gives up every interval that has opened, as in the firmware. A rollback of all storage has no cure without a counter in hardware.

**Test.** `a_meter_whose_records_are_wiped_signs_no_second_reading`, which is expected to fail.

**Cost.** None.
