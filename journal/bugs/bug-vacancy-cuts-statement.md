# A statement was cut down for a week in which the home was switched off

**Fixed.** Time out of the roster, between two enrolments of one key, takes no share of a statement as far as that has gaps. A display restores whatever is still cut.

**Found by** an independent test that played the leads of the others.

**How it showed.** A home took 1,081 kWh, all while enrolled, and was billed 721. Its display changed nothing.

**Cause.** The cut that guards against a key which is enrolled late took each interval for equally used.

**Fix.** As above, within the meter's class.

**Not done.** A meter that runs on while it is out of the roster [is still cut](bug-running-meter-cut-in-vacancy.md).

**Test.** `a_vacancy_takes_no_share_of_a_statement_if_the_home_was_off_or_the_display_says_so` fails on the earlier program. Its script passes, with `GRIDSUM_ACCEPT_ONE_DISK` set, since it has one disk.

**Cost.** If only the reader was off, the vacancy's energy is billed too. The invoice is marked.
