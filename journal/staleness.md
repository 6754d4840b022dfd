# Readers that fail closed

**Current.**

**Problem.** The reader took "the newest of the first five answers", and if five never came, the newest of whatever did.
We jammed six nodes from one address and let the seventh lie. After 10 s `gridsum totals` printed interval 0 as
"Verified", with exit code 0, when interval 2 was out. The jam was a bug of its own, but a network can always be jammed.

**The class.** Signatures prove that something exists, never that nothing else does. We went through every place where a
reader concludes something from an absence, and each trusted whoever was left:

| conclusion | took | takes now |
|---|---|---|
| this is the latest interval | one answer | `f + 1` that each fit the clock |
| this committee has no successor | nothing: silence would do | `f + 1` denials |
| the history ends here | one denial, even from a retired committee | a quorum of the committee in charge |
| these totals are not published, or do not verify | one operator | `f + 1` |
| no total is late (`gridsum status`) | one answer | `f + 1` |
| the page is live | one status | the first two rules |

[The API's page](../docs/reading.md#stale-totals) has the rules.

**Why both a count and a clock.** Three answers may be two liars and an honest operator that has been cut off for a week.
The clock alone lets one liar hide the newest interval until it is overdue, and hide more from a reader whose clock is slow. Our first
draft wanted three answers and a *newest* that fits. But then the honest one vouches for nothing, so each must fit.

**When a total is overdue.** The promise is 60 s after the cutoff. With the 8 s intervals of the demo that would make
seven old intervals fresh, so the grace is one interval where that is shorter. We also weighed the cutoff's own length,
which scales too, but 4 s is too little for a loaded machine.

**Three denials of a handover, not five.** Five would be airtight. But then nobody could read any total while three operators
are down, which is when control rooms look hardest. To beat three takes two liars, an honest operator that missed the
handover, and five stolen retired keys. Totals within `notice_intervals` of an epoch's start need no denial at all. The
history does take five, since amendments need a quorum anyway.

**The page's clock.** It took the time from the median of the nodes' statuses, for control rooms whose clocks are off.
Under a jam that median is the liar, who would have set the clock to suit its old total. Countdowns still use it; staleness
never does. Once open, the page had also asked for a handover only when a total pointed to one, which a total
under retired keys never would. It now asks with each interval.

**The price.** A reader that reaches only one or two operators gets no recent total unless it says `--operator`, and no
"latest" at all. Meters cannot fail closed in this way, since that would lose readings: one that is kept from hearing of a
handover still deals to the old keys.

## Reference

These details hold for version 0.3. [The manual](../docs/reading.md#stale-totals) has what a user needs of them.

| reader | when stale |
|---|---|
| `gridsum totals`, `audit`, `export`, `history` | says why, prints no totals, and exits with 3. `--wait` asks again until the time is up |
| `gridsum status` | exits with 3 if fewer than `f + 1` operators answer and none of them admits to a late total |
| `gridsum totals --follow` | says on standard error that the next interval is overdue, and waits on |
| Rust, `gridsum_client::reader` | returns `NoTotals::Stale` |
| Python | raises an error |
| [the control room](../docs/reading.md#the-control-room-page) | says "Stale" in place of "Live", under an alarm that gives the reason |
