# silent-peers-stop-calendars: two silent operators stopped all calendars

**Fixed.** A node that started beside two operators that were absent, or would not answer its question, signed no calendar, so no bills were made. That held for a first start, a newcomer and any restart of the process.

**How it showed.** In an attack on [restored-signer](bug-restored-signer.md), whose fix brought it. Three real nodes of four were started for the first time, and published no calendar.

**Cause.** Each process needed five peers' word that its key folder had not gone back in time. Beside two liars there are four.

**Fix.** Calendars now follow the rules for votes. A first start has nothing to have forgotten, once peers have told of no earlier life. The participation record's copy in memory keeps how far the operator's approvals reach, and what five peers have said, so a restart asks nobody.
[A reboot](bug-reboot-holds-calendars.md) is left.

**Test.** `a_first_start_and_a_restart_beside_an_absent_operator_sign_calendars` has real nodes, and did not get its calendar without the fix. `two_silent_operators_hold_up_no_calendar_after_a_first_start_or_a_restart` also ends a process just after its approval.
`a_key_folder_that_goes_back_between_two_processes_approves_no_second_calendar` shows that a restart brings no second calendar.

**Cost.** A key folder from before the first start can [pass for one](bug-signers-restored-together.md). The copy in memory has a new format.

**Attack.** A restart asked nobody, so [a machine that came back after its spare](bug-spare-hides-calendar.md) approved a second calendar. That was run, and is fixed: a restart now asks four peers whether another machine has served.
The test with real nodes hung if they started 6 s late, and [is mended](../replaced-tests.md#the-last-changes-to-tests).
