# long-tolerance-shows-load: under a long tolerance, an old time still shows when the last sample came

**Fixed.** If samples were paced by use and the tolerance was over a twentieth of the interval, whoever kept a meter's receipts from it and delayed the operators' times could tell how long before the close the home's last pulse came.

**How it showed.** It is what is left of [stale-time-shows-load](bug-stale-time-shows-load.md). With a tolerance of 90 s and times that were 35 s old, a busy home's meter sent its report, and one whose last sample came 60 s before the close did not. With fresh times both did.

**Cause.** A last sample that is earlier than the fixed moment is dated at its own.

**Tried.** Three changes were built and undone. Each ran on the meter's core with a tolerance of 90 s, a busy home, a quiet one whose last sample came 60 s before the close, and clocks that were ahead by 0 to 100 s in steps of 5.

| change | the test | busy home sends, if ahead by at most | quiet home | why it was undone |
|---|---|--:|--:|---|
| none | fails | 40 s | 20 s | |
| `state_at` dates every reading at the fixed moment | passes | 40 s | 40 s | It signed a reading that was taken 100 s too soon. The promise is 90. |
| The tolerance is cut to 45 s if samples are paced by use | fails sooner | 40 s | never | The quiet home gave no reading even with fresh times, which shows it to everyone. |
| The fixed moment goes back to 75 s before the close | passes | 10 s | 10 s | It silences every such meter whose clock is 15 s ahead, and a last sample from before that moment would still show. |

No dating avoids all three. A sample that is `d` early may be signed only if the clock's lead and the time's age are at most 90 s less `d`. To treat all homes alike, each must be held to the limit of the quietest that is kept.

**Fix.** All three changes kept samples whose times follow the load. The core now gets [samples only at a steady pace](../steady-pace.md), so every reading is dated by its last sample again, and the special dating is gone.

**Test.** `their_samples_have_the_same_times_even_under_a_long_tolerance` compares the times of all samples at 30 and 1,500 W, from six kinds of source, with a tolerance of 90 s. It replaces the expected failure, whose input no driver can now give to the core.

**Cost.** A script with `--paced-by-use` must write signs of life. Such meters no longer ask for the time in nearly every interval.
