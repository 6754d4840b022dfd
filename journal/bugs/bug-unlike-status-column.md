# A register's column of states is passed over if its heading and its words are unlike ours

**Fixed.** A register that had its states under a heading unlike `status`, and another word than `removed`, confirmed meters that were gone, and they gave cover.

**How it showed.** [A trial with real inputs](../real-inputs.md) found it.

**Cause.** Columns that are not read are passed over, unless they look like ours.

**Fix.** No list of words covers every language, so a register that has other columns must also have `status`. That needs no setting, since the column may be empty.

**Test.** `a_register_with_its_states_in_other_words_confirms_no_meter_that_is_gone`, which was expected to fail.

**Cost.** A sound register with other columns and no `status` is void until that is added. The changelog has the step.
