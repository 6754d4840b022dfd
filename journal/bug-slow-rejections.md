# slow-rejections: two lying relays put a rejection off by a minute

**Fixed.** Beside two liars, a meter whose report was never admitted could have its rejection 72 s after the totals, where 60 s are promised. Nothing was lost or wrong.

**How it showed.** The check's cases `liars-grind` and `liars-haul` broke its rule M3, for four meters in all.

**Cause.** No relay has a receipt for such a report, so the meter collects three operators' own verdicts, one at a time. Each liar said that the interval was not decided, and got a quarter of the time waited so far, up to 30 s.

**Fix.** After the cutoff, each new verdict makes the next two relays' turns 3 s. Liars that are asked before any honest operator has given a verdict still get whole turns.

**Test.** `once_a_verdict_has_come_two_lying_relays_put_a_rejection_off_by_seconds` fails without the fix. The check's two cases have not been played again.

**Cost.** In a stall, each liar can make a meter ask two relays early, once for each report.
