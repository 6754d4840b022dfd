# The limits and suspicions that had never been tried

**A record.** Before the search for bugs, the project's own pages admitted 70 faults and limits. These are the ones that looked fixable, and the suspicions that the search only read. Most verdicts of "no bug" rest on reading.

| fault or limit | what came of it |
|---|---|
| far-operator | fixed by [far-operator](bugs/bug-far-operator.md) |
| restart-syncs-filesystem | fixed by [slow-start](bugs/bug-slow-start.md) |
| late-newcomer | fixed by [handover-leaves-newcomer](bugs/bug-handover-leaves-newcomer.md) |
| upload-stamped-when-read | fixed by [paused-uploads](bugs/bug-paused-uploads.md) |
| starting-node-misses-reports | fixed by [waiting-reports-dropped](bugs/bug-waiting-reports-dropped.md) and [unchecked-reports-crowded-out](bugs/bug-unchecked-reports-crowded-out.md) |
| total-106s-late | not settled: the run of changes with 300,000 meters has not been repeated on an idle machine |
| shrunk-district | fixed by [who-stays](bugs/bug-who-stays.md) |
| padded-handover | fixed by [handover-length](bugs/bug-handover-length.md) |
| office-restore | fixed by [restore-loses-statements](bugs/bug-restore-loses-statements.md) |
| statement-forgotten | fixed by [unreceipted-statement-forgotten](bugs/bug-unreceipted-statement-forgotten.md) |
| late-calendar-skipped | fixed by [late-calendar-skipped](bugs/bug-late-calendar-skipped.md) |
| calendar-stuck | fixed by [calendar-stuck](bugs/bug-calendar-stuck.md) |
| forked-and-recovering | fixed by [forked-and-recovering](bugs/bug-forked-and-recovering.md) |
| lost-report-stall | no bug, because it takes three faults, and the four others see the same if the loser is a liar that invented its report and the two absent ones are slow. They must then wait, or drop a reading that was on time. `force-seal` ends it. |
| undetected-old-disk | fixed by [forgetful-node](bugs/bug-forgetful-node.md), [restored-together](bugs/bug-restored-together.md), [unwitnessed-words](bugs/bug-unwitnessed-words.md) and [ran-elsewhere](bugs/bug-ran-elsewhere.md); the rest is open as [memory-snapshot](bugs/bug-memory-snapshot.md), [booted-together](bugs/bug-booted-together.md) and [forgotten-pass](bugs/bug-forgotten-pass.md) |
| unsynced-report | no bug, because an operator that crashes before its sync is one of the faults and not one of the three honest ones, and the reading was not saved. No node can keep through a crash what has not reached its disk |
| narrow-link | no bug, because the deadline is promised on links that meet the sizing table, and this takes under a fifth of that. The fleet machine that never ended was not looked into: it needs many machines |
| rows-delay-totals | no bug by itself, because a change is given up 30 s after the cutoff, which leaves 30 s for two liars' views of 8 s and an honest one. Together with a far operator or a hacked tenth it has still not been played |
| slow-pads-fault | fixed by [waiting-reports-dropped](bugs/bug-waiting-reports-dropped.md) and [unchecked-reports-crowded-out](bugs/bug-unchecked-reports-crowded-out.md): a node without pads keeps every report, and derives those meters' pads first. One that is too slow for that is short of the sizing table's cores. It was not timed with two million meters |
| short-notice | fixed as [short-notice](bugs/bug-short-notice.md) |
| held-back-rotation | fixed by [held-back-rotation](bugs/bug-held-back-rotation.md). That one operator can stop all rotation is open as [one-operator-blocks-rotation](bugs/bug-one-operator-blocks-rotation.md) |
| forged-hints | fixed by [forged-refusal](bugs/bug-forged-refusal.md) |
| receipts-starve | fixed by [fleet-slow-verdicts](bugs/bug-fleet-slow-verdicts.md), [slow-rejection](bugs/bug-slow-rejection.md) and [overtaking-copies](bugs/bug-overtaking-copies.md), which also covers questions about a past term |
| slow-disks-no-receipt | no bug, because nothing promises a receipt within 7 s: with two operators split off, each needed all three slow disks, for several syncs in a row. The check's case `slow-disks` saves readings and keeps every promise, and the deadline is fixed by [slow-syncs](bugs/bug-slow-syncs.md). The power cut was not repeated: it needs virtual machines |
| mirror-memory | fixed by [mirror-memory](bugs/bug-mirror-memory.md); its readers' waits are open as [crowd-outnumbers-places](bugs/bug-crowd-outnumbers-places.md) |
| token-hogs-threads | fixed by [token-hogs-threads](bugs/bug-token-hogs-threads.md) |
| handshake-flood | fixed by [handshake-flood](bugs/bug-handshake-flood.md) |
| rot-not-repaired | fixed by [rot-never-repaired](bugs/bug-rot-never-repaired.md) for lists and totals. The rest is no bug, because stubs are a copy of nothing and an audit takes them from another operator, and a node that cannot read its disk must not take that for loss: it counts as down until the disk is replaced |
| series-wrong-with-warning | fixed by [district-change](bugs/bug-district-change.md), [series-follows-estimates](bugs/bug-series-follows-estimates.md) and [series-invents-power-cut-load](bugs/bug-series-invents-power-cut-load.md). Each row has its own `basis`, whatever the thresholds for warnings |
| margin-on-readers-word | fixed by [margin-unchecked](bugs/bug-margin-unchecked.md) |
| spread-bill-marked-exact | fixed by [short-gap-exact](bugs/bug-short-gap-exact.md) |
| silent-works-as-household | fixed by [silent-works-as-household](bugs/bug-silent-works-as-household.md) |
| estimates-leak | fixed by [estimates-leak](bugs/bug-estimates-leak.md); the rest by [estimates-of-two-runs](bugs/bug-estimates-of-two-runs.md) |
| hacked-meter-skews-estimates | fixed by [hacked-meter-skews-estimates](bugs/bug-hacked-meter-skews-estimates.md) |
| export-stale | fixed by [export-stale](bugs/bug-export-stale.md) |
| office-ready-on-full-disk | fixed by [office-ready-on-full-disk](bugs/bug-office-ready-on-full-disk.md) |
| clock-setter | fixed by [banked-reports](bugs/bug-banked-reports.md) and [misdated-hours](bugs/bug-misdated-hours.md); the rest is open as [slightly-early-reading](bugs/bug-slightly-early-reading.md) and [daily-figures-by-clock](bugs/bug-daily-figures-by-clock.md). Blanking a bill is no bug, because whoever keeps the time from a meter leaves it nothing true to state |
| neighbours-switched-off | fixed by [switched-off](bugs/bug-switched-off.md); the rest is open as [unseen-outage](bugs/bug-unseen-outage.md) |
| meter-signs-twice | fixed by [wiped-records](bugs/bug-wiped-records.md); a rollback is fixed by [rolled-back-records](bugs/bug-rolled-back-records.md), and open across a boot as [restored-meter-signs-twice](bugs/bug-restored-meter-signs-twice.md) |
| meter-silenced | fixed by [banked-reports](bugs/bug-banked-reports.md) and [formatted-ahead](bugs/bug-formatted-ahead.md). A boot's loss of the interval under way is no bug, because its length cannot be checked |
| slow-handover-source | fixed by [dribbled-handover](bugs/bug-dribbled-handover.md) |
| firmware-heap | the one way that was found is fixed by [firmware-reset](bugs/bug-firmware-reset.md). No bug is known: the costliest shape of each list in a handover fits, in the emulator. That is still no proof, since a first-fit heap can fragment |
| slow-audit | fixed by [slow-audit](bugs/bug-slow-audit.md) |
| quiet-quarter | no bug, because a quarter is the stated edge of privacy. A higher share would leave more saved readings out of every total, and the rest needs noise, which exact totals forbid. |
| unconstrained-authority | fixed by [posing-authority](bugs/bug-posing-authority.md) |

| suspicion | what came of it |
|---|---|
| a renewed certificate is not tried again | fixed by [renewal-not-retried](bugs/bug-renewal-not-retried.md) |
| `last` and `to` without `from` | fixed by [older-rows-as-last](bugs/bug-older-rows-as-last.md) |
| following with `--homes-only` | fixed by [follower-ends-on-one-fetch](bugs/bug-follower-ends-on-one-fetch.md) |
| the threads that `homes_only` holds | fixed by [roster-holds-lookups](bugs/bug-roster-holds-lookups.md) |
| a reader is stranded once five operators of its file are gone | no bug, because nobody is left whom that file names; it calls totals stale, and a later file mends it |
| a restored record of signed calendars | fixed by [restored-signer](bugs/bug-restored-signer.md) |
| a pad cache that could not be written | no bug, because since [waiting-reports-dropped](bugs/bug-waiting-reports-dropped.md) reports wait for their pads, which are derived first. The next start is only slower, and the log says so. |
| a full `RUNTIME_DIRECTORY` drops a vote's note | fixed by [unnoted-vote](bugs/bug-unnoted-vote.md) |
| compose-restart-strands-mirror, compose-false-alarm | fixed by [compose-restart-strands-mirror](bugs/bug-compose-restart-strands-mirror.md) |
| reboot-drops-rotation | fixed by [reboot-drops-rotation](bugs/bug-reboot-drops-rotation.md) |
| data-folder-elsewhere | fixed by [data-folder-elsewhere](bugs/bug-data-folder-elsewhere.md) |
| vector-lacks-observe | fixed by [vector-lacks-observe](bugs/bug-vector-lacks-observe.md) |
| the cause of lone-holder-dropped, only read | fixed by [lone-holder-dropped](bugs/bug-lone-holder-dropped.md) |
| a long pause overflows the sockets | open as [long-pause-overflows-socket](bugs/bug-long-pause-overflows-socket.md) |
| a gateway's pieces are not paced | fixed by [pieces-crowd-out-uploads](bugs/bug-pieces-crowd-out-uploads.md) |
| a flood in a stall keeps out reports that need a change | fixed by [unchecked-reports-crowded-out](bugs/bug-unchecked-reports-crowded-out.md) |
| a gateway's clock that is ahead, beside a stall | fixed by [honest-gateway-marks-wrongly](bugs/bug-honest-gateway-marks-wrongly.md) |
| an office that needs a token | fixed by [office-token-never-sent](bugs/bug-office-token-never-sent.md) |
| a loss of 100% with no statements | fixed by [losses-without-statements](bugs/bug-losses-without-statements.md) |
| the office panics on a full disk | fixed by [office-output-panics](bugs/bug-office-output-panics.md) |
| the flag for a lost key is left set, or the database is new | fixed by [key-given-up-unasked](bugs/bug-key-given-up-unasked.md) |
| `roster change` reads a piped key twice | fixed by [piped-key-read-twice](bugs/bug-piped-key-read-twice.md) |
| a dead newcomer holds up its handover | open as [newcomer-holds-handover](bugs/bug-newcomer-holds-handover.md) |
| one unusable token stops a gateway | fixed by [card-stops-gateways](bugs/bug-card-stops-gateways.md), whose test has such a token |
| an operator that is late for epoch 0 | open as [reboot-waits](bugs/bug-reboot-waits.md), since a first start counts as a reboot |
| an invented committee adopts rows first | fixed by [invented-past](bugs/bug-invented-past.md), which asks who stays, and not what the first roster shows |
| a thief of the old key wedges two nodes | fixed by [old-key-wedges-node](bugs/bug-old-key-wedges-node.md), which drops the copy whoever left it |
| a lost adoption stops totals for good | fixed by [adoption-lost](bugs/bug-adoption-lost.md) |
| firmware never follows a long handover, and the host does not check the length | fixed by [handover-length](bugs/bug-handover-length.md) |
| a stall's seats at two million meters | fixed by [stall-after-changes](bugs/bug-stall-after-changes.md), which bounds their number. It was not measured at that size |
| the two tests that failed on a busy machine | no bug, because the tests left too little notice. Both were mended in 9bd5d81c |
| the total that was 106 s late | no bug was found, because outside load alone slowed acks fifteenfold. It was not played again |
| a second reading of rows 20 and "106 s late" | no bug was found, by reading only. Neither was played, so both are unproved rather than refuted |
| a forged call makes a meter send again | fixed by [forged-call-repeats-statements](bugs/bug-forged-call-repeats-statements.md) |
| D, changed after failing | no bug, because each change is as strict: see [the review](replaced-tests.md#what-was-left-weaker-or-never-read) |
| D, left weaker | no bug, because four are strict again and pass, and the campaign's relayed path only adds runs: see [the review](replaced-tests.md#what-was-left-weaker-or-never-read) |
| D, fails under load | in part fixed by [starved-pads](bugs/bug-starved-pads.md) and [skipped-reading](bugs/bug-skipped-reading.md); the rest is [a saturated disk](rare-failures.md#failures-on-an-overloaded-machine) |
| one quarter hour signed for two intervals | no bug, because a reading and the mark that ends it are one write (read again) |
| a receipt for another report or interval | no bug, because the meter compares all three and the signatures cover them (`junk_with_the_right_tokens_changes_nothing`) |
| a handover lengthened on its way | no bug, because both of its lists of signatures refuse any that is extra (read again) |
| a flood starves `gridsum-meter`'s other sockets | no bug, because each server has a task and a queue of two, and an empty queue gives the others their turn (read again) |
| spoiled copies use up a meter's quota at a gateway | no bug, because each needs a good ticket for an honest operator, and the meter has its next route (read again) |
| MQTT and the serial port | no bug found: `telegrams_and_csv_end_up_in_the_total` plays both, with a real broker and a restart |

The others are inherent, lie outside the model of two faults, or are no faults: wiped-beside-two-dead, lying-relay-drops-dying-meter, late-for-conflict, late-counted, failed-sync-exit, allocator-assertion, 64-bit-mixups, merged-bands, mistyped-contract, coarse-reconciliation, delay-before-broker, meter-loses-receipt, no-udp-no-gateway, audit-skips-proofs, known-others, fed-register, committee-file-giver, two-deployments, recorded-reports, five-wrong-clocks, dark-district, presence-is-public, stale-totals, stolen-utility-key, lying-sync. [The threat model](../docs/threat-model.md) has those that a user must know.
