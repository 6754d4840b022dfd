# meters-taken-away: meters that the utility had taken away still counted as cover

**Fixed.** A utility that took 49 meters of a small district to its depot, or a quarter of a large one, and never applied to remove them, could read a home there.

**How it showed.** It was what [removed-meters-stay](bug-removed-meters-stay.md) left. Either the homes got no enrolled meters, or the new ones were enrolled while the register still had the old ones in place.

**Cause.** Cover counted every listed meter, and only the utility can remove one.

**Fix.** A lead worker begins its lane with how many meters its register disowns in each district. The third highest of the five decided sealers' counts is the district's discount, and a set is opened only if it has [cover](../../docs/protocol.md#cover) with that many fewer.
A district that lists 90% of its meters has no discount. Nobody votes on a count, and every node works out the same discount from the decision. So differing registers cause neither a stall nor a second total, and enrolment and ceremonies are untouched.

Two cures had been rejected. Removals with no warrant would let a liar starve enrolment. Refusing such meters' reports at each node stalls the close when registers differ. A third had the seals carry the counts, and was changed in five ways before it was built:

| that design | what was wrong | instead |
|---|---|---|
| Each operator confirms its counts by hand, so that a stolen register stops nothing. | The home can be read until five people have acted, which was the bug. | No command, and no discount at 90%. |
| The counts are in the seal. | A seal counts as one entry, and a liar may write millions. Each could then have 64 KB. | Only a lane's first batch has them. |
| The counts are those of the daily check. | That is of the newest roster. Once a removal was adopted, its meters would be cover again until it took effect. | The higher of the counts under the newest roster and the one in force. |
| They are in memory. | Beside two liars, one node that restarts with its register unreadable would cancel them. | They are in the data folder. |
| Every statement gives its discount. | No reader could check it, as seals are not published. | One new reason for a refusal, which readers accept only under 90%. |

[Nine tenths of a district](bug-district-taken-away.md) are left.

**Test.** `meters_that_the_utility_has_taken_away_give_no_cover` and `meters_that_are_taken_away_after_their_successors_were_enrolled_give_no_cover` were the expected failures, and are the first reproductions.
`a_home_among_meters_that_were_taken_away_is_in_no_total_and_no_share_of_it_is_sent` fails without the discount, and so does, with real nodes, `nodes_open_no_total_of_one_home_and_meters_in_a_depot_even_after_a_restart_without_their_register`.
Others have liars that give each peer other counts, restarts, registers that all differ, and a stolen one.

**Cost.** Disowned meters were discounted even if they were silent, which was [a bug of its own](bug-silent-disowned-refuse-district.md).
Whoever steals a register that all share can have a district refused while over a tenth of its meters are missing. An audit cannot check such a refusal beyond that tenth.
A lane has a new kind of batch and room for one more entry. Totals have a new reason, `disowned`, which older readers refuse. The model is unchanged, since it has no cover, and to it the batch is an empty one.

**Attack.** Two ways round it were shown and fixed: [a few meters in each of many districts](bug-scattered-depot-meters.md), and [a node that was down while a removal took effect](bug-late-lane-forgets-discount.md).
The simulator has no registers, so a build was made in which every lead worker began its lane with up to 3,000 counts, other ones after each restart. It passed 120 seeds and 40 with accidents, with no stall and no second total.
The rest was only read. A decided seal's branches are whole at every node, so liars' forks cannot split the discount. One wrong register is one of five counts, and other workers' lanes are not looked at.
The audit, Python and the page apply the same rule, and the office stores the reason. The check of the promises decodes it, but its judge takes any such refusal for a breach, since no case is meant to have one.
