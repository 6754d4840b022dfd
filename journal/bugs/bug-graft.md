# graft: an honest seal reached 90 MB that came at 1.3 MB/s

**Fixed.** With two million meters, one active liar could make the totals come 135 s after the close, however wide the links.

**How it showed.** The strategy `graft`, in the simulator of load.

**Cause.** An operator that is behind on a lane may follow as many entries as its peers have, so a liar can give it a long fork of inventions, which its honest seal then reaches. The others asked all peers for that in turn.
Each faulty peer cost 250 ms of every turn, in which the one window shrank again.

**Fix.** A branch that has been missing for a second, and is known to exist, is also *raced*: each peer that should hold it is asked apart from all others, with a window of its own (`sync/lanes/race.rs`).

| option | why not |
|---|---|
| Ask again whoever filled the last order promptly | It took 9 s here. But by argument a liar can hold that place by delivering just enough, and a far honest holder never earns it. |
| Give each holder another part of the branch | Only the head is vouched for, so parts would have to be kept unchecked, and a liar could sit on its own. |
| Limit the following of a lane by branch, and not by count | An operator that is behind cannot tell whether its peers' heads extend its own. |

The liar can still make an honest seal reach that much. [What that leaves](bug-farther-haul.md) is open.

**Test.** `a_long_fork_that_only_one_honest_seal_reaches_is_fetched_in_time_beside_two_silent_liars` is the first reproduction. It took 75 s from the cutoff without the fix, and is now held to 20 s.
`the_same_fork_is_fetched_in_time_from_a_sealer_that_is_half_a_second_away` and `a_far_holders_window_grows_to_the_most_whatever_the_other_peers_do` cover what the first option would not.

**Cost.** A raced branch may come once from each holder, so up to four times from honest peers. A reply may have 24 MiB, and 32 MiB of replies may wait for one peer, where 16 did.

**Attack.** The race was read for ways to fill a link or memory, and none was found: a reply is paid for before it is made, replies wait within 32 MiB for each peer, and a liar cannot turn the race off with heads that do not exist. That was not run. A race waits for a branch's first part, which [shuttle](bug-shuttle.md) used.
