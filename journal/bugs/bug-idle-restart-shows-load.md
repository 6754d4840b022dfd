# idle-restart-shows-load: a restart just after an idle interval shows one bit of the load

**Open.** If the source shows no power every minute, whoever can restart the meter's process without a boot, in the interval after one in which the home moved no energy, can learn whether it has since used over 1.1 kWh. That takes a process which is left no sample by the one before, as in a container, or a home that stays idle until the program is stopped. Let nobody outside the home restart the program.

**How it showed.** It is what is left of [marks-show-load](bug-marks-show-load.md). A power cut does not do it, since that interval has no reading in any case.

**Cause.** A frozen reader that thaws at a restart gives the same samples, and [its reading must not be sent](bug-unseen-leap-billed-as-exact.md).

**Tried.** A process whose first sample came within 30 s of the last one before it was made to judge the rise by that, as if there had been no restart. That hid the bit there, but let thaws of up to 2.2 kWh into readings and exact invoices, so it was undone. For the rest nothing was built, since each way has a worse cost. To believe the rise would put a wrong reading in a total. To drop the reading after each idle interval would show that one's reading, and to drop it at each restart would cost sound homes readings.
To judge by an older sample would believe a thaw that came while the program was down for a few minutes.

**Test.** `nor_does_one_that_is_left_no_sample_and_shown_no_power` is expected to fail.

**Cost.** None.

**Attack.** The argument holds for a restart that has no recent sample: the two homes give the same samples. It did not hold for a prompt one, for which someone else built the mend above.
It does not show that no fix is possible. To drop the reading and mark the stay at every other restart would close the leak. That would break what [the meter's guide](../../docs/meters.md#how-registers-become-readings) says a restart costs, and silence a program that is started for each sample. It was not tried.
**The old bug was worse, so [its fix](bug-unseen-leap-billed-as-exact.md) stays.** That one needed no attacker: a restart is the usual cure for a frozen reader, and it then put a wrong reading in a total and called wrong invoices exact.
This one needs control of the process and an interval in which neither register moved by 1 Wh, and gives one bit each time.

A second attack played the mend for a prompt restart in the meter's core, with and without it. **Its cost is real.** A reader froze over a week's end, and thawed at a restart, by 1.2 or 1.4 kWh with 10 s between the samples, or by 2 kWh with 29 s.
With the mend that gave a wrong reading and left the week unmarked, and without it no reading and a mark. In each of 12 cases the meter did just what it does with no restart, which is [a sample that nothing contradicts](bug-uncontradicted-sample.md).
In 31,653 random freezes with up to three restarts at the thaw, 12,680 had a reading that was too high, where 11,026 had before. No error that grew was over 2,136 Wh. The attacker would narrowly have kept it. It was undone, since a wrong total that needs no attacker is the worse bug here too.
The order in which a real folder writes the sample and the records was only read. A crash between the two leaves the older sample, which hides no leap.

**Judged again.** An independent reading [did not uphold this as a limit at first](../limits-judged-again.md#not-upheld), and names a fix to try. That is the next paragraph.
**Fixed in part.** If samples come every minute at least, with a power of 20 W at most at the end of an idle interval, and no register has lagged, that interval is no longer taken for a freeze. `it_shows_nothing_if_the_power_has_shown_that_the_home_was_idle` fails without that. A reader that freezes with its power at 0, and still gives signs of life, now has a thaw at a restart believed as far as a running one would.

**Upheld as a limit** by an independent review. That is for sources without a power only.

**Opened again, and narrowed.** If the process before has seen the registers move since the idle interval, it has judged any thaw itself, and the restart now suspects none. Unlike the mend above, that believes no rise of a register that was still standing. `a_restart_after_an_idle_interval_shows_nothing_that_the_process_before_has_seen` fails without it.
