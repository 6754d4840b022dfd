# An error repeated a password that was given in the wrong place

**Fixed.** No error about the command line shows an argument that looks like a connection string with a password, or that may have been split off one.

**Found by** an independent test of the office's fixes.

**How it showed.** `office status postgres://u:abc@db/g` and `office give-up --database user=u password=abc` printed it. And beside any `--database URL`, a slip such as `--tarif` was no longer named.

**Cause.** [The last fix](bug-password-still-repeated.md) judged the command line by what followed `--database`, and not the argument that the error quotes.

**Fix.** That argument is judged, in every kind of error. `moves`, `displays`, `losses` and `new-journal` refuse such a text as a file's name, unless the file exists.

**Test.** `a_password_in_the_wrong_place_is_not_repeated_and_other_slips_are_named` fails on the earlier program.

**Cost.** Beside a connection string, a bad day for `give-up` is not quoted.
