# Questions for handovers fill a link that is not thin

**Open.** Meters that start in the window, as each `submit` does, can fill a half-empty shared link with questions for handovers, and then lose readings. Of 135 on 30 kbit/s, up to 22 were lost beside two dead operators, and 67 with a third cut off. Use `run` on such links, though a common boot of that was not played.

**Found by** an independent test of the fixes of the exchange. The meters of 3acd3b40 have it too. The lab's fleet asks no such questions, so no earlier run could show it.

**Cause.** Only a thin link is spared. On any other, the third question to each silent operator is padded to 1,045 bytes.

**A fix to try.** On every link that cannot carry some 8 kB a meter in the window, ask nothing from a close to its cutoff unless it is urgent, and pad once. It was not tried.

**Test.** `meters_that_start_in_the_window_ask_no_more_than_their_link_carries`, which is expected to fail.
