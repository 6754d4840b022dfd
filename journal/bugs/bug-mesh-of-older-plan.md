# A mesh that was planned by the figures of 3acd3b40 loses readings in some partitions

**Open.** The target mesh of 2,000 meters on 150 kbit/s, which the ceremony now refuses through relays, loses readings in a partition beside two faulty operators. That is about 1% if they are dead, or if three honest operators stay together, and up to 15% otherwise. The meters are told `late`. Ask `gridsum mesh` again, as [the changelog](../../CHANGELOG.md#upgrading-from-3acd3b40) says.

**Found by** the model of the exchange. These are the first cases of [the partition](bug-split-committee-overfills-mesh.md) and [the burst](bug-full-mesh-needs-late-cutoff.md), whose fixes ask for more room. An upgrade of the programs gives a running mesh none.

**Cause.** Each meter has 1,031 bytes up to the cutoff. Those with one or two holders cannot tell a partition from two liars, and their further copies crowd out meters that have no holder.

**Fixed in part.** A burst at the close now loses none, since [probes are shorter](../copies-on-a-mesh.md#what-was-kept). A full split beside two liars, and a burst halfway to the cutoff, are [limits](bug-overfull-mesh.md). These are the means that are left, on eight fresh seeds:

| the honest five | two dead | two swallow | two lure | two feign |
|---|--:|--:|--:|--:|
| 3 and 2 | 0 | 0 | 15, from 40 | 0.5 |
| 2, 2 and 1 | 19, from 53 | 207 | 153, from 265 | 294 |
| all apart | 27, from 71 | the limit | 211, from 311 | the limit |

**Tried.** [Custody, and three rules that give way](../copies-on-a-mesh.md#what-failed). Each that cured a case lost readings beside two liars with no partition at all.

**What to do.** That mesh needs one of these: a gateway at its collector with `--handovers`, 434 kbit/s, a split into three, or a cutoff of 292 s.

**Tests.** `nor_with_its_old_cutoff_beside_liars_that_ask_for_reports_and_drop_them` and `nor_with_its_old_cutoff_if_five_operators_are_all_apart` are expected to fail. `a_cutoff_of_110_s_loses_none_of_a_burst_on_150_kbit_s` was, and passes.
