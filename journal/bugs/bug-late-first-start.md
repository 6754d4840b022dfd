# late-first-start: a committee that first starts late needs all seven

**Fixed.** If two or more nodes of a new deployment first started after its first interval had opened, one absent or silent operator stopped all totals until it came or the others ran `gridsum rejoin`.

**How it showed.** In an attack on [restored-together](bug-restored-together.md), whose fix caused it. Six real nodes were started at the first close, and sat out. Before that fix they published in 4 s.

**Cause.** A first start is a boot, so each node said that it might have forgotten what it witnessed. None then had five reliable peers.

**Fix.** A node that began this boot with no record at all sends no status until it is [cleared](../../docs/protocol.md#restarts). If four peers know of no earlier life, it has witnessed nothing, and does not say that it has booted.
If three know of one, it has moved, and says so as before. It still needs five peers for itself.

**Test.** `a_committee_that_first_starts_late_publishes_beside_an_absent_operator`, which fails without the fix. The six real nodes publish again.
`a_blank_record_vouches_for_nobody_until_it_is_cleared` and `a_first_start_outlives_the_process_and_ends_with_the_boot_or_a_move` guard the other side.

**Cost.** A machine that is restored to before its first start passes for new, if two honest peers have no note of it. That is a third case of [booted-together](bug-booted-together.md), and no rule can tell the two apart.
A late first start beside two absent operators still [waits](bug-move-waits.md). The record's copy has one more byte.

**Attack.** By reading, the fix gives no second total with one restored machine, or with none.

- A blank machine that passes for new still needs five peers for an open interval. Those include one of its two honest witnesses, who shows it its lane.
- Its false word as a witness harms only another node that has forgotten, which is the second restore above. One that is truly new was nobody's witness.
- A process that restarts in its first boot is silent until it is cleared, like one that has stayed up. A reboot or a move ends the first start.

`rejoin` cleared a blank node before it marked its rounds as rejoined, so for one sync it could pass for a reliable witness. The order is now the other way round. No test shows that moment.

One case needs no restore, and is older than this fix. If two honest peers have never heard the first machine, they and two liars make a spare with no record pass for a first start. It serves a later interval with those four,
and the first machine can then serve it with the other side. That is [blank-spare](bug-blank-spare.md).
