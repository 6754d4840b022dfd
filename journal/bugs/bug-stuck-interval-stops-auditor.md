# One overdue interval stopped the auditor, and later ones were pruned

**Fixed.** While one interval was overdue, `gridsum audit --follow` audited no later one, and those whose reports were pruned meanwhile could never be audited.

**Found by** an independent test of the clients. Two operators were down, and a third came back on an empty disk, so that one interval waited for a notice of twelve. The three after it were recorded as not audited, in two runs of two.

**Cause.** The auditor had one place in the timetable, and asked for missing totals for ever. Nodes publish and prune past such an interval.

**Fix.** It passes over an interval that is overdue once it has verified the totals of a later one. Between other audits it asks again for those that it has passed over, in turn. A start finds them as the holes between the lines of the record's last two months.

**Test.** `overdue_intervals_hold_up_no_later_audit_and_get_their_own_even_after_a_restart`. The finder's run was played again, and every interval passed.

**Cost.** Lines and output can be out of order. `GridsumAuditBehind` no longer fires for an interval that has no totals while later ones are audited. A line that is damaged or taken out is audited again at the next start, or recorded as missed. An interval that was passed over before the record's very first line is forgotten by a restart, like all before that line.
`gridsum totals --follow` [had the same fault](bug-overdue-interval-holds-up-follow.md).
