# slightly-early-reading: a reading can be shifted by a tenth of an interval

**A limit.** Whoever sets a meter's clock can still have a reading taken up to 90 s before its interval closes. A reading can be from any time if its interval is named by hand, if it comes from a recording, or if a virtual machine is frozen before the operators have been heard. Keep the clock set.

**How it showed.** It is what is left of [banked-reports](bug-banked-reports.md). With a clock that is 50 s ahead, a reading holds 50 s of the interval before. In full:

| what is left | bound |
|---|---|
| a clock that is ahead | a tenth of an interval, and 10 s at least. A sample that is dated ahead of its host adds up to the tolerance. |
| a clock that is behind | the cutoff, or under [a long one](../fresh-times.md) the tolerance and that tenth |
| `submit --interval` and `request` | none: the caller says which interval the energy is of |
| `submit` and `gridsum_post` | as for a clock, but from the call. The meter cannot know when the energy was measured. |
| the uptime stands still between a reading and the word on the time that dates it, as in a virtual machine that is frozen | that long. It takes control of the machine. [A suspend is counted](bug-suspend-dates-reading.md). |
| `run --file` | none: a recording's own times stand for the uptime |
| three operators' clocks are ahead, or their keys are stolen while the meter still takes them to be in charge | none. That is a third fault. |

**Cause.** An honest clock is a little off, an uptime drifts by up to 28 s in an interval, and a receipt shows only that its interval had opened.

**Tried.** A bound of a few seconds needs every meter to ask three operators at each close, which doubles the datagrams of the burst, and silences every meter whose clock is off by the tolerance. No bound can be under the link's round trip.

**Test.** `a_clock_that_is_fifty_seconds_ahead_moves_no_energy_between_readings` is expected to fail.

**Cost.** None.

**Attack.** The suspend is now closed. The recording was missing from the table. Where the caller names the interval, the meter has no moment to date, so no rule of its own can close that.
The last row was wider than it said, since wrong clocks [added up over time](bug-unconfirmed-time-signed.md). It still holds for keys that were stolen at different times and never replaced.

**Closed as a limit.** The meter's host is trusted. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_clock_that_is_fifty_seconds_ahead_moves_no_energy_between_readings` became `a_clock_that_is_fifty_seconds_ahead_moves_only_those_seconds_between_readings`.
