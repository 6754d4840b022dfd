# restart-hides-small-leap: a leap at a restart was believed if a home could have caused it

**Fixed.** If a register leapt just as the meter's program restarted, by no more than the class allows since the last boundary, an invoice could be wrong and be called exact. A thaw was noticed only if both registers had stood still for a whole interval.

**How it showed.** It was what was left of [unseen-leap-billed-as-exact](bug-unseen-leap-billed-as-exact.md). The import register froze over a week's end while export went on, and thawed at a restart.

**Cause.** A new process had only the sample of the last boundary. A solar home that begins to charge a car gives the same two samples. Storing each sample would wear the flash out.

**Fix.** On Linux each sample is kept in the machine's memory, beside the copy of `spent`. The next process of that boot judges its first sample by it, so a leap is noticed as if there had been no restart, and a sound home loses nothing.
Where there is no such sample, as after a boot and in firmware, the start's interval is marked, and so is the last of each stay that is still to be stated. That costs no reading.

A leap while the program is down for long enough that a home could have caused it is [a sample that nothing contradicts](bug-uncontradicted-sample.md), as in any gap. So is the reading of an interval with a leap at a restart, if the copy was lost without a boot.

**Test.** `a_register_that_froze_alone_and_thaws_at_a_restart_marks_both_weeks` was the expected failure. It and `a_leap_that_a_home_could_have_caused_is_not_stated_as_exact_though_it_comes_as_the_program_starts` fail without the second part.
`a_restarted_meter_tells_a_leap_from_a_homes_use_by_the_last_sample_before` fails without the first. It also shows that a sound home's `book` has the same bytes with and without the restart.

**Cost.** On Linux, one small write to memory for each sample. About 0.1 KB of a Cortex-M0's flash.
A sound home that boots between the end of a stay and its statement has that invoice marked.
If the copy is lost without a boot, as in a container that is restarted, the stay of the restart is marked too. So it is if a recording is continued after a boot.

**Attack.** The first version marked only if a register had risen by over 1.1 kWh. That [showed the load](bug-marks-show-load.md) to whoever cut the power, and the times of the copy showed it to other users of the machine. Both are fixed, and the text above is of the present version.
No other user can read the copy, whose mode is 0600, or plant one: its owner is checked, and its checksum rests on the meter's secret and the boot. One who takes its name only has restarts marked. That was read, and not run as a second user.
120 random lives of three weeks were played in a real folder, with a leap at a start or a dip, and up to three restarts, boots, wipes, restores or failed starts. None of the 133 exact statements was wrong, and no sound home's last week was marked.
A leap at a restart that had lost the copy gave a wrong reading, as is said above. Keep.
