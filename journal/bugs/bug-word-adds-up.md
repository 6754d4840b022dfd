# word-adds-up: keys on the utility's word added up over approvals

**Fixed.** With `take_utilitys_word`, each approval of one harmless row gave the utility another 5% of a district to rekey. After four it could read a home.

**How it showed.** In a district of 1,000, each review still said that an attacker needed some 250 meters.

**Cause.** An approval started the count again, and nothing counted the keys that were ever taken on the utility's word.

**Fix.** Those are counted for good. At half of what the coverage asks for, no more pass unattended, and neither do removals, which would shrink the district around them. A review says how many such keys its weakest district has.

**Test.** `approvals_of_other_rows_do_not_let_the_utility_rekey_a_quarter_of_a_district_on_its_word`, which is the first reproduction, and
`approvals_of_other_rows_do_not_let_the_utility_remove_the_cover_around_keys_on_its_word` fail without the fix.

**Cost.** Once an eighth of a district has been enrolled or rekeyed on the utility's word, such an operator approves its further rows by hand. The file `review` in the data folder has a new field.

**Attack.** Approved moves gathered such keys in one district, and a home was read. That is mended in [word-moves-house](bug-word-moves-house.md).
