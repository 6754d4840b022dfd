# A household of a vacancy was given another's invoice

**Fixed.** Every recorded move cuts the invoices, also where the meter is out of the roster. `office invoices --meter` fails if the household of the day has none.

**Found by** an independent test of the office's fixes.

**How it showed.** For a household whose days lay between two enrolments, the command printed the former one's invoice of 44 kWh, or the next one's of 435. Those named days on which their households did not live there.

**Cause.** Moves before a period's first enrolled interval, or after its last, were dropped. And [the choice of a household](bug-invoice-of-other-household.md) was made only if several had invoices.

**Fix.** As above.

**Test.** `a_household_of_a_vacancy_is_given_no_invoice_of_another` and `each_household_pays_for_its_own_though_moves_lie_in_vacancies_and_blank_stays_are_carried` fail on the earlier program. On real nodes, the command of the first case now refuses.

**Cost.** An invoice that is cut at such a move is `apportioned`, and the home's check may exit with 3, since the meter does not know when it was enrolled.
