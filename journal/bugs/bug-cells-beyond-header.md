# cells-beyond-header: a register confirmed a meter whose row said `removed`

**Fixed.** Rosters, changes and registers dropped cells beyond the header, yet refused a whole file for a column that gridsum does not use.

**How it showed.** A row that ended in `,removed`, under a header without `status`, confirmed its meter. An unquoted comma cut a district's name short. A column `Remarks`, `HOUSEHOLD`, tabs or CR alone voided the file, and `Liège` in Unicode's two forms made two districts.

**Cause.** These files had a reader of headers of their own, which paired headings with cells until either ran out.

**Fix.** A value without a heading is refused by its line. Other columns are passed over, unless one looks meant for ours ([the rules](../real-inputs.md#columns-that-are-not-read)). Names are compared with their accents composed.

**Test.** `a_register_that_cannot_be_read_whole_is_an_error_that_says_where`, `a_register_as_an_authority_exports_it_confirms_what_a_plain_one_does`, `an_error_in_a_csv_names_its_line_and_column` and `a_name_in_both_of_its_unicode_forms_is_one_district`.

**Cost.** A register with values beyond its header is now refused whole, and confirms nothing until it is mended.
