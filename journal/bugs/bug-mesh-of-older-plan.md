# A mesh that was planned by the figures of 3acd3b40 still loses readings

**Open.** The target mesh of 2,000 meters on 150 kbit/s, which build 3acd3b40 allowed and the ceremony now refuses through relays, can lose up to a quarter of an interval's readings in a partition beside two faulty operators, and some in a burst. The meters are told `late`. Ask `gridsum mesh` again, as [the changelog](../../CHANGELOG.md#upgrading-from-3acd3b40) says.

**Found by** the model of the exchange. These are the first cases of [the partition](bug-split-committee-overfills-mesh.md) and [the burst](bug-full-mesh-needs-late-cutoff.md), whose fixes ask for more room. An upgrade of the programs gives a running mesh none.

**Cause.** 2,000 meters on 150 kbit/s have 1,031 bytes each up to a cutoff of 110 s. Where all operators are apart beside two liars, a meter is sure of an honest one only after three copies, which take over 1,200.

**Tried.** [Spending that room better](../second-copies.md) mended a partition in two beside dead or swallowing operators. Each further saving lost readings beside two liars with no partition at all.

**What to do.** With meters that send evenly or at once, that mesh needs one of these: a gateway at its collector with `--handovers`, 434 kbit/s, or a split into three. A cutoff of 292 s [helps less](bug-mesh-with-little-quiet-time.md).

**Tests.** These play the old workloads unchanged, and are expected to fail: `nor_with_its_old_cutoff_beside_liars_that_ask_for_reports_and_drop_them`, `nor_with_its_old_cutoff_if_five_operators_are_all_apart`, `a_cutoff_of_110_s_loses_none_of_a_burst_on_150_kbit_s` and `nor_of_twelve_seconds_halfway_to_it_on_150_kbit_s`.
