# spare-hides-calendar: a machine that came back after its spare approved a second calendar

**Fixed.** If a spare had approved a calendar while the first machine stayed up with no process, a new process there could approve another for the same period. With two liars, the utility and three changed standing files, both were published.

**How it showed.** In an attack on [silent-peers-stop-calendars](bug-silent-peers-stop-calendars.md), whose fix brought it. No key folder was restored.

**Cause.** A new process went by its boot's copy in memory at once. Votes wait until peers have said that [no other machine has served](bug-ran-elsewhere.md), and calendars did not.

**Fix.** The copy counts for calendars only once four peers know of no other machine. Two silent operators still hold nothing up.

**Test.** `a_machine_that_comes_back_after_its_spare_approves_no_second_calendar`, and `a_process_goes_by_its_copy_of_approved_calendars_only_once_peers_know_of_no_other_machine` for the worker's part. Both fail without the fix.

**Cost.** A calendar may wait for a peer's next reminder after a start. By reading, a spare approves on five answers and does not wait to be noted, so the fix rests on its claim having arrived with its question.

**Attack.** By reading only. The word that it needs is one that a worker needs for its votes anyway, so it stops no calendar where totals are made. A node that has yet to catch up with the totals has no such word, and needs its peers' answers.
A proposal that comes before the word waits for a reminder, which comes every 10 s. The tests that run `calendar propose` beside an absent operator first wait until the nodes are ready, and then give it 180 s.
`gridsum rejoin` stands in for the word, for calendars too.
