# Python and the programs gave different days in some zones

**Fixed.** With Debian's rules of 2025b, a day in Vancouver was 121,728,500 Wh by the command and 121,999,165 by Python, both whole.

**Found by** an independent test of the clients.

**Cause.** The programs have their rules built in, and Python took the machine's.

**Fix.** Python reads the package `tzdata`, and demands a version no older than the programs'.

**Test.** `test_the_machines_own_rules_for_a_zone_part_python_from_no_program`.

**Cost.** A change of the law reaches the programs only with a release, so a newer `tzdata` can still differ from them. The manual says so.

**Rerun.** The case that first showed it passes.
