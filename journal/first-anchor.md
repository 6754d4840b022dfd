# The first anchor

**Current.** [A late first start waited](bugs/bug-move-waits.md) beside two absent operators. Four peers cannot show that no other blank machine has served, and an unused anchor may be a spare's own.

| option | why not, or why |
|---|---|
| Any unused anchor vouches. | [Built](../experiments/untouched-anchor.patch). With an anchor for each machine, 6 plans of 6 had two totals. |
| Only the one at the ceremony's address. | A standby site's can have that address and key. |
| The key folder names the anchor's store. | A copy or a restore of the anchor has the same name. |
| A command names the anchor after the ceremony, or `finish` does. | Two copies of a key folder can each name their own. |
| The ceremony writes a cell at the anchor. | Cells are named by the deployment, which is known only at `finish`. And an unwritten cell says as much. |
| **The key folder names one run of one store, before the operator has a key.** | Chosen. Every copy that can serve has the same note. |

Only the first and the last were built.

## The rules

1. `ceremony join` or `card` asks the anchor how it is, if its key was there already and the operator's is not. It keeps the store's name and the limits on its start in `anchor.first`.
2. A blank worker whose own cell was never written, in that store, takes the note for the cell's content. All rules of [the anchor](anchor.md) then apply. So a restart, a copy or a resumption is a break, and the cell must name this machine's life before anything is vouched for.
3. A blank machine that starts on time used to be cleared at once. With the note, it must first see that the cell has gone on from it and names some life. Otherwise five peers must note it.

The third rule is what the earlier cure lacked. A machine that has served has either used the first anchor up, or is known to five peers. Then any four include an honest one that names a stranger, whose note [does not count](two-anchors.md).

The note lapses after 30 days. Otherwise a worker that is added years later would need five peers, for an anchor that restarted long ago. A damaged note vouches for nobody, and never lapses.

## After a restart

The third rule made a first start on time wait whenever the anchor had restarted. It guards against a noted run that lives on elsewhere. So it can be dropped where that run is known to have ended, if only one anchor can know that.

| sign that the run has ended | why not, or why |
|---|---|
| The same store has another run. | So has a copy. |
| The run writes its end to the store when it stops. | It would cover an orderly reboot. But to stop, copy and start is how a disk is copied, and each copy would clear a blank machine at once. That is [the early spare](bugs/bug-early-spare.md) again. |
| The same machine id and host name. | A clone has those. |
| **A later run has locked the same folder, by device and inode, in the same boot.** | Chosen. The kernel gives that lock to one process. The machine's uptime must have kept pace with both clocks, or it may be a clone with its memory. |

The note keeps this *post*, in its format 2. A later run there ends the note, and vouches for no late start, since the folder's files may have been put back. A rebooted anchor has nothing that its copy lacks, so that start still waits.
`beside_absent_operators_a_first_start_gives_totals_though_its_anchor_has_restarted` was an expected failure.

## Cost

- **A first start on time now waits beside two absent operators, if the anchor's machine has rebooted since the ceremony.** It looks like a machine with a copy of the anchor, so either this start or the late one must wait. Now [one rule](bugs/bug-forgetful-anchor-waits.md) covers every start: it needs nobody while the anchor stays up. With five peers it serves, and counts as a machine that has moved.
- A first start takes two reads and two writes at the anchor before it is cleared.
- The guide starts the anchor before the ceremony. In the old order there is no note, and all is as before.
- A key folder that is copied without `anchor.first`, to a machine with another anchor, escapes the third rule. [The limits](../docs/limits.md) already forbid a second anchor.

## Tests

- `beside_two_absent_operators_a_late_first_start_with_an_anchor_gives_totals` has one, three and five late nodes. It was an expected failure.
- `two_blank_machines_help_to_no_second_total_whichever_anchors_they_have` has 36 plans beside two liars, each played with the note, without it, and with anchors that have restarted since. The first machine is late or on time. The anchor runs on, is restored or is resumed, or the first machine has a copy or one of its own.
- `a_first_start_on_time_needs_no_fifth_peer_and_with_one_needs_no_unbroken_anchor`, in which one machine is also rebuilt before the first interval.
- `a_ceremony_notes_an_anchor_as_the_first_only_before_the_operator_has_a_key`, on real processes.

The check's `new-late-two-away` keeps every promise, with totals 0.9 s after the cutoff, where they took over 150 s. So do `new-two-away`, `new-rebuild-liars`, `spare-early` and `spare-late`. Each ran once, with seed 0 and a debug build.
The lab makes keys without a ceremony, so these cases now get their note from a real `ceremony card`. Their faults, times and limits are unchanged.
