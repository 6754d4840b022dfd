# A register's column of states is passed over if its heading and its words are unlike ours

**Open.** A register that has its states under a heading unlike `status`, and another word than `removed`, confirms meters that are gone, and they give cover. Name that column `status`, with `installed`, `planned` or `removed`.

**How it showed.** [A trial with real inputs](../real-inputs.md) found it.

**Cause.** Columns that are not read are passed over, unless they look like ours.

**Not fixed.** No list of words covers every language. To refuse every register that has other columns and no `status` would void sound ones that are in use, so that needs a setting which names the columns to pass over.

**Test.** `a_register_with_its_states_in_other_words_confirms_no_meter_that_is_gone` is expected to fail.
