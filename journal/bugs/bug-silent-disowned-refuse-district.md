# silent-disowned-refuse-district: disowned meters that sent nothing could cost a district its total

**Fixed.** A district that listed under 90% of its meters needed one more home for each meter that the registers disowned, even a silent one. So a total that was safe could be refused as `disowned`, and left out of the system's.

**How it showed.** In the check of the promises, a district had 110 meters, of which 40 were disowned and silent. It listed 68 true homes, and was refused.

**Cause.** The fix of [meters-taken-away](bug-meters-taken-away.md). Lanes said how many meters were disowned and not which, so nodes had to assume that all of them were listed.

**Fix.** A lane's first batch also has a bit for each meter of its slice. After the decision, the lead worker counts the listed meters that each of the five sealers disowns, and takes the third highest figure. Any other slice's figure is all that it lists.
The discount is the sum over the slices, or the old figure if that is lower. Both are fixed by decisions, and neither is under the number of listed meters that all honest operators disown. So [the rule](../../docs/protocol.md#cover) is as safe as it was.

Counting at the seal would not do: a report may be listed by another operator's seal. Nor would taking a figure for the silent meters from the old count, since liars could pair one honest register's count with another's silent meters.

**Test.** `disowned_meters_that_are_silent_cost_a_district_no_total` has the first reproduction's figures, and failed without the fix.
`two_liars_cannot_have_a_district_refused_for_silent_meters` and `two_liars_cannot_pass_off_a_listed_meter_that_is_disowned_as_silent` try nine lies each.

**Cost.** A lane that declares anything takes one more bit for each meter, and at most 256 KB. A tally has four more bytes for each district, and `disowned-meters` has the meters' numbers.
[Workers that never hear from their leads](bug-unnamed-disowned-refuse-district.md) are left.

**Attack.** A node that restarts after the decision, and one that was down and catches up, came to the same ruling on both sides of the limit. A further worker's [old register](bug-old-register-on-a-worker.md) let a home be read.
Only read: bitmaps of other lengths, bits beyond the slice, seals that name a fork or another's lane, and the bounds on messages and memory. Nothing was found there.
