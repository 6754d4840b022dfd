# Five gaps in the first form of abstentions

**Fixed.** Two weakened the rule that nobody both votes for a change and [abstains](../abstentions.md), and three cost totals in a long stall.

**Found by** an independent reading of the change. Each was then shown on one worker. The fourth was also shown on real processes, where 11 intervals in a row refused a sound district as `disowned`. That case now publishes all 11.

| how it showed, and why | fix | test, which fails without it |
|---|---|---|
| An anchor that came back with an old disk never learnt of a stance again, since only a blank cell was filled. A node that then went back too could take the other. | The cell is written whenever it lacks what the record has. | `an_anchor_that_comes_back_with_an_old_disk_is_told_of_an_abstention_again` |
| `rejoin --accept-risk` clears a machine that is back from a spare, and it could abstain on that. | Its record allows no abstention in an interval that it has rejoined. | `no_abstention_rests_on_an_operators_word` |
| Heartbeats name only the newest 256 totals after a gap. A worker that lacked an older one never asked for it, and could not go on. | It asks for those between as well. | `a_worker_that_joins_long_after_a_stuck_interval_asks_for_the_totals_that_no_heartbeat_names` |
| Disowned meters were counted under the stuck interval's roster for the whole stall, so districts could be refused for keys that had long been replaced. | [Each term has its own count.](../register-snapshots.md) | `meters_whose_removal_is_not_yet_in_force_still_give_no_cover` |
| Only four terms after the stuck interval's got a seat, so five changes within a notice stopped all totals again. | A term that is wholly published leaves its seat. | `terms_that_have_passed_beyond_a_stuck_interval_leave_their_seats_to_later_ones` |

**What was left.** A worker that sat the stuck interval out [kept the older count](bug-sat-out-interval-refuses-district.md).

**Cost.** Up to one more seat in such a stall.
