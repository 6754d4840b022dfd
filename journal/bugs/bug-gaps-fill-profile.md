# gaps-fill-profile: with short intervals, frequent gaps shorten what a meter remembers

**Open.** At one-minute intervals, two missed samples an hour in firmware, or about ten with `gridsum-meter`, overwrite the start of a month, whose energy is then spread and marked. A quarter hour takes one point of the load profile, and each gap inside it takes two more.

| at one minute, a boundary is missed | firmware's profile holds |
|---|--:|
| never | 69 days |
| once an hour | 38 days |
| twice an hour | 26 days |
| three times an hour | 21 days |

What is overwritten becomes one gap. Its energy is billed, spread evenly over the bands, and the invoice is marked.

**Fixed in part.** In a folder, a page now grows until it covers 26 hours or has 254 points. By reckoning, three gaps an hour then leave 67 days, and ten leave 28.
`in_a_folder_only_the_gaps_themselves_are_spread` asks for a month after 66 days. More points would need a wider place in the stored cursor. Firmware's pages are bound to 512 bytes by its flash and memory.

**Remedy.** Repair the source of samples, or bill by the fortnight.

**Why it stays.** To fold a gap into its quarter hour would hide it from the sieve, which finds a clock's steps by their gaps. See [the design](../short-intervals.md).

**Tests.** `a_missed_sample_every_hour_marks_only_its_two_intervals` and `a_missed_minute_in_every_twenty_does_not_overwrite_the_start_of_a_month`.

**Judged again.** An independent reading [did not uphold this as a limit](../limits-judged-again.md#not-upheld), and names a fix to try. Its test now demands the right outcome, and is expected to fail.
