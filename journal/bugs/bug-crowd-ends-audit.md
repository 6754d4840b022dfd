# crowd-ends-audit: one cut connection at each mirror ended an audit

**Fixed.** An audit without a token gave up if each mirror that it asked closed one of its connections, as a besieged mirror does to make room.

**How it showed.** Under the floods of [mirror-memory](bug-mirror-memory.md), two audits of four ended with 3: one lost the roster, and one the list.

**Cause.** Each operator was asked once for each file. A mirror closes readers' connections that are not moving, and that may be while they wait for it.

**Fix.** If no operator has served a file, and one was cut off or answered 503, the audit asks again, four times in all. Stubs that have come are kept.

**Test.** `an_audit_asks_again_where_a_crowded_mirror_has_cut_it_off` fails without the fix. Under the same floods every audit then finished. [A larger crowd](bug-crowd-outnumbers-places.md) still stops one.

**Cost.** An audit of operators that are all out of reach takes four times as long to say so.

**Attack.** Only read: a liar's cuts buy it three more turns and no more time in each, and a cut is never counted as a denial. The totals and the history get no such tries.
