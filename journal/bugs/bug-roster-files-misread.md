# `roster sync` took four kinds of file wrongly

**Fixed.** Each could take a meter out or move it, with exit code 0. The operators' registers would still have had to confirm the row.

**Found by** an independent test of the operator's tools, with `--dry-run`.

| the file | what was done | now |
|---|---|---|
| A register of assets has a swap as the old device `removed` with a date, and the new one `installed`. | The keys were swapped at once, and the meter was removed at that date. | A dated removal must not have another key than the meter's other line. |
| A district is `NULL`, `\N` or `#N/A`. | The meter moved to a district of that name. | Refused, unless the roster has that district already. `roster change` and the ceremony share the rule. |
| A spreadsheet has rounded an id of 18 digits. | One meter was removed, and one enrolled with its keys. | Refused, if a meter that rounds to it has that key and is not in the file. |
| The file is cut off after `removed`, before the date. | The meter was removed at once. | Refused, if the header has `from`. |

**Cause.** Little more than the id was read of a removal, and a district's name was never compared with the words for no value.

**Tests.** `a_removal_of_the_old_device_is_not_taken_for_one_of_the_meter`, `a_word_for_no_value_is_no_new_district`, `an_id_that_a_spreadsheet_has_rounded_takes_no_meter_out` and `a_removal_that_is_cut_off_before_its_date_is_refused`.

**Left as it is.** An undated `removed` beside a dated `planned` removes the meter now and enrols the new device then. That is what the file says, and how a vacancy is written. Operators' registers may still name a district `NA`, since refusing would void all of one.

**Cost.** A hand-written removal needs its last comma in a file with `from`. No new district can be called `NA` or `None`.
