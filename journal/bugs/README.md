# Bugs

One entry for each bug: how it showed, its cause, the fix, its test and its cost. Its first line says whether it is **fixed**, **open** or **a limit**.
Before you change a subject's code, read its fixed bugs: a new design often brings one back.

- [Closing an interval](#closing-an-interval)
- [Restarts, disks, clocks and the anchor](#restarts-disks-clocks-and-the-anchor)
- [Getting a reading in: relays, gateways and meshes](#getting-a-reading-in-relays-gateways-and-meshes)
- [A meter's samples](#a-meters-samples)
- [A meter's records, clock and firmware](#a-meters-records-clock-and-firmware)
- [Rosters and registers](#rosters-and-registers)
- [Ceremonies and handovers](#ceremonies-and-handovers)
- [Calendars](#calendars)
- [Bills and the office](#bills-and-the-office)
- [Readers, mirrors and audits](#readers-mirrors-and-audits)
- [The feed, areas and pages](#the-feed-areas-and-pages)
- [Networks and addresses](#networks-and-addresses)
- [Operating, packages and the lab](#operating-packages-and-the-lab)

## Closing an interval

### Open

- [farther-haul](bug-farther-haul.md): liars can still make a far operator fetch too much.
- [slow-after-catching-up](bug-slow-after-catching-up.md): beside two liars, the decision takes over 10 s from an operator's catching up.
- [stalled-lone-holder](bug-stalled-lone-holder.md): a reading that only a stalled operator holds is left out.

### Fixed

- [bait](bug-bait.md): honest leaders proposed seals that only they could resolve.
- [bursty-holder-taken-for-dead](bug-bursty-holder-taken-for-dead.md): peers sealed between two bursts of a holder's messages.
- [busy-cores-starve-workers](bug-busy-cores-starve-workers.md): on busy cores, further workers never got their totals, and then all totals stopped.
- [busy-neighbour-delays-totals](bug-busy-neighbour-delays-totals.md): other programs on a node's cores delayed the totals by two minutes.
- [countersigned-slice-lost](bug-countersigned-slice-lost.md): totals were signed whose list nobody could make.
- [dawdle-beside-far](bug-dawdle-beside-far.md): the wait for a lagging peer let liars make totals late.
- [done-on-a-lost-pass](bug-done-on-a-lost-pass.md): a holder was done thanks to a pass that only it had heard.
- [drip](bug-drip.md): a decided branch was fetched one batch at a time.
- [far-fetch](bug-far-fetch.md): reports crossed a long link at a thousand for each round trip.
- [far-lone-holder](bug-far-lone-holder.md): hundreds of readings that only a very far operator holds are left out.
- [far-operator](bug-far-operator.md): two liars kept views too short for a far operator.
- [fetch-waits-for-disk](bug-fetch-waits-for-disk.md): each round trip for reports waited for the syncs of a slow disk.
- [graft](bug-graft.md): an honest seal reached 90 MB that came at 1.3 MB/s.
- [grind](bug-grind.md): one liar took all of a round's thread.
- [haul](bug-haul.md): a far operator had to fetch the longest branches a megabyte at a time.
- [held-up-lane-sealed-out](bug-held-up-lane-sealed-out.md): peers did not wait for a lane whose ids or reports they had asked for.
- [ids-asked-twice](bug-ids-asked-twice.md): a node that was behind asked several peers for the same ids.
- [late-ids-miss-the-seal](bug-late-ids-miss-the-seal.md): a dozen readings that only a far operator held were left out.
- [late-lane-ends-the-wait](bug-late-lane-ends-the-wait.md): one operator's lag ended the wait for another's readings.
- [liar-fills-a-rounds-queue](bug-liar-fills-a-rounds-queue.md): a liar's messages could take gigabytes while a round was held up.
- [liars-pass-hides-lone-report](bug-liars-pass-hides-lone-report.md): one liar could make a slow holder check its lone report last.
- [logs-synced-at-low-priority](bug-logs-synced-at-low-priority.md): the threads that sync a round's log could have niceness 15.
- [lone-holder-dropped](bug-lone-holder-dropped.md): a reading that reached only one far operator was left out.
- [long-lane-spoils-proposals](bug-long-lane-spoils-proposals.md): in an overlap, one liar's long lane made honest proposals malformed.
- [misread-lanes](bug-misread-lanes.md): meters with two reports kept a far operator from following the lanes.
- [outage-memory](bug-outage-memory.md): a round for each interval of an outage.
- [overload-starves-checks](bug-overload-starves-checks.md): in a lasting overload, meters' questions took the cores from the checks.
- [padded-replies](bug-padded-replies.md): a liar's replies could hold four times the memory that was reckoned.
- [polls-starve-small-nodes](bug-polls-starve-small-nodes.md): after a long stall, meters' polls took the cores from the backlog.
- [reset-taken-for-death](bug-reset-taken-for-death.md): a live peer whose connection was cut was not waited for.
- [route-grows-long](bug-route-grows-long.md): an operator that had once been near was never taken to be far.
- [shuttle](bug-shuttle.md): tiny forks cost a far operator three round trips each.
- [slow-holder-answers-too-late](bug-slow-holder-answers-too-late.md): a holder with slow jobs only answered requests that had been given up.
- [slow-lone-holder](bug-slow-lone-holder.md): a reading that only a lagging operator holds is left out.
- [slow-node-stops-following](bug-slow-node-stops-following.md): a busy operator followed one batch for each round trip, and gave no acks.
- [slow-syncs](bug-slow-syncs.md): slow disks made every view fail.
- [slower-lone-holder](bug-slower-lone-holder.md): a reading that only a much slower operator holds is left out.
- [stall-after-changes](bug-stall-after-changes.md): an outage in a roll-out multiplied a node's memory.
- [stuck-interval-delays-totals](bug-stuck-interval-delays-totals.md): one undecided interval later holds up all totals.
- [stuck-interval-fails-readiness](bug-stuck-interval-fails-readiness.md): a node that restarted beside a stuck interval was never ready.
- [stuck-interval-stops-intake](bug-stuck-interval-stops-intake.md): twelve intervals after an undecided one, every reading is lost.
- [stuck-interval-stops-pruning](bug-stuck-interval-stops-pruning.md): nothing was pruned after a stuck interval.
- [unbounded-rounds](bug-unbounded-rounds.md): a long notice opens rounds until no thread is left.
- [volunteer-inherits-backoff](bug-volunteer-inherits-backoff.md): a liar took 16 s by answering a probe late.

## Restarts, disks, clocks and the anchor

### Open

- [forgetful-anchor-waits](bug-forgetful-anchor-waits.md): a node waits if its anchor has restarted too.
- [fork-blocks-recovery](bug-fork-blocks-recovery.md): a liar's fork can keep a node with a lost disk from recovering.
- [missed-restore-waits](bug-missed-restore-waits.md): a peer that has missed a restore cannot be one of five.
- [uneven-return-waits](bug-uneven-return-waits.md): sites that come back on both sides of an opening wait.

### Limits

- [boots-follow-jump](bug-boots-follow-jump.md): five machines that boot with their anchors during a jump of the clocks drop readings.
- [restored-before-shelved](bug-restored-before-shelved.md): an anchor gives back only what is on its shelf.
- [restored-site-passes-for-blackout](bug-restored-site-passes-for-blackout.md): a restored site, two liars and two more boots pass for a blackout.

### Fixed

- [adoption-lost](bug-adoption-lost.md): one failed write, and later a blackout, stopped totals for good.
- [anchor-clock-stalls-reboot](bug-anchor-clock-stalls-reboot.md): a step of an anchor's clock makes a reboot wait.
- [anchor-key-open-to-group](bug-anchor-key-open-to-group.md): an anchor's key was accepted although its group could open it.
- [anchor-restart-after-move](bug-anchor-restart-after-move.md): an anchor's restart stopped a node that had moved.
- [answers-before-catching-up](bug-answers-before-catching-up.md): a node on an empty disk denies what is published.
- [backup-destroys-last-copy](bug-backup-destroys-last-copy.md): a backup of damaged files removed the last sound one.
- [backup-keeps-rot](bug-backup-keeps-rot.md): a backup took damaged keys, and said to destroy the sound ones.
- [backup-on-the-bare-mount](bug-backup-on-the-bare-mount.md): `backup --follow` wrote to the node's own disk once its storage was unmounted.
- [backup-sealed-to-former-key](bug-backup-sealed-to-former-key.md): after a failed change of key, a backup was sealed to the former one.
- [backup-trusted-by-name](bug-backup-trusted-by-name.md): a backup was trusted by its name, and missed changes.
- [blackout-and-lost-disk](bug-blackout-and-lost-disk.md): a power cut that cost one disk stopped all totals.
- [blackout-and-restore](bug-blackout-and-restore.md): a power cut beside a restored machine waits for a person.
- [blackout-beside-liar](bug-blackout-beside-liar.md): after a blackout, one faulty operator left an interval without totals.
- [blank-spare](bug-blank-spare.md): a spare with no record passes for a first start.
- [booted-together](bug-booted-together.md): a restored machine relies on others that have booted too.
- [clock-breaks-anchor](bug-clock-breaks-anchor.md): a clock that is wrong for seconds ends an anchor's word.
- [copy-without-notes](bug-copy-without-notes.md): a record's copy vouched for notes of votes that were gone.
- [crash-loses-late-date](bug-crash-loses-late-date.md): a crash at the end of a stall lost an interval's date.
- [damaged-anchor-allows-count](bug-damaged-anchor-allows-count.md): a damaged anchor passed for one that has kept its disk.
- [day-long-jump-before-first-interval](bug-day-long-jump-before-first-interval.md): a jump of over 12 hours into the first interval is followed.
- [early-files-refused](bug-early-files-refused.md): what commit 98886d6b stored no longer opened.
- [early-spare](bug-early-spare.md): two machines both pass for an operator's first.
- [evidence-fetched-at-every-start](bug-evidence-fetched-at-every-start.md): each start fetched all peers' evidence again.
- [false-alarm-of-a-blank-anchor](bug-false-alarm-of-a-blank-anchor.md): a node said that a sound anchor had lost data.
- [far-node-gets-no-list](bug-far-node-gets-no-list.md): an operator over a second away never got the lists that it had missed.
- [fast-clock-doubts-later-intervals](bug-fast-clock-doubts-later-intervals.md): a clock that was ahead at a boot stopped later intervals.
- [floor-outlasts-rejoin](bug-floor-outlasts-rejoin.md): `rejoin --accept-risk` could not pass the anchor's floor.
- [force-seal-claims-success](bug-force-seal-claims-success.md): `force-seal` said that a worker had sealed when it had not.
- [forced-seal-forgotten](bug-forced-seal-forgotten.md): a restore hides a forced seal, and the votes that followed it.
- [forgetful-log](bug-forgetful-log.md): a log that loses its end loses a saved reading.
- [forgetful-node](bug-forgetful-node.md): a restored machine helps two liars to a second total.
- [forgotten-pass](bug-forgotten-pass.md): a restored machine can pass a second report of one meter.
- [forked-and-recovering](bug-forked-and-recovering.md): a node that has forked its lane never catches up after a restart.
- [gaps-in-abstentions](bug-gaps-in-abstentions.md): five gaps in the first form of abstentions.
- [jump-before-first-interval](bug-jump-before-first-interval.md): a jump before the first interval was believed, and outlived its mending.
- [killed-restore-locks-keys](bug-killed-restore-locks-keys.md): a restore that was killed could not be run again.
- [late-first-start](bug-late-first-start.md): a committee that first starts late needs all seven.
- [lost-conflict-hides-rivals](bug-lost-conflict-hides-rivals.md): a node that lost its file of reports did not seal beside hacked meters.
- [lost-copy-stays-lost](bug-lost-copy-stays-lost.md): a moment without room made the next restart count as a reboot.
- [lost-log-without-cell](bug-lost-log-without-cell.md): a log that was lost before its cell was first written could not be recovered.
- [memory-snapshot](bug-memory-snapshot.md): a machine that is restored with its memory does not know it.
- [mended-boot-confirms-next-jump](bug-mended-boot-confirms-next-jump.md): the wrong time of a boot confirmed a later jump.
- [mended-clock-drops-readings](bug-mended-clock-drops-readings.md): a jump of the clocks for four seconds lost all readings for 15 minutes.
- [move-misreported](bug-move-misreported.md): a node that had moved gave a false reason for its wait.
- [move-waits](bug-move-waits.md): a node on a new machine serves nothing beside two absent operators.
- [names-file-stops-archive](bug-names-file-stops-archive.md): one failed sync kept a node from storing any totals.
- [no-anchor-by-default](bug-no-anchor-by-default.md): a scripted ceremony set up a node with no anchor, and only warned.
- [nodes-user-steers-backup](bug-nodes-user-steers-backup.md): the node's user could have root destroy the backup.
- [original-passes-for-first-anchor](bug-original-passes-for-first-anchor.md): the original of a copied anchor passed for the first anchor.
- [other-deployment](bug-other-deployment.md): a node takes another deployment's data folder for its own.
- [outage-clock-wait](bug-outage-clock-wait.md): after an outage, healthy nodes lose an interval while they doubt their clocks.
- [outline-without-signatures](bug-outline-without-signatures.md): one liar kept a wiped node from ever catching up.
- [ran-elsewhere](bug-ran-elsewhere.md): a machine does not know that its node has served from another.
- [ready-too-soon](bug-ready-too-soon.md): a node that had restarted said that it was ready before it could save a reading.
- [reboot-waits](bug-reboot-waits.md): after a reboot beside two absent operators, the open intervals wait.
- [recent-anchor-disk-delays-refill](bug-recent-anchor-disk-delays-refill.md): an anchor on a disk that was seconds old was filled late.
- [record-from-a-spare](bug-record-from-a-spare.md): the copy in memory overwrites a newer record.
- [recovery-not-retried](bug-recovery-not-retried.md): a recovery that was refused once stopped all totals.
- [refill-bars-sound-disk](bug-refill-bars-sound-disk.md): the refill barred a node that had lost nothing.
- [refill-skips-short-log](bug-refill-skips-short-log.md): a replaced anchor was not told of every interval that had no round.
- [refilled-anchor-forgets](bug-refilled-anchor-forgets.md): beyond a stuck interval, a replaced anchor was never filled.
- [refused-folder-is-relabelled](bug-refused-folder-is-relabelled.md): a node relabelled a data folder that it then refused.
- [rejoin-claims-success](bug-rejoin-claims-success.md): `gridsum rejoin` reported a success that never happened.
- [reports-dropped-at-start](bug-reports-dropped-at-start.md): a node that restarted with a wrong clock gave up an interval's reports.
- [reports-outlive-totals](bug-reports-outlive-totals.md): a node that missed a close kept its whole reports for two hours.
- [reread-reports-dropped](bug-reread-reports-dropped.md): good reports were read back from the disk into a full queue.
- [restart-drops-doubtful-reports](bug-restart-drops-doubtful-reports.md): a restart in a stall lost the reports of meters whose enrolment the node had missed.
- [restart-forgets-lost-peers](bug-restart-forgets-lost-peers.md): a restart after a blackout that cost two disks stops totals.
- [restart-in-jump-counts-as-boot](bug-restart-in-jump-counts-as-boot.md): a restart during a jump of the clocks counted as a boot.
- [restart-in-recovery](bug-restart-in-recovery.md): a restart ended the recovery of a lost log.
- [restarts-confirm-jump](bug-restarts-confirm-jump.md): nodes that restart during a jump of all clocks make the others follow it.
- [restored-signers-forget-totals](bug-restored-signers-forget-totals.md): totals that only liars and restored machines held are served by nobody.
- [restored-together](bug-restored-together.md): two restored machines vouch for each other.
- [restores-lose-evidence](bug-restores-lose-evidence.md): evidence is gone once each operator has lost its disk.
- [resumed-anchor-vouches](bug-resumed-anchor-vouches.md): an anchor that had gone back could still vouch.
- [returning-lost-disk-is-silent](bug-returning-lost-disk-is-silent.md): a node that returns without its data does not answer rebooted peers.
- [roster-never-repaired](bug-roster-never-repaired.md): damage to the public roster stayed.
- [rot-is-not-repaired](bug-rot-is-not-repaired.md): one flipped bit in the first roster took a node out until a person acted.
- [rot-never-repaired](bug-rot-never-repaired.md): damage in the public folder stayed.
- [rotten-evidence-is-lost](bug-rotten-evidence-is-lost.md): one flipped bit hid an operator's evidence for good.
- [rotten-labels](bug-rotten-labels.md): one bit made a data folder a newer program's, or a copy.
- [rotten-log-stalls](bug-rotten-log-stalls.md): a node that had recovered its log never settled a meter with two reports.
- [rotten-marker-hides-log](bug-rotten-marker-hides-log.md): one flipped bit in a round's marker hid its sound log.
- [second-anchor-gives-two-totals](bug-second-anchor-gives-two-totals.md): an earlier anchor vouched for a node whose spare had served with another.
- [second-reboot-stalls](bug-second-reboot-stalls.md): a second reboot stalled an interval, though the anchor had stayed up.
- [secrets-outlast-restore](bug-secrets-outlast-restore.md): secrets that a restore had moved aside outlasted every rotation.
- [simulator-inherits-no-time](bug-simulator-inherits-no-time.md): seeds fail if simulated processes restart during a jump of the clocks.
- [slow-answer-voids-voucher](bug-slow-answer-voids-voucher.md): one slow answer from an anchor stops totals after a reboot.
- [slow-start](bug-slow-start.md): a start waits for the whole filesystem.
- [spare-across-handover](bug-spare-across-handover.md): a handover hides that a spare has served.
- [spare-waits-again](bug-spare-waits-again.md): a machine that its peers have noted waits to be noted again.
- [stall-fills-tails](bug-stall-fills-tails.md): after a stall the anchor kept no tail of the live rounds.
- [status-hides-remedy](bug-status-hides-remedy.md): a node's status stopped naming the remedy once all totals waited.
- [stuck-interval-blocks-recovery](bug-stuck-interval-blocks-recovery.md): behind a stuck interval, a lost log was never recovered.
- [stuck-vote-on-a-change](bug-stuck-vote-on-a-change.md): an interval that is stuck in the vote on a change holds up later totals.
- [thin-anchor-link](bug-thin-anchor-link.md): a thin link to the anchor jammed.
- [three-restarts-stop-totals](bug-three-restarts-stop-totals.md): three sites that restarted in their first boot stopped all totals.
- [trial-restore-needs-folder](bug-trial-restore-needs-folder.md): a trial restore failed if its folder's name ended in a dot.
- [twin-anchors-look-alike](bug-twin-anchors-look-alike.md): two copies of one anchor could both pass for the first.
- [unconfirmed-time-signed](bug-unconfirmed-time-signed.md): a node signed whatever time it started with.
- [unheard-seal](bug-unheard-seal.md): a restored operator acks beyond a seal that only liars heard.
- [unnoted-vote](bug-unnoted-vote.md): a vote whose note cannot be written leaves all the same.
- [unsent-end-blocks-recovery](bug-unsent-end-blocks-recovery.md): a node that lost its disk just at a cutoff could not recover.
- [unsent-passes-block-recovery](bug-unsent-passes-block-recovery.md): a node that loses its disk just as it passes reports cannot recover.
- [unset-clock-passes-for-first-start](bug-unset-clock-passes-for-first-start.md): a blank spare whose clock was never set passed for the first machine.
- [unwitnessed-words](bug-unwitnessed-words.md): a snapshot from within an interval can hide the last acks or votes.
- [upgrade-signs-totals-twice](bug-upgrade-signs-totals-twice.md): an upgrade from data format 2 gave an empty interval two signed roots.
- [votes-rot](bug-votes-rot.md): damaged votes are cut off in silence.
- [wiped-node-waits-for-history](bug-wiped-node-waits-for-history.md): a wiped node was in no round until it had every total.

## Getting a reading in: relays, gateways and meshes

### Open

- [burst-on-full-cell](bug-burst-on-full-cell.md): a burst on a full link loses readings if its gateway is cut off.
- [crowded-meter-answers-late](bug-crowded-meter-answers-late.md): after crowding, a meter can wait over a minute for its answer.
- [flood-delays-node-without-pads](bug-flood-delays-node-without-pads.md): a stranger can put off the end of admission at a node that lacks pads.
- [full-cell-loses-to-bunching](bug-full-cell-loses-to-bunching.md): a small cell with room for little but parcels loses some until its meters have settled.
- [held-meter-gives-way](bug-held-meter-gives-way.md): on a full link, two liars can keep a meter from asking anyone else.
- [lag-without-the-word](bug-lag-without-the-word.md): meters that do not hear of crowding still fill a full network.
- [long-pause-overflows-socket](bug-long-pause-overflows-socket.md): datagrams that outgrow a paused node's socket are lost.
- [lost-receipt-waits-on-full-cell](bug-lost-receipt-waits-on-full-cell.md): on a full cell, a meter whose receipt is lost can wait over a quarter of an hour for it.
- [mesh-of-older-plan](bug-mesh-of-older-plan.md): a mesh that was planned by the figures of 3acd3b40 still loses readings.
- [mesh-without-quiet-time](bug-mesh-without-quiet-time.md): a full mesh whose timetable has no quiet time loses readings to a rotation.
- [old-receipts-wait-for-quiet-time](bug-old-receipts-wait-for-quiet-time.md): after an outage of over an interval, old receipts come minutes after their totals.
- [rare-polls-lose-readings](bug-rare-polls-lose-readings.md): a meter that is polled every four hours, and has declared no drift, loses over half of its readings.
- [time-comes-too-late-on-lossy-path](bug-time-comes-too-late-on-lossy-path.md): a meter that returns on a lossy path may not get the time before the cutoff.
- [unmarked-late-upload](bug-unmarked-late-upload.md): a node that stood still counts a late upload that does not say so.
- [untold-meters-learn-late](bug-untold-meters-learn-late.md): meters that are not told of their link learn of it only from trouble.

### Limits

- [deferral-is-checked-once](bug-deferral-is-checked-once.md): a meter checks a deferral without tags only once.
- [overfull-mesh](bug-overfull-mesh.md): a mesh without room for three copies loses readings to two liars in a full split.
- [upload-cut-short](bug-upload-cut-short.md): an upload that a pause cuts short is late as a whole.

### Fixed

- [announcement-blinds-gateway](bug-announcement-blinds-gateway.md): after an announcement, a gateway said "no trouble" while operators refused its uploads.
- [burst-at-cut-off-gateway](bug-burst-at-cut-off-gateway.md): a burst can lose readings at a gateway that gets no tags.
- [burst-needs-wider-link](bug-burst-needs-wider-link.md): a mesh whose meters all send at once needs a wider link.
- [busy-delays-receipt](bug-busy-delays-receipt.md): after a long stall, `busy` kept a meter from its receipt for over a minute.
- [busy-neighbour-delays-receipts](bug-busy-neighbour-delays-receipts.md): other programs on a node's cores delay the receipts after a stall.
- [busy-relays-delay-receipt](bug-busy-relays-delay-receipt.md): beside two faulty operators, `busy` kept a relayed meter from its receipt for over a minute.
- [closed-readers-evict-uploads](bug-closed-readers-evict-uploads.md): readers that had been closed still crowded uploads out.
- [common-token-to-former-url](bug-common-token-to-former-url.md): the common token still goes to a URL that its operator has given up.
- [copied-note-says-wait](bug-copied-note-says-wait.md): a copy of a note passed for an honest operator's word.
- [copies-pass-for-a-stall](bug-copies-pass-for-a-stall.md): five overtaking copies still give two lying relays second turns.
- [copy-gives-liars-second-turns](bug-copy-gives-liars-second-turns.md): one overtaking copy let two lying relays delay a receipt twice.
- [cut-off-gateway-dies-with-parcels](bug-cut-off-gateway-dies-with-parcels.md): a gateway that reaches no operator, and then dies, loses the parcels that it has deferred.
- [deep-queue-after-outage](bug-deep-queue-after-outage.md): a full mesh with a deep queue lost readings if all its meters sent at once.
- [deferral-is-not-authenticated](bug-deferral-is-not-authenticated.md): a forged deferral stops a meter's resends to its gateway.
- [early-parcel-puts-off-receipts](bug-early-parcel-puts-off-receipts.md): one early parcel at a fast gateway put off a mesh's receipts.
- [early-reports-wait-longest](bug-early-reports-wait-longest.md): in a backlog, a report whose checker was its relay, or was absent, went to the back.
- [far-operator-only-probed](bug-far-operator-only-probed.md): a counted meter could wait for its receipt for ever.
- [few-copies-on-bad-path](bug-few-copies-on-bad-path.md): a very lossy path and two dead operators can cost a reading.
- [five-silent-hold-vetting](bug-five-silent-hold-vetting.md): a gateway held parcels past the cutoff while five operators were silent.
- [flood-fills-starting-socket](bug-flood-fills-starting-socket.md): a flood kept reports out of a node that was starting.
- [flood-passes-for-slow-link](bug-flood-passes-for-slow-link.md): a flood lengthened a meter's timeouts to a minute.
- [forged-refusal](bug-forged-refusal.md): unsigned hints gave a meter a final refusal.
- [forged-time-keeps-off-http](bug-forged-time-keeps-off-http.md): a forged answer about the time kept a meter from HTTP.
- [former-key-buys-tries](bug-former-key-buys-tries.md): a former row's key gave free tries at a short ticket.
- [former-key-takes-waiting-place](bug-former-key-takes-waiting-place.md): in a stall, a former key's report kept out the report to the announced committee.
- [full-cell-needs-right-clock](bug-full-cell-needs-right-clock.md): on a full link behind a gateway, a slow clock made a meter late.
- [full-mesh-needs-late-cutoff](bug-full-mesh-needs-late-cutoff.md): a full mesh loses readings, or has late totals.
- [gateway-clock](bug-gateway-clock.md): a gateway whose clock is ahead has on-time readings told `late`.
- [gateway-clock-fails-tls](bug-gateway-clock-fails-tls.md): a gateway whose clock is outside the operators' certificates loses every reading.
- [gateway-reads-tokens-too-early](bug-gateway-reads-tokens-too-early.md): a gateway kept the tokens and authorities that its files had at a committee's announcement.
- [gateway-wait-passes-cutoff](bug-gateway-wait-passes-cutoff.md): a meter obeyed its gateway's wait until after the cutoff.
- [guess-drops-waiting-report](bug-guess-drops-waiting-report.md): a liar's wrong ticket made nodes drop a report that they had kept on time.
- [handover-questions-fill-roomy-link](bug-handover-questions-fill-roomy-link.md): questions for handovers fill a link that is not thin.
- [handshake-flood](bug-handshake-flood.md): a flood kept gateways from a node that had just restarted.
- [head-end-never-resends](bug-head-end-never-resends.md): the example of a head-end lost a reading with each lost datagram.
- [held-meter-asks-no-other-relay](bug-held-meter-asks-no-other-relay.md): a lying relay that shows who holds a report keeps its meter until the cutoff.
- [honest-gateway-marks-wrongly](bug-honest-gateway-marks-wrongly.md): a gateway marked uploads by its own clock, and by their first sending.
- [last-resort-spins](bug-last-resort-spins.md): a meter that hears its first holder in an early last resort asked without a pause.
- [last-resort-too-late](bug-last-resort-too-late.md): a lying relay and a slow network kept out readings that were sent in time.
- [late-answer-spins-meter](bug-late-answer-spins-meter.md): a relay's answer just after the last resort had begun kept a meter awake.
- [late-forwards-fill-network](bug-late-forwards-fill-network.md): when forwards could not keep up, meters' probes and copies pushed out other meters' readings.
- [leavers-token-to-former-url](bug-leavers-token-to-former-url.md): the token of an operator that has left goes to every URL that it ever had.
- [liars-choose-round-trip](bug-liars-choose-round-trip.md): liars lengthened their own turns by answering late.
- [list-open-by-udp](bug-list-open-by-udp.md): a stranger learnt who had reported, though readers needed tokens.
- [long-busy-delays-receipt](bug-long-busy-delays-receipt.md): overloaded nodes keep a direct meter from its receipt for over a minute.
- [mailbox-hides-reading](bug-mailbox-hides-reading.md): a polled meter kept its reading from the head-end for half of the cutoff.
- [mailboxes-pass-memory-bound](bug-mailboxes-pass-memory-bound.md): short requests in mailboxes took a gateway past its bound on memory.
- [mesh-stays-full](bug-mesh-stays-full.md): a mesh that was owed two intervals' receipts stayed full for ten minutes.
- [mesh-with-little-quiet-time](bug-mesh-with-little-quiet-time.md): a mesh with short intervals or a late cutoff can still lose readings in a partition.
- [meter-drops-datagram](bug-meter-drops-datagram.md): after a stall a meter dropped its own report before it left.
- [next-report-drops-receipt](bug-next-report-drops-receipt.md): the next report displaces the poll for the last one's receipt.
- [no-rejection-after-handover](bug-no-rejection-after-handover.md): with private lists, a reading from before a handover gets no rejection.
- [nonces-crowd-out-http](bug-nonces-crowd-out-http.md): a stranger kept a gateway's HTTP meters from getting a fresh time.
- [note-keeps-round](bug-note-keeps-round.md): one meter that asks for a note can keep each round for ten minutes.
- [notes-behind-receipts](bug-notes-behind-receipts.md): what would have kept meters quiet waited behind their receipts.
- [old-device-takes-place](bug-old-device-takes-place.md): a report that waits under old terms keeps out one under the new.
- [one-meter-stops-head-end](bug-one-meter-stops-head-end.md): one meter stopped the example head-end, and small meters got no answers.
- [overload-loses-readings](bug-overload-loses-readings.md): meters that waited for receipts kept others' first copies off the operators' links.
- [overtaking-copies](bug-overtaking-copies.md): a stranger's copies denied a meter its receipt.
- [parcel-file-has-no-owner](bug-parcel-file-has-no-owner.md): a gateway's file of parcels can be overwritten, or left behind.
- [partition-fills-mesh](bug-partition-fills-mesh.md): a partition between operators cost a mesh a tenth of its readings.
- [paused-uploads](bug-paused-uploads.md): an upload that lies in its socket at the cutoff is late.
- [pending-without-report](bug-pending-without-report.md): an overloaded operator told a meter that it held a report that it lacked.
- [pieces-crowd-out-uploads](bug-pieces-crowd-out-uploads.md): a stranger could fill a gateway's link with pieces of a handover.
- [piped-tokens-are-lost](bug-piped-tokens-are-lost.md): a gateway lost the tokens that came through a pipe.
- [plain-gateway-drops-parcel-file](bug-plain-gateway-drops-parcel-file.md): a gateway without a mesh's settings dropped the parcels that it had taken over.
- [power-and-backhaul-return-together](bug-power-and-backhaul-return-together.md): meters that booted late in a window flooded their link with requests for the time.
- [presumed-link-delays-receipts](bug-presumed-link-delays-receipts.md): a presumed link delays receipts.
- [private-lists-give-no-rejection](bug-private-lists-give-no-rejection.md): with private lists, a change of any row took the late rejection from every meter.
- [proxy-holds-fill-connections](bug-proxy-holds-fill-connections.md): behind HTTP/1.1 proxies, uploads that waited kept new ones out.
- [questions-take-first-copies-room](bug-questions-take-first-copies-room.md): requests for the time and for handovers filled the sockets of first copies.
- [ready-verdict-is-called-busy](bug-ready-verdict-is-called-busy.md): an operator whose verdict was ready told a probe that it was busy.
- [recanted-tags](bug-recanted-tags.md): two liars made a mesh's meters all send at once.
- [receipts-starve-on-cells](bug-receipts-starve-on-cells.md): during a handover, half of a full cell's readings had no receipt.
- [replaced-report-not-repeated](bug-replaced-report-not-repeated.md): where the cutoff is longer than an interval, a lost datagram could cost a reading.
- [responses-reuse-message-ids](bug-responses-reuse-message-ids.md): a receipt could have the CoAP message id of an earlier note.
- [rest-outlasts-promise](bug-rest-outlasts-promise.md): on a lossy mesh the last receipts are late.
- [second-route-never-starts](bug-second-route-never-starts.md): a silent gateway cost every reading where the cutoff is long.
- [silent-meter-sleeps-past-its-time](bug-silent-meter-sleeps-past-its-time.md): a meter that skipped a reading asked for the time in the next window.
- [slow-gateway-refuses-all](bug-slow-gateway-refuses-all.md): a gateway that started with a slow clock refused every reading.
- [slow-lossy-mesh-in-split](bug-slow-lossy-mesh-in-split.md): a slow and lossy mesh can lose a reading in a partition.
- [slow-rejection](bug-slow-rejection.md): two lying relays kept a meter from its answer for over a minute.
- [slowest-receipt](bug-slowest-receipt.md): after a backlog, two liars can hold a receipt up for a further minute.
- [split-committee-overfills-mesh](bug-split-committee-overfills-mesh.md): a partition beside two faulty operators can cost a full link readings.
- [stale-sockets](bug-stale-sockets.md): a meter with a new address never reported again.
- [stale-tokens-lose-a-slice](bug-stale-tokens-lose-a-slice.md): a worker with an old copy of the tokens refuses its slice's uploads.
- [stall-fills-gateway](bug-stall-fills-gateway.md): while three operators were down, a gateway kept old uploads and turned new readings away.
- [stall-gives-liar-tags](bug-stall-gives-liar-tags.md): in a stall, a lying relay kept its meter with honest operators' tags.
- [starved-uploads](bug-starved-uploads.md): an upload that was still unread 3 s after the cutoff was late.
- [thin-link-turns](bug-thin-link-turns.md): on a thin link, two faulty relays can cost a meter most of its time.
- [time-answered-last](bug-time-answered-last.md): meters that returned from an outage waited for the time, and never sent.
- [token-to-former-url](bug-token-to-former-url.md): a token went to a URL that its operator had given up.
- [tokens-by-number-miss-newcomers](bug-tokens-by-number-miss-newcomers.md): by the guide, a new gateway bound newcomers' tokens to the operators that they had replaced.
- [tokens-guides-unchanged](bug-tokens-guides-unchanged.md): the guides still named a gateway's tokens by number.
- [unchecked-reports-crowded-out](bug-unchecked-reports-crowded-out.md): a flood kept out reports whose tickets could not be checked yet.
- [undecided-interval-blocks-older-receipts](bug-undecided-interval-blocks-older-receipts.md): while one interval stayed undecided, a meter fetched no receipt for an earlier one.
- [unread-requests-fill-node](bug-unread-requests-fill-node.md): a burst of requests was read before any was handled.
- [untold-meters-fill-link](bug-untold-meters-fill-link.md): meters that are not told of their thin link can fill it for good.
- [unusable-key-moves-deadline](bug-unusable-key-moves-deadline.md): forgeries in the name of a meter that has no pads held up every node.
- [vetting-waits-past-cutoff](bug-vetting-waits-past-cutoff.md): a gateway held each parcel for 10 s while three operators were silent.
- [waiting-reports-dropped](bug-waiting-reports-dropped.md): a node that starts or wakes throws away the reports that wait for it.
- [waiting-reports-lost-at-restart](bug-waiting-reports-lost-at-restart.md): a node without its roster loses what waits when it restarts.
- [waiting-uploads-fill-share](bug-waiting-uploads-fill-share.md): in a stall, uploads that only waited for answers filled a gateway's share, and nodes refused its new ones.
- [wrong-class-told-late](bug-wrong-class-told-late.md): a meter of another class was told that it was late.
- [wrong-gateway-clock-needs-five](bug-wrong-gateway-clock-needs-five.md): a gateway whose clock is outside the certificates needs five operators to correct it.
- [wrong-key-told-late](bug-wrong-key-told-late.md): a meter with another signing key was told that it was late.

## A meter's samples

### Open

- [idle-restart-shows-load](bug-idle-restart-shows-load.md): a restart just after an idle interval can show one bit of the load.
- [slow-register-shows-load](bug-slow-register-shows-load.md): a register that is updated every few minutes is read only under a low load.
- [uncontradicted-sample](bug-uncontradicted-sample.md): a wrong sample is believed if a real home could have given it.
- [unseen-outage](bug-unseen-outage.md): a meter that is not told of an outage still signs 0 Wh.
- [untold-pace-shows-load](bug-untold-pace-shows-load.md): firmware that samples at each change shows the load.

### Limits

- [bad-digit-takes-neighbour](bug-bad-digit-takes-neighbour.md): a damaged digit without a checksum costs a sound telegram too.
- [last-digit](bug-last-digit.md): among meters that count in tens, a total ends in one home's last digit.
- [slow-sensors-lose-minutes](bug-slow-sensors-lose-minutes.md): slow sensors of Home Assistant lose readings of one minute.
- [steps-found-late](bug-steps-found-late.md): a coarse register with an odd offset is found out only as its load changes.

### Fixed

- [breaker-in-words](bug-breaker-in-words.md): a breaker that was `OFF` counted as closed.
- [coarse-registers](bug-coarse-registers.md): among meters that show whole kWh, a total ended in one home's reading.
- [csv-quote-silences-meter](bug-csv-quote-silences-meter.md): one quotation mark in a CSV silenced a meter for days.
- [cut-telegram-stales-next-by-tcp](bug-cut-telegram-stales-next-by-tcp.md): from a slow socket, half a telegram costs the next one too.
- [delays-stop-meter](bug-delays-stop-meter.md): telegrams that were held up stopped an honest meter.
- [doubled-sign-silences-meter](bug-doubled-sign-silences-meter.md): two empty lines for each sign of life silenced a meter.
- [dropout-makes-reading-late](bug-dropout-makes-reading-late.md): a source that dropped out at a close made its reading late.
- [empty-cells-pass-for-life](bug-empty-cells-pass-for-life.md): a row with empty registers passed for a sign of life.
- [empty-home-never-counted](bug-empty-home-never-counted.md): a home that used nothing was never counted.
- [error-code-as-serial](bug-error-code-as-serial.md): a swap was unseen behind an error code.
- [fall-before-reset-silences](bug-fall-before-reset-silences.md): a fall before a reset costs readings until the old level is reached.
- [first-sign-ends-backlog](bug-first-sign-ends-backlog.md): a backlog that began at the meter's start was dated by its arrival.
- [float-sensor-called-frozen](bug-float-sensor-called-frozen.md): a sensor that is a 32-bit float was taken for a frozen one.
- [fractional-steps](bug-fractional-steps.md): a coarse register whose step is no whole number of Wh passed as cover.
- [hang-moves-boundary](bug-hang-moves-boundary.md): a hang of Home Assistant moved a boundary by twice the tolerance.
- [home-assistant-without-life](bug-home-assistant-without-life.md): with Home Assistant and no sign of life, a meter stopped when its load was first low.
- [hourly-register](bug-hourly-register.md): a register that moved hourly gave 0, 0, 0 and the whole hour.
- [impossible-leap](bug-impossible-leap.md): a register that leapt within seconds was believed.
- [leap-beside-power](bug-leap-beside-power.md): a leap that the same telegrams' power contradicted became a reading.
- [leap-misjudged](bug-leap-misjudged.md): a restart forgot a leap, and a wrong second sample was believed.
- [long-tolerance-shows-load](bug-long-tolerance-shows-load.md): under a long tolerance, an old time still shows when the last sample came.
- [lost-dip-returns-as-reading](bug-lost-dip-returns-as-reading.md): after a lost outbox, a dip's return was sent as a reading.
- [meter-mqtt-without-tls](bug-meter-mqtt-without-tls.md): a meter could read its broker only in the clear.
- [minutes-early-sample-is-late](bug-minutes-early-sample-is-late.md): with intervals of a minute, a sample that was too early to count took the place of one that would have.
- [noise-opens-breaker](bug-noise-opens-breaker.md): one flipped bit passed for an open breaker.
- [odd-steps](bug-odd-steps.md): meters that count in steps such as 250 Wh passed as cover.
- [offset-steps](bug-offset-steps.md): a coarse register with an odd offset passed as cover.
- [outage-during-restart](bug-outage-during-restart.md): a power failure that was counted during a restart went unseen.
- [outage-sensor-unread](bug-outage-sensor-unread.md): a meter that was told of an outage did not hear it.
- [overlapping-rows-pass-for-fall](bug-overlapping-rows-pass-for-fall.md): rows that are given again can pass for a register that fell.
- [pause-signs-stale-row](bug-pause-signs-stale-row.md): after a pause, a meter signed a reading from a row that had waited in the pipe.
- [power-blames-working-register](bug-power-blames-working-register.md): the watch on the power silenced four kinds of honest meter.
- [register-dip](bug-register-dip.md): a register that read too low for a moment was signed all over again.
- [restart-hides-small-leap](bug-restart-hides-small-leap.md): a leap at a restart was believed if a home could have caused it.
- [samples-pace-reports](bug-samples-pace-reports.md): samples that came at each change showed the load in a report's timing.
- [send-time-shows-load](bug-send-time-shows-load.md): the moment at which a report left showed the home's load.
- [short-hold-up-moves-sample](bug-short-hold-up-moves-sample.md): a short hold-up moves a sample beyond the tolerance.
- [silence-shows-load](bug-silence-shows-load.md): whether a meter reported showed its load.
- [silent-empty-input](bug-silent-empty-input.md): an input that gave nothing said nothing, or too much.
- [slight-fall-silences](bug-slight-fall-silences.md): a fall of 1 Wh in an idle register cost a day of readings.
- [slow-backlog-at-start](bug-slow-backlog-at-start.md): a backlog that drains slowly at the start is dated by its arrival.
- [slow-backlog-in-mid-run](bug-slow-backlog-in-mid-run.md): a backlog that drained slowly was dated by its arrival.
- [slow-dongle-loses-intervals](bug-slow-dongle-loses-intervals.md): with a dongle at 30 s, one bad telegram or a restart cost two intervals.
- [stale-time-shows-load](bug-stale-time-shows-load.md): an old time showed when a reading's last sample came.
- [steady-load-passes-for-pulses](bug-steady-load-passes-for-pulses.md): a sound meter under a perfectly steady load is taken for a coarse one.
- [steady-load-taken-for-coarse](bug-steady-load-taken-for-coarse.md): a register that moved by the same each minute was taken for coarse.
- [steady-tens-pass-for-pulses](bug-steady-tens-pass-for-pulses.md): a sound register that counts in tens was taken for a coarse one.
- [steps-once-fine](bug-steps-once-fine.md): one fine movement passed a coarse register for good.
- [stretched-reading](bug-stretched-reading.md): one reading covered eight hours.
- [switched-off](bug-switched-off.md): the utility read a home by opening its neighbours' breakers.
- [transformer-ratio](bug-transformer-ratio.md): a meter behind transformers gave a fraction of the energy.
- [uneven-signs-pass-for-late](bug-uneven-signs-pass-for-late.md): punctual signs that come in pairs are taken to be late.
- [uneven-signs-silence-meter](bug-uneven-signs-silence-meter.md): uneven signs of life silence a meter.
- [unread-telegrams](bug-unread-telegrams.md): some meters and dongles gave no reading at all.

## A meter's records, clock and firmware

### Open

- [misdated-report-meets-stall](bug-misdated-report-meets-stall.md): a misdated report that leaves after its cutoff can count, beside a liar and a stall.
- [submit-drops-next-reading](bug-submit-drops-next-reading.md): a script that never retries loses the reading after an outage too.

### Limits

- [restored-meter-signs-twice](bug-restored-meter-signs-twice.md): a meter that is restored across a boot can sign twice.
- [slightly-early-reading](bug-slightly-early-reading.md): a reading can be shifted by a tenth of an interval.
- [sparse-readings-never-age](bug-sparse-readings-never-age.md): readings that are over a day apart outlast `--keep-days`.

### Fixed

- [banked-reports](bug-banked-reports.md): a quiet interval could be signed as a busy one.
- [billing-firmware-outgrew-ram](bug-billing-firmware-outgrew-ram.md): the firmware with billing no longer fitted 96 KB.
- [blocked-udp-keeps-class](bug-blocked-udp-keeps-class.md): a meter whose UDP is blocked does not follow its new class.
- [boot-hides-clock-step](bug-boot-hides-clock-step.md): a boot hides a step of the clock.
- [brief-full-disk-ends-run](bug-brief-full-disk-ends-run.md): a disk that was full for a moment ended run.
- [clock-ahead](bug-clock-ahead.md): readings that were signed under a fast clock were counted when their time came.
- [clock-wrong-from-boot](bug-clock-wrong-from-boot.md): a clock that is wrong from a boot on is believed if the meter has never heard the operators.
- [conflict-overwrites-receipt](bug-conflict-overwrites-receipt.md): a rejection replaced the receipt of a saved reading.
- [cut-off-meter-says-nothing](bug-cut-off-meter-says-nothing.md): with short intervals, a meter that got no answers said nothing.
- [damaged-key-signs-again](bug-damaged-key-signs-again.md): one flipped bit between two tries gave a meter's signing key away.
- [damaged-record-loses-statement](bug-damaged-record-loses-statement.md): one damaged record lost a period.
- [damaged-records](bug-damaged-records.md): one damaged file cost every receipt, or stopped the meter.
- [doomed-reports](bug-doomed-reports.md): a slow meter that had been held up made one late report after another.
- [equal-counts-hid-leaks](bug-equal-counts-hid-leaks.md): firmware branched on a reading, and looked up a table by it.
- [equal-reading-sent-again](bug-equal-reading-sent-again.md): a clock that was set back learned which quarter hours were equal.
- [equal-reading-submitted-again](bug-equal-reading-submitted-again.md): a clock that was set back learned whether two submitted readings were equal.
- [equal-readings-show](bug-equal-readings-show.md): two reports for a forgotten interval showed whether their readings were equal.
- [error-said-twice](bug-error-said-twice.md): an error gave its reason twice.
- [exit-1-for-a-counted-reading](bug-exit-1-for-a-counted-reading.md): submit said that a counted reading would never count.
- [failed-read](bug-failed-read.md): one failed read of the flash made a reading late.
- [failed-start-spoils-copy](bug-failed-start-spoils-copy.md): a start that failed after a restore let a meter sign twice.
- [firmware-outgrew-flash](bug-firmware-outgrew-flash.md): the Cortex-M0's image no longer fitted 256 KB.
- [firmware-reset](bug-firmware-reset.md): two liars ran the firmware out of memory.
- [floor-lost-at-restart](bug-floor-lost-at-restart.md): a meter's program forgot the time when it was started again.
- [format-taken-back](bug-format-taken-back.md): a replayed time can undo what formatting gave up.
- [formatted-ahead](bug-formatted-ahead.md): a meter that was formatted under a fast clock was silent until that date.
- [gateway-only-meter-keeps-class](bug-gateway-only-meter-keeps-class.md): a meter with only a gateway did not follow its new class.
- [head-end-keeps-class](bug-head-end-keeps-class.md): a meter behind a head-end did not follow its new class.
- [later-try-takes-note](bug-later-try-takes-note.md): a later reading took a retry's note.
- [long-cutoff-needs-three](bug-long-cutoff-needs-three.md): under a long cutoff, a meter that reaches only two operators is not counted.
- [long-cutoff-shifts-reading](bug-long-cutoff-shifts-reading.md): under a long cutoff, a later interval's energy could be signed as an earlier one's.
- [meter-resends-other-deployment](bug-meter-resends-other-deployment.md): a meter signed one deployment's reading into another's total.
- [misdated-hours](bug-misdated-hours.md): a clock that stayed wrong gave wrong readings and unmarked bills.
- [new-class-silences-meter](bug-new-class-silences-meter.md): the advice for a meter over its class silenced it.
- [new-folder-keeps-old-spent](bug-new-folder-keeps-old-spent.md): an emptied folder kept the old deployment's spent intervals.
- [old-receipt-is-not-verified](bug-old-receipt-is-not-verified.md): after two handovers, `submit` cannot verify its own receipt.
- [open-overflows-stack](bug-open-overflows-stack.md): the Cortex-M4's firmware reset as it opened its meter.
- [pads-derived-once](bug-pads-derived-once.md): one fault in deriving a pad can open a meter's readings.
- [power-cut-keeps-false-intervals](bug-power-cut-keeps-false-intervals.md): a power cut kept a meter from taking back what retired keys had spent.
- [replaced-reading-called-saved](bug-replaced-reading-called-saved.md): `submit` said `saved` of a value that was not counted.
- [request-keeps-readings](bug-request-keeps-readings.md): a meter behind a head-end kept its readings for a year.
- [retired-keys-date-reading](bug-retired-keys-date-reading.md): what three retired keys had dated stayed dated after the handover.
- [rolled-back-records](bug-rolled-back-records.md): a meter whose folder was restored could sign twice.
- [skipped-reading](bug-skipped-reading.md): a meter passed over a reading that could still count.
- [slow-time-search-skips-gateway](bug-slow-time-search-skips-gateway.md): a slow search for the time passed over the only route.
- [spent-copy-misread](bug-spent-copy-misread.md): a meter read another user's file as its copy of `spent`, and passed over its own.
- [spent-runs](bug-spent-runs.md): two hours of false times silenced a meter for years.
- [stack-overflows-after-handover](bug-stack-overflows-after-handover.md): the Cortex-M0's firmware could not boot once it had followed a handover.
- [stale-submit-flips-class](bug-stale-submit-flips-class.md): a `submit` that outlived the next close turned a meter's class back.
- [statements-outlast-household](bug-statements-outlast-household.md): the next household could read the last one's statements.
- [steady-wrong-clock-prunes](bug-steady-wrong-clock-prunes.md): a clock that stayed a week ahead removed every receipt.
- [step-back-drops-energy](bug-step-back-drops-energy.md): a clock that was put back left energy between two saved readings.
- [submit-advice-misdates-reading](bug-submit-advice-misdates-reading.md): `submit` advised naming the interval that a wrong clock had chosen.
- [submit-again-counts-twice](bug-submit-again-counts-twice.md): running submit again after exit code 3 put one reading into two totals.
- [submit-interval-waives-clock](bug-submit-interval-waives-clock.md): the manual's advice to scripts waived the check of the clock.
- [submit-retry-still-misdated](bug-submit-retry-still-misdated.md): three kinds of exit code 3 still let a retry pass for a later reading.
- [suspend-dates-reading](bug-suspend-dates-reading.md): a reading from before a suspend was dated by what came after.
- [too-few-timekeepers](bug-too-few-timekeepers.md): a meter that heard fewer than three operators sent nothing.
- [uncontradicted-clock](bug-uncontradicted-clock.md): a wrong clock is believed while the meter hears no operator.
- [undated-reading-returns](bug-undated-reading-returns.md): an outbox that went back could bring a second reading.
- [wiped-records](bug-wiped-records.md): a meter whose records were gone signed twice.
- [wrong-clock-empties-outbox](bug-wrong-clock-empties-outbox.md): two readings under a wrong clock removed all true ones.

## Rosters and registers

### Limits

- [false-register-refuses-district](bug-false-register-refuses-district.md): a false register can cost a district its total.
- [lower-class-silences-meter](bug-lower-class-silences-meter.md): a meter that was made industrial is silent under a household's row.

### Fixed

- [announcement-lifts-swap-guard](bug-announcement-lifts-swap-guard.md): after an announcement, `roster sync` let another row end a swap's overlap.
- [application-stuck-at-liars](bug-application-stuck-at-liars.md): one operator could stop `roster sync` for good.
- [application-takes-memory](bug-application-takes-memory.md): one application took a small node to 1.5 GB.
- [approval-outlives-plan](bug-approval-outlives-plan.md): an approval of planned swaps put a district's keys in the utility's van.
- [at-once-ends-no-overlap](bug-at-once-ends-no-overlap.md): `roster change --at-once` did nothing if the row had been adopted already.
- [at-once-is-forgotten](bug-at-once-is-forgotten.md): a stolen key's row got an overlap when a later change carried it on.
- [bad-line-holds-up-swaps](bug-bad-line-holds-up-swaps.md): one bad line held up a followed file's dated swaps.
- [blank-node-checks-old-roster](bug-blank-node-checks-old-roster.md): a node that is catching up can vouch for meters that it has not checked.
- [blank-node-disowns-swapped-meters](bug-blank-node-disowns-swapped-meters.md): wiped nodes disowned meters that had long been swapped.
- [busy-notice-shortens-lead](bug-busy-notice-shortens-lead.md): just after three changes, a swap's overlap begins too late for an early visit.
- [cells-beyond-header](bug-cells-beyond-header.md): a register confirmed a meter whose row said `removed`.
- [change-races-adoption](bug-change-races-adoption.md): rows were refused just after another change.
- [cut-register-shows-home](bug-cut-register-shows-home.md): a register that was cut at a line's end gave a depot cover again.
- [damaged-own-roster](bug-damaged-own-roster.md): a damaged roster spoilt its public copy, and was read without a pause.
- [dated-line-hides-later-line](bug-dated-line-hides-later-line.md): a dated line that stayed in the file hid its meter's later line.
- [dated-line-undoes-move](bug-dated-line-undoes-move.md): a sync dropped a meter's move beside its dated swap.
- [dated-removal-hides-enrolment](bug-dated-removal-hides-enrolment.md): `roster sync` never enrolled a new meter that also had a dated removal.
- [dated-rows-hold-late](bug-dated-rows-hold-late.md): rows with over three dates in a notice held late, and `roster sync` said nothing.
- [depot-shows-new-home](bug-depot-shows-new-home.md): a district in a depot could show a new home.
- [depot-shows-removed-home](bug-depot-shows-removed-home.md): a district in a depot could show a home that the registers call removed.
- [digit-hides-header](bug-digit-hides-header.md): a roster whose first heading had a digit was refused.
- [district-taken-away](bug-district-taken-away.md): nine tenths of a district in a depot still count as cover.
- [districts-share-numbers](bug-districts-share-numbers.md): a register took two districts for one, if it had over 65,536.
- [first-round-outruns-register](bug-first-round-outruns-register.md): at a first start, depot meters gave cover while their mass waited.
- [former-row-gives-cover](bug-former-row-gives-cover.md): a disowned meter counted as cover under its former row.
- [former-row-takes-place](bug-former-row-takes-place.md): liars choose the replaced device's reading.
- [full-annex-refuses-district](bug-full-annex-refuses-district.md): a lead can name only so many of other slices' disowned meters.
- [full-disk-drops-snapshot](bug-full-disk-drops-snapshot.md): a register's snapshot that a full disk had refused was never written.
- [hung-first-register-stops-totals](bug-hung-first-register-stops-totals.md): nodes that waited for a hung register did not say so.
- [late-lane-forgets-discount](bug-late-lane-forgets-discount.md): a node that was down while a removal took effect counted the removed meters as cover.
- [late-put-off-swap-voids-display](bug-late-put-off-swap-voids-display.md): a swap that was put off until a period's last hours made the displays useless.
- [lone-line-put-off-is-silent](bug-lone-line-put-off-is-silent.md): a meter's only line was put off after its adoption, and nothing was said.
- [lost-disk-makes-mass](bug-lost-disk-makes-mass.md): after a lost disk, old disownings were a new mass.
- [meters-taken-away](bug-meters-taken-away.md): meters that the utility had taken away still counted as cover.
- [moved-former-keys-give-cover](bug-moved-former-keys-give-cover.md): replaced devices hide a home in their new district.
- [old-key-wedges-node](bug-old-key-wedges-node.md): a copy of rows with the utility's old key wedged a node.
- [old-register-on-a-worker](bug-old-register-on-a-worker.md): a further worker's old register undid its lead's discount.
- [other-dates-remove-at-once](bug-other-dates-remove-at-once.md): a removal with its date in another spelling held at once.
- [overlap-of-one-interval](bug-overlap-of-one-interval.md): a swapped meter's two keys shared one interval.
- [piped-key-read-twice](bug-piped-key-read-twice.md): a second try of `roster change` read the utility's key again.
- [planned-enrolled-at-once](bug-planned-enrolled-at-once.md): `roster change` took a planned line, and passed over its date.
- [postponed-visit-goes-unnamed](bug-postponed-visit-goes-unnamed.md): a visit that was put off by some hours went unnamed.
- [put-off-advice-stops-sync](bug-put-off-advice-stops-sync.md): following the advice for a postponed visit made `roster sync` refuse the whole file.
- [refitted-meters-stay](bug-refitted-meters-stay.md): old meters that were fitted elsewhere still gave cover.
- [removal-of-unknown-meter](bug-removal-of-unknown-meter.md): removing a meter that was never enrolled said nothing.
- [removal-passes-for-mass](bug-removal-passes-for-mass.md): a removal of a third of a small town passed for a mass disowning.
- [removed-meters-stay](bug-removed-meters-stay.md): replaced meters stayed enrolled, as cover in a depot.
- [renaming-refuses-totals](bug-renaming-refuses-totals.md): while a district is being renamed, its totals can be refused.
- [replanned-device-drops-old-key](bug-replanned-device-drops-old-key.md): another device for an adopted swap ended the key of the one on the wall.
- [respelt-export-loses-pool](bug-respelt-export-loses-pool.md): an export that respelt every district lost the pool.
- [restart-drops-sound-roster](bug-restart-drops-sound-roster.md): `roster sync --follow` lost its last sound file at a restart.
- [restore-forgets-allowance](bug-restore-forgets-allowance.md): a restored node counts every row that was ever approved as unattended.
- [restore-revives-approvals](bug-restore-revives-approvals.md): a restore brought back an approval that had been taken back.
- [roster-files-misread](bug-roster-files-misread.md): `roster sync` took four kinds of file wrongly.
- [rotation-cuts-swap-short](bug-rotation-cuts-swap-short.md): a rotation's handover ended a planned swap's overlap.
- [rounded-id-on-dated-line](bug-rounded-id-on-dated-line.md): a rounded id on a lone dated line removed a meter at once.
- [sat-out-interval-refuses-district](bug-sat-out-interval-refuses-district.md): a stuck interval that was sat out could have a safe district refused.
- [scattered-depot-meters](bug-scattered-depot-meters.md): a few disowned meters in each of many districts filled the pool.
- [second-stolen-key-waits](bug-second-stolen-key-waits.md): a second stolen key in a busy notice waits for a turn.
- [service-withdraws-put-off-row](bug-service-withdraws-put-off-row.md): the service took back the row that its own advice asked for.
- [silent-disowned-refuse-district](bug-silent-disowned-refuse-district.md): disowned meters that sent nothing could cost a district its total.
- [small-jobs-starve-rounds](bug-small-jobs-starve-rounds.md): a stream of small applications could take the cores from the rounds.
- [small-town-does-not-wait](bug-small-town-does-not-wait.md): a small town does not wait for its operators.
- [stale-copy-passes-for-check](bug-stale-copy-passes-for-check.md): after restores, a mass that waited was forgotten.
- [stale-file-passes-beside-swaps](bug-stale-file-passes-beside-swaps.md): a file with a stolen key passed `roster sync` while swaps were planned.
- [starved-pads](bug-starved-pads.md): a few meters' pads waited for an idle machine.
- [stolen-key-runbook](bug-stolen-key-runbook.md): the runbook for a stolen key enrolled no key.
- [stolen-key-waits-for-a-turn](bug-stolen-key-waits-for-a-turn.md): after three routine changes, a stolen key counted for well over a notice.
- [swap-planned-anew-loses-overlap](bug-swap-planned-anew-loses-overlap.md): a swap that was planned anew three hours ahead lost its overlap.
- [sync-gives-up-at-once](bug-sync-gives-up-at-once.md): `roster sync` took back a waiting row that was to end a stolen key's overlap.
- [sync-service-says-no-error](bug-sync-service-says-no-error.md): `roster sync --follow` kept its errors to itself.
- [two-devices-split-passes](bug-two-devices-split-passes.md): a device and its replacement split the honest operators.
- [unlike-date-column](bug-unlike-date-column.md): a removal that was dated under another heading than `from` held at once.
- [unlike-status-column](bug-unlike-status-column.md): a register's column of states is passed over if its heading and its words are unlike ours.
- [unnamed-disowned-refuse-district](bug-unnamed-disowned-refuse-district.md): silent disowned meters are discounted where workers cannot name them.
- [unread-register-gives-cover](bug-unread-register-gives-cover.md): until a register has been read once, meters in a depot give cover.
- [unset-date-swaps-at-once](bug-unset-date-swaps-at-once.md): a database's empty date made `roster sync` swap a meter at once.
- [untold-workers-refuse-district](bug-untold-workers-refuse-district.md): with several workers, silent disowned meters could cost a district its total.
- [upgraded-sync-cuts-swap-short](bug-upgraded-sync-cuts-swap-short.md): just after its upgrade, `roster sync` cut a swap's overlap short.
- [waiting-rows-displaced](bug-waiting-rows-displaced.md): rows that wait for approval are not adopted once the operators have adopted a change of their own.
- [waiting-rows-dropped](bug-waiting-rows-dropped.md): the next change drops the rows that wait.
- [who-stays](bug-who-stays.md): the utility chose who stayed behind in an approved merger.
- [withdrawn-rows-return](bug-withdrawn-rows-return.md): one liar brings back rows that the utility withdrew.
- [word-adds-up](bug-word-adds-up.md): keys on the utility's word added up over approvals.
- [word-moves-house](bug-word-moves-house.md): approved moves gathered keys on the utility's word.

## Ceremonies and handovers

### Open

- [announced-file-loses-readings](bug-announced-file-loses-readings.md): firmware that is given a ceremony's new committee file too soon loses its readings.
- [announcement-drops-answer](bug-announcement-drops-answer.md): in firmware, a reading never gets its answer once the next committee but one is announced.
- [last-meter-misses-handover](bug-last-meter-misses-handover.md): on a thin cell, the last meter can follow a handover one interval late.
- [newcomer-holds-handover](bug-newcomer-holds-handover.md): one newcomer can keep its handover waiting.
- [one-operator-blocks-rotation](bug-one-operator-blocks-rotation.md): six operators cannot renew the keys without the seventh.

### Limits

- [rival-handover-on-the-only-route](bug-rival-handover-on-the-only-route.md): a meter that hears only a liar takes its handover.

### Fixed

- [blocked-udp-holds-handover](bug-blocked-udp-holds-handover.md): a meter whose UDP is blocked follows a handover too slowly.
- [card-stops-gateways](bug-card-stops-gateways.md): one character in a card stopped every gateway.
- [ceremony-forgets-options](bug-ceremony-forgets-options.md): the ceremony is given a certificate and a register, and tells the node of neither.
- [ceremony-leaves-workers](bug-ceremony-leaves-workers.md): a handover after a roll call could leave a worker without keys.
- [clock-steps-hurry-rival](bug-clock-steps-hurry-rival.md): steps of the clock let a gateway outrun the operators.
- [copied-key-names-nobody](bug-copied-key-names-nobody.md): one liar stopped a ceremony by copying a key.
- [cutoff-outlasts-notice](bug-cutoff-outlasts-notice.md): with a cutoff longer than the notice no node is ever ready.
- [dribbled-handover](bug-dribbled-handover.md): liars held up a meter's search for a handover.
- [dropped-worker-never-retires](bug-dropped-worker-never-retires.md): a dropped worker that had fallen behind kept its secrets.
- [early-file-fails-by-http](bug-early-file-fails-by-http.md): by HTTP, a meter does not find its committee's predecessor.
- [few-witnesses-strand-meters](bug-few-witnesses-strand-meters.md): a meter never followed a handover that only one or two operators still served.
- [for-meters-names-announced-committee](bug-for-meters-names-announced-committee.md): the file for new meters could itself be too early.
- [forged-time-hurries-rival](bug-forged-time-hurries-rival.md): on a slow link, times that do not verify let a gateway outrun the operators.
- [gateway-keeps-first-authorities](bug-gateway-keeps-first-authorities.md): a gateway looked for handovers with the authorities of its start.
- [handover-leaves-newcomer](bug-handover-leaves-newcomer.md): a handover did not wait for its newcomer.
- [handover-leaves-workers](bug-handover-leaves-workers.md): a rotation was adopted before remote workers had its keys.
- [handover-length](bug-handover-length.md): a ceremony could make a handover that firmware cannot follow.
- [handover-signatures-uncounted](bug-handover-signatures-uncounted.md): a handover could be longer than the ceremony had reckoned.
- [head-end-misses-handover](bug-head-end-misses-handover.md): meters behind a head-end were never counted after a rotation.
- [held-back-rotation](bug-held-back-rotation.md): liars spent an old rotation to void the ceremony that would replace them.
- [invented-past](bug-invented-past.md): the utility put an epoch of its own before the first ceremony.
- [late-first-reading-never-answered](bug-late-first-reading-never-answered.md): a new meter's reading from before its committee took over gets no answer.
- [leaver-outlasts-its-secrets](bug-leaver-outlasts-its-secrets.md): an operator that had left was still a peer once the old secrets were gone.
- [liar-spoils-next-authority](bug-liar-spoils-next-authority.md): a liar's part of the file of authorities could hide its neighbour's.
- [liars-first-turns](bug-liars-first-turns.md): a meter that has little time to spare for catching up loses it to the liars' first turns.
- [liars-slow-catching-up](bug-liars-slow-catching-up.md): two liars made a meter late that had slept through many rotations.
- [meter-keeps-first-cutoff](bug-meter-keeps-first-cutoff.md): after a ceremony shortened the cutoff, meters lost every reading.
- [missed-handover-keeps-old-cutoff](bug-missed-handover-keeps-old-cutoff.md): nodes that missed a longer cutoff dropped reports.
- [mixed-authorities](bug-mixed-authorities.md): the file of authorities cut off public certificates.
- [narrow-link-handover](bug-narrow-link-handover.md): a narrow link stranded a meter at the first rotation.
- [near-denial-strands-meter](bug-near-denial-strands-meter.md): a quick denial kept a meter from waiting for slow sources.
- [newest-committee-too-early](bug-newest-committee-too-early.md): a meter with the newest committee file lost its readings until the handover.
- [note-keeps-old-secrets](bug-note-keeps-old-secrets.md): an old epoch's secrets outlasted their ten seconds.
- [notice-ignores-quiet-time](bug-notice-ignores-quiet-time.md): the ceremony accepted a notice that a late cutoff left no time to use.
- [outage-vouches-for-gateway](bug-outage-vouches-for-gateway.md): a meter took a gateway's rival handover just after an outage.
- [reboot-drops-rotation](bug-reboot-drops-rotation.md): a reboot ended that month's rotation.
- [restart-ends-witness-wait](bug-restart-ends-witness-wait.md): a meter that started anew each day never followed a lone operator.
- [restored-card-fails-rotation](bug-restored-card-fails-rotation.md): a restored card failed the rotation for everyone.
- [rival-handover-takes-meters](bug-rival-handover-takes-meters.md): meters and gateways followed the first handover that verified.
- [rival-handover](bug-rival-handover.md): retired keys signed a handover to a false committee.
- [rotation-blames-honest](bug-rotation-blames-honest.md): a liar made a rotation fail, and an honest operator was named.
- [share-starves-handover](bug-share-starves-handover.md): a gateway whose uploads waited gave no meter a whole handover.
- [short-notice-fills-mesh](bug-short-notice-fills-mesh.md): a notice too short for a mesh let a handover take the room of readings.
- [short-notice](bug-short-notice.md): a stall that outlasts a change's notice loses readings.
- [slow-link-handover](bug-slow-link-handover.md): a slow link stranded a meter at the first rotation.
- [slow-servers-keep-their-turns](bug-slow-servers-keep-their-turns.md): liars that served true handovers slowly made a meter late that slept through many.
- [stale-key-voids-handover](bug-stale-key-voids-handover.md): one liar voided every ceremony with an old key.
- [starved-handover](bug-starved-handover.md): a stranger kept a rotation from every meter.
- [step-before-answer-hurries-rival](bug-step-before-answer-hurries-rival.md): a step of the clock just before an answer went unnoticed.
- [submit-meets-rotation-unprepared](bug-submit-meets-rotation-unprepared.md): on a tight link, `submit` meets each rotation unprepared.
- [undated-meter-slow-to-follow](bug-undated-meter-slow-to-follow.md): after an outage, a meter that had missed a handover found it too late.
- [unusable-copy-of-keys](bug-unusable-copy-of-keys.md): a worker vouched for keys that it could not use.
- [witness-wait-never-ends](bug-witness-wait-never-ends.md): a clock that is corrected each day keeps a meter from its last honest operator.

## Calendars

### Limits

- [reboot-holds-calendars](bug-reboot-holds-calendars.md): after reboots beside absent operators, calendars wait.
- [signed-on-others-consent](bug-signed-on-others-consent.md): a node signs a calendar that its own files do not make.

### Fixed

- [alert-outlasts-calendar](bug-alert-outlasts-calendar.md): a node went on saying that a published calendar waited.
- [band-of-one-evening](bug-band-of-one-evening.md): with five-minute intervals, a bill could show a single evening.
- [calendar-rot](bug-calendar-rot.md): a damaged calendar kept the true one out.
- [calendar-stuck](bug-calendar-stuck.md): a corrected calendar could never be published.
- [finer-prices](bug-finer-prices.md): an hourly committee took each hour's first price.
- [holiday-band-ends-calendars](bug-holiday-band-ends-calendars.md): an approved standing file made no calendar for a period without a holiday.
- [late-calendar-skipped](bug-late-calendar-skipped.md): meters were called past a calendar that was still to come.
- [liars-strand-calendar](bug-liars-strand-calendar.md): two liars could strand a calendar.
- [long-calendar-approved](bug-long-calendar-approved.md): operators approve a calendar that no meter can hold.
- [moved-node-holds-calendars](bug-moved-node-holds-calendars.md): a node that has ever moved holds calendars.
- [newcomers-refuse-old-calendar](bug-newcomers-refuse-old-calendar.md): newcomers did not sign an earlier standing file's calendar.
- [newest-file-strands-calendar](bug-newest-file-strands-calendar.md): with the newest committee file, `calendar propose` left an earlier calendar unsigned, and billing stopped.
- [old-calendar-not-signed-again](bug-old-calendar-not-signed-again.md): an earlier standing file's calendar was not signed again.
- [proposal-with-too-few-consents](bug-proposal-with-too-few-consents.md): a proposal could leave without five consents that count.
- [ready-without-calendars](bug-ready-without-calendars.md): a node that has lost its disk is ready before it has the calendars.
- [restored-signer](bug-restored-signer.md): a restored key folder forgets the calendars that it signed.
- [signers-restored-together](bug-signers-restored-together.md): three restored key folders vouch for each other's calendars.
- [silent-peers-stop-calendars](bug-silent-peers-stop-calendars.md): two silent operators stopped all calendars.
- [spare-hides-calendar](bug-spare-hides-calendar.md): a machine that came back after its spare approved a second calendar.
- [spot-thousands-between-tabs](bug-spot-thousands-between-tabs.md): between tabs, a price of `1.234` was read as one.
- [two-signers-restored](bug-two-signers-restored.md): two restored key folders vouched for each other's calendars.
- [very-late-calendar-skipped](bug-very-late-calendar-skipped.md): a calendar that came a whole period too late was never stated.

## Bills and the office

### Open

- [lost-folder-forgets-dip](bug-lost-folder-forgets-dip.md): a meter that loses its whole folder bills a dip's return as exact.

### Limits

- [last-bench-day-takes-share](bug-last-bench-day-takes-share.md): a meter's last day before its enrolment takes a share of its next statement.
- [running-meter-cut-in-vacancy](bug-running-meter-cut-in-vacancy.md): a meter that runs on through a vacancy is billed too little.
- [series-misses-bills](bug-series-misses-bills.md): the final series alone does not add up to the bills.
- [shallow-reset](bug-shallow-reset.md): a register that is put back to an earlier value loses the energy in between.

### Fixed

- [amendment-after-a-stall](bug-amendment-after-a-stall.md): in a stall, the office billed a replaced key as exact.
- [apportioned-invoice-called-wrong](bug-apportioned-invoice-called-wrong.md): a right share failed the home's check.
- [backup-names-no-journal](bug-backup-names-no-journal.md): commands passed over the journal after an old backup was restored.
- [bench-time-takes-share](bug-bench-time-takes-share.md): days on a test bench take a share of a new meter's first whole period.
- [benched-device-voids-display](bug-benched-device-voids-display.md): displays do not settle a swap that was put off, if the new device ran meanwhile.
- [bill-lags-a-move](bug-bill-lags-a-move.md): a bill lags a move.
- [blank-last-stay](bug-blank-last-stay.md): a household's last stay is estimated for good if it is blank.
- [blank-stay-drops-energy](bug-blank-stay-drops-energy.md): the energy of a blank stay was never billed.
- [boot-clears-unconfirmed-clock](bug-boot-clears-unconfirmed-clock.md): a boot kept a wrong clock's earlier stays from being marked.
- [check-passes-any-estimate](bug-check-passes-any-estimate.md): a home's check passed any estimate.
- [clock-ahead-misplaces-energy](bug-clock-ahead-misplaces-energy.md): one misdated sample billed a household for another's energy.
- [clock-back-erases-energy](bug-clock-back-erases-energy.md): one early date erased a new meter's energy.
- [corrections-not-shown](bug-corrections-not-shown.md): a bill did not show its corrections.
- [cut-down-invoice-called-wrong](bug-cut-down-invoice-called-wrong.md): a home's check called an honest estimate wrong.
- [daily-figures-by-clock](bug-daily-figures-by-clock.md): whoever set the clock got a figure for each day.
- [damaged-journal-serves](bug-damaged-journal-serves.md): the office gave receipts into a journal that it knew to be damaged.
- [database-taken-for-file](bug-database-taken-for-file.md): `--database` took whatever it did not know for a file.
- [day-as-instant](bug-day-as-instant.md): a move that was given as an instant got the day as written.
- [deeper-return-hides-lost-dip](bug-deeper-return-hides-lost-dip.md): a deeper dip's return made up for one that the outbox had lost.
- [display-ends-mark-too-soon](bug-display-ends-mark-too-soon.md): a display that was read during a forgotten dip let its return be billed as exact.
- [display-ignored-after-carry](bug-display-ignored-after-carry.md): true displays were refused where a statement carried a blank stay past a move.
- [display-ignored-at-a-move](bug-display-ignored-at-a-move.md): a display settled nothing where a statement covered a move.
- [display-lacks-ratio](bug-display-lacks-ratio.md): the guide for displays left out the ratio.
- [display-read-before-new-key](bug-display-read-before-new-key.md): a true display was refused if it was read at a move, hours before the key changed.
- [display-wrong-at-a-swap](bug-display-wrong-at-a-swap.md): a swap on a period's last or first day billed some hours twice, or not at all.
- [district-change](bug-district-change.md): moved meters gave false losses and verdicts.
- [early-enrolment-misses-contract](bug-early-enrolment-misses-contract.md): a meter that was enrolled a little early got the standard tariff.
- [empty-database-passes-for-new](bug-empty-database-passes-for-new.md): a database that names no journal cannot miss one.
- [enquiry-shows-unmetered-time](bug-enquiry-shows-unmetered-time.md): a stranger could tell that a statement has unmetered time.
- [estimate-lights-power-cut](bug-estimate-lights-power-cut.md): one dead meter's estimate became load in a power cut.
- [estimate-shows-few-in-a-band](bug-estimate-shows-few-in-a-band.md): an estimate followed the few homes that fed in during one band.
- [estimate-shows-former-household](bug-estimate-shows-former-household.md): a new household's estimate was the statement of the one before.
- [estimates-across-restore](bug-estimates-across-restore.md): estimates from before and after a restore show the statement that came between.
- [estimates-leak](bug-estimates-leak.md): an estimate showed a few neighbours' statements.
- [estimates-of-two-runs](bug-estimates-of-two-runs.md): two estimates for one period show the statement that came between.
- [export-drops-unknown](bug-export-drops-unknown.md): a Green Button feed dropped energy that could not be estimated, in silence.
- [export-stale](bug-export-stale.md): a corrected feed looked no newer.
- [first-days-display-refused](bug-first-days-display-refused.md): the display from the start of billing could not settle the first six days.
- [first-sample-forgets-falls](bug-first-sample-forgets-falls.md): a new meter's wrong first sample has the old one's leap billed as exact.
- [forged-call-repeats-statements](bug-forged-call-repeats-statements.md): a forged call made a meter send its statements again.
- [forgotten-former-key](bug-forgotten-former-key.md): one start without the old key gave up its periods.
- [former-office-key-stops-bills](bug-former-office-key-stops-bills.md): no calls after a change of the office's key.
- [frozen-across-downtime](bug-frozen-across-downtime.md): a thaw just after a missed boundary leaves the earlier week unmarked.
- [gap-at-move-voids-display](bug-gap-at-move-voids-display.md): displays do not settle a gap across a move.
- [gap-exact-under-flat-tariff](bug-gap-exact-under-flat-tariff.md): a stay that lay in a gap was marked exact.
- [gap-hides-leap-in-parts](bug-gap-hides-leap-in-parts.md): a leap in parts is billed as exact if a gap follows its fall.
- [gap-moves-past-short-stay](bug-gap-moves-past-short-stay.md): gaps at both ends of a short stay made true displays be refused.
- [gaps-called-fraud](bug-gaps-called-fraud.md): honest gaps were called fraud.
- [gaps-fill-profile](bug-gaps-fill-profile.md): with short intervals, frequent gaps shorten what a meter remembers.
- [hacked-meter-skews-estimates](bug-hacked-meter-skews-estimates.md): one meter moved its neighbours' estimates.
- [heavy-use-makes-up-for-dip](bug-heavy-use-makes-up-for-dip.md): a busy home's use still made up for a dip that was crowded out.
- [index-hides-means](bug-index-hides-means.md): one flipped bit in an index let two estimates show a neighbour's statement.
- [index-hides-rows](bug-index-hides-rows.md): one flipped bit in an index hid a move, or left meters out of a run.
- [index-repeats-rows](bug-index-repeats-rows.md): one flipped bit in an index billed a statement twice.
- [invoice-of-other-household](bug-invoice-of-other-household.md): after a move, the manual's steps gave each household the other's invoice.
- [journal-beside-database](bug-journal-beside-database.md): by default, the office's journal was lost with its database.
- [key-given-up-unasked](bug-key-given-up-unasked.md): meters passed over the periods of a key that was not lost.
- [keyless-statement-pushed-out](bug-keyless-statement-pushed-out.md): meters were called on while they held the only statement for a key that was left out.
- [leap-across-period-end](bug-leap-across-period-end.md): a leap that was undone after the period was billed as exact.
- [leap-before-swap](bug-leap-before-swap.md): a leap stayed in the statement if its meter was replaced just after.
- [leap-in-parts](bug-leap-in-parts.md): a leap that came in several steps was billed as exact.
- [leap-passes-for-return](bug-leap-passes-for-return.md): a leap ends the watch for a dip's return.
- [leap-unnames-large-home](bug-leap-unnames-large-home.md): a sound home beyond its class was no longer named.
- [losses-hide-cut-down](bug-losses-hide-cut-down.md): a share of a statement passed for exact in the losses.
- [losses-hide-gaps](bug-losses-hide-gaps.md): energy that was spread into another period was a loss.
- [losses-hide-metered-elsewhen](bug-losses-hide-metered-elsewhen.md): a statement of other intervals than were enrolled passed for exact in the losses.
- [losses-lack-misnamed-feeder](bug-losses-lack-misnamed-feeder.md): a district had a figure for its losses, though a row under another name was left out.
- [losses-misread-feeders](bug-losses-misread-feeders.md): a district's losses rested on a misread number, or lacked a feeder that was left out.
- [losses-without-statements](bug-losses-without-statements.md): a period without statements had a loss of 100%.
- [lost-outbox-forgets-dip](bug-lost-outbox-forgets-dip.md): a meter that lost its outbox billed a dip's return as exact.
- [lost-page-hides-points](bug-lost-page-hides-points.md): after a lost page, a meter's statement came up to a day late.
- [lost-records-forget-dip](bug-lost-records-forget-dip.md): a meter that has lost both its records bills a dip's return as exact.
- [marks-show-load](bug-marks-show-load.md): a power cut or a gap made a statement show whether a home had just used 1.1 kWh.
- [mean-price-passes](bug-mean-price-passes.md): a run that billed merged bands at a mean price succeeded.
- [metered-elsewhen-exact](bug-metered-elsewhen-exact.md): an invoice was exact if two counts happened to agree.
- [minutes-call-after-96-minutes](bug-minutes-call-after-96-minutes.md): with one-minute intervals, statements were called for after 96 minutes.
- [misleading-area-and-move](bug-misleading-area-and-move.md): two messages give the wrong reason.
- [moves-before-the-roster](bug-moves-before-the-roster.md): the runbook had moves repeated in an office that knew no meter.
- [new-journal-cut-short](bug-new-journal-cut-short.md): an unfinished journal took the place of a whole one.
- [null-display-moves-export](bug-null-display-moves-export.md): a display's row without export gave one household's credit to the next.
- [odd-intervals-miscount-hours](bug-odd-intervals-miscount-hours.md): the SQL views miscounted intervals that do not divide an hour.
- [office-mixes-deployments](bug-office-mixes-deployments.md): after a second ceremony for the same meters, the office gave the old deployment's totals.
- [office-output-panics](bug-office-output-panics.md): the office's commands panicked on a full disk.
- [office-ready-on-full-disk](bug-office-ready-on-full-disk.md): an office that could store nothing was ready.
- [office-refused-by-pgbouncer](bug-office-refused-by-pgbouncer.md): a default PgBouncer refuses the office.
- [office-retries-roster-late](bug-office-retries-roster-late.md): the office asked for the roster again only after 20 s.
- [office-token-never-sent](bug-office-token-never-sent.md): an office that needed a token got no statement.
- [old-backup-loses-statements](bug-old-backup-loses-statements.md): a statement that no meter holds any more is lost with the database.
- [old-office-skips-journal](bug-old-office-skips-journal.md): an office of 1bd5d95f gave receipts after the upgrade.
- [older-journal-passes-for-newer](bug-older-journal-passes-for-newer.md): an older journal was taken for the successor of a newer one.
- [older-outbox-hides-dip](bug-older-outbox-hides-dip.md): an outbox that went back into a deeper dip hid a later one.
- [ordinary-billing-files-refused](bug-ordinary-billing-files-refused.md): ordinary files of prices and displays were refused, and an absurd row was recorded without a word.
- [password-in-stray-url](bug-password-in-stray-url.md): an error repeated a password that was given in the wrong place.
- [password-inside-a-name](bug-password-inside-a-name.md): PostgreSQL repeated a password as part of a name.
- [password-still-repeated](bug-password-still-repeated.md): an error repeated a password that was given as a name, or as an argument.
- [pool-loses-synchronous-commit](bug-pool-loses-synchronous-commit.md): behind a pool of connections, a commit might not wait for the disk.
- [put-off-swap-at-move-bills-twice](bug-put-off-swap-at-move-bills-twice.md): a swap that was planned for the day of a move, and put off, billed some hours twice.
- [put-off-swap-loses-statement](bug-put-off-swap-loses-statement.md): a swap that was put off past a period's end lost the period's statement.
- [put-off-swap-voids-display](bug-put-off-swap-voids-display.md): a swap that was put off made the displays useless.
- [read-only-journal-passes-for-whole](bug-read-only-journal-passes-for-whole.md): a journal that could not be marked as replaced was believed after a restore.
- [recall-misses-statements](bug-recall-misses-statements.md): a meter dropped statements that a restored office lacked.
- [receipt-before-standby](bug-receipt-before-standby.md): a receipt for a statement that the standby lacked.
- [reenrolled-shows-former-household](bug-reenrolled-shows-former-household.md): a household whose meter is enrolled as it moves in can be shown the one before.
- [register-dip-billed-again](bug-register-dip-billed-again.md): one sample of 0 was billed as all that the meter had ever counted.
- [renaming-halves-settlement](bug-renaming-halves-settlement.md): a renamed district got a false loss, and lost its series.
- [repeat-makes-full-office-ready](bug-repeat-makes-full-office-ready.md): a statement that is sent again makes an office on a full disk ready.
- [replaced-key-heard-late](bug-replaced-key-heard-late.md): a thief's statement outlasted the change of key.
- [reset-hides-leap-in-parts](bug-reset-hides-leap-in-parts.md): a leap in parts is billed as exact if the register is reset after its fall.
- [reset-taken-for-leap](bug-reset-taken-for-leap.md): a young register that is reset loses the energy before.
- [restore-forgets-lost-key](bug-restore-forgets-lost-key.md): a restored office forgot a lost key, called no meter, and said that it was ready.
- [restore-loses-statements](bug-restore-loses-statements.md): a restore lost statements that had a receipt.
- [return-hides-thaw](bug-return-hides-thaw.md): a leap that passed for a fall's return left the week before exact.
- [rot-deletes-neighbour](bug-rot-deletes-neighbour.md): a flipped bit in one stored statement could delete another meter's.
- [running-period-is-billed](bug-running-period-is-billed.md): a period that was not over was billed whole.
- [seen-leap-billed-as-exact](bug-seen-leap-billed-as-exact.md): a leap that cost a reading is billed as exact.
- [series-follows-estimates](bug-series-follows-estimates.md): the series overruled a complete total.
- [series-invents-power-cut-load](bug-series-invents-power-cut-load.md): the series had load in a power cut.
- [series-refused-intervals](bug-series-refused-intervals.md): a refused total was filled in with the band's mean.
- [set-aside-returns](bug-set-aside-returns.md): a new journal brought back a statement that had been replaced.
- [share-accuses-district](bug-share-accuses-district.md): honest meters were called under-stated after several blank stays.
- [shelf-time-takes-share](bug-shelf-time-takes-share.md): a new meter's first whole period was billed only in part.
- [short-gap-exact](bug-short-gap-exact.md): an invoice with short gaps was marked exact.
- [short-hole-is-never-billed](bug-short-hole-is-never-billed.md): up to six days between two calendars were on no bill, and nothing said so.
- [short-next-stay-drops-carry](bug-short-next-stay-drops-carry.md): energy that was carried and stated was not billed.
- [short-only-stay](bug-short-only-stay.md): a household's only stay of under six days could not be settled by its display.
- [short-unmetered-exact](bug-short-unmetered-exact.md): an invoice that left out some hours was marked exact.
- [silent-database-hangs-office](bug-silent-database-hangs-office.md): one silent connection stopped the office.
- [silent-in-rehearsal](bug-silent-in-rehearsal.md): in a rehearsal, silences were dated by the calendar and measured by the clock.
- [silent-works-as-household](bug-silent-works-as-household.md): a silent works was estimated as a household.
- [small-district-fails-job](bug-small-district-fails-job.md): one district that was too small failed every monthly job.
- [small-falls-push-out-large](bug-small-falls-push-out-large.md): four small falls make a meter forget a large one.
- [sslrootcert-adds-to-public-roots](bug-sslrootcert-adds-to-public-roots.md): the office trusted public authorities beside `sslrootcert`.
- [stall-blinds-view](bug-stall-blinds-view.md): one slow answer left old figures in the settlement view for a minute, and small faults.
- [stored-gaps-rot](bug-stored-gaps-rot.md): a flipped bit in the database could take an invoice's mark away.
- [stored-rows-rot](bug-stored-rows-rot.md): one changed value beside the statements gave wrong invoices, and leaks.
- [stored-statement-rot](bug-stored-statement-rot.md): a flipped bit in the database was billed as exact.
- [swap-bills-wrong-household](bug-swap-bills-wrong-household.md): a household was billed a share of a device that came after it had left.
- [table-loses-rows](bug-table-loses-rows.md): one flipped bit in a table of PostgreSQL hid a move, or left a meter out of a run.
- [thaw-unnoticed](bug-thaw-unnoticed.md): four kinds of thaw left a wrong invoice unmarked.
- [two-invoices-cannot-be-checked](bug-two-invoices-cannot-be-checked.md): a household with two invoices in a period could not check them.
- [undercut-boundary-billed](bug-undercut-boundary-billed.md): a sample that the next one showed to be too high was billed as exact.
- [undo-forgets-nothing](bug-undo-forgets-nothing.md): `--undo` claimed rows that the office never had.
- [unenrolled-days-charged](bug-unenrolled-days-charged.md): days before enrolment were charged.
- [unenrolled-time-believed](bug-unenrolled-time-believed.md): a key was believed for time in which it was not enrolled.
- [unheard-amendment-billed](bug-unheard-amendment-billed.md): an office that could not hear of amendments billed a thief's statement as exact.
- [unmetered-time-exact](bug-unmetered-time-exact.md): a stay that was mostly unmetered was marked exact.
- [unreceipted-statement-forgotten](bug-unreceipted-statement-forgotten.md): a meter forgot statements that had no receipt.
- [unseen-leap-billed-as-exact](bug-unseen-leap-billed-as-exact.md): a leap at a restart, or just after another, was billed as exact.
- [use-makes-up-for-dip](bug-use-makes-up-for-dip.md): a home's own use makes up for a dip that small falls have crowded out.
- [vacancy-cuts-statement](bug-vacancy-cuts-statement.md): a statement was cut down for a week in which the home was switched off.
- [vacancy-gives-other-invoice](bug-vacancy-gives-other-invoice.md): a household of a vacancy was given another's invoice.
- [view-open-to-local-users](bug-view-open-to-local-users.md): every user of a machine could open every bill in its settlement view.
- [view-outlives-restore](bug-view-outlives-restore.md): a settlement view that was left running through a restore showed wrong verdicts as current.
- [view-words-doubts-wrongly](bug-view-words-doubts-wrongly.md): the settlement view gave false reasons for an estimate, and hid corrected invoices.

## Readers, mirrors and audits

### Open

- [clients-accept-unlike-input](bug-clients-accept-unlike-input.md): Python and the command do not take quite the same input.
- [slowest-links-audit](bug-slowest-links-audit.md): on a link under 2 Mbit/s two liars can still outlast the stubs.

### Limits

- [crowd-outnumbers-places](bug-crowd-outnumbers-places.md): a crowd of thousands closes readers that wait for a mirror.

### Fixed

- [404-means-unpublished](bug-404-means-unpublished.md): a proxy's 404 meant "not published".
- [abandoned-jobs-pile-up](bug-abandoned-jobs-pile-up.md): jobs that nobody awaited stayed in a mirror's queues.
- [besieged-audit-fails](bug-besieged-audit-fails.md): an audit through a besieged mirror gives up.
- [cover-rule-unchecked](bug-cover-rule-unchecked.md): readers in Rust do not check the rule on cover.
- [crowd-cuts-downloads](bug-crowd-cuts-downloads.md): a crowd of new connections cut every download.
- [crowd-ends-audit](bug-crowd-ends-audit.md): one cut connection at each mirror ended an audit.
- [cut-off-node-denies-totals](bug-cut-off-node-denies-totals.md): a node that is cut off denies totals.
- [damaged-totals-denied](bug-damaged-totals-denied.md): a mirror denied totals that waited for their repair.
- [day-of-47-hours](bug-day-of-47-hours.md): where summer time skips the hour before midnight, a day had 47 hours.
- [empty-slice-stops-audit](bug-empty-slice-stops-audit.md): one slice's empty list kept an interval from being audited.
- [events-skip-after-restart](bug-events-skip-after-restart.md): a subscriber of events loses intervals after a restart.
- [events-skip-before-bare-id](bug-events-skip-before-bare-id.md): a subscriber that left right after an event missed the gap before it.
- [evidence-index-starts-empty](bug-evidence-index-starts-empty.md): a wiped node whose peers had just started took back only the newest evidence.
- [evidence-lost](bug-evidence-lost.md): more evidence cost the evidence that was there.
- [export-without-handover](bug-export-without-handover.md): an export left out the handover.
- [fast-clock-stops-new-auditor](bug-fast-clock-stops-new-auditor.md): an auditor that first started with a fast clock audited nothing.
- [fast-download-evicted](bug-fast-download-evicted.md): a crowd could cut the very download that never paused.
- [follow-never-prints-slow-gap](bug-follow-never-prints-slow-gap.md): `totals --follow` never printed an overdue interval that took 2 s to fetch.
- [follower-ends-on-one-fetch](bug-follower-ends-on-one-fetch.md): a command that followed totals ended on one failed fetch.
- [green-button-unmarked](bug-green-button-unmarked.md): green Button gave half of the system's energy as a plain reading.
- [half-promise-fills-mirror](bug-half-promise-fills-mirror.md): half a promise to push held 144 KiB.
- [history-goes-back](bug-history-goes-back.md): a later history showed less than an earlier one.
- [hung-operator-drains-python](bug-hung-operator-drains-python.md): a hung operator drains Python of files.
- [json-404-passes-for-denial](bug-json-404-passes-for-denial.md): another server's JSON 404 passes for a denial.
- [liar-paces-history](bug-liar-paces-history.md): one liar set the pace of the history.
- [lost-row-denies-enrolment](bug-lost-row-denies-enrolment.md): a meter whose row was lost was said not to be enrolled.
- [margin-on-readers-word](bug-margin-on-readers-word.md): the margin rested on the reader's word in the API and on the page.
- [margin-unchecked](bug-margin-unchecked.md): the margin rested on the reader's word.
- [mirror-memory](bug-mirror-memory.md): a besieged mirror took far more than its bounds.
- [mistyped-zone-is-utc](bug-mistyped-zone-is-utc.md): a mistyped `TZ` was taken for UTC.
- [names-as-formulas](bug-names-as-formulas.md): a district's name could run as a formula.
- [new-authorities-hide-old-totals](bug-new-authorities-hide-old-totals.md): new authorities hide old totals.
- [new-authorities-stop-sync](bug-new-authorities-stop-sync.md): running readers never learnt an operator's new authority.
- [newest-file-stops-auditor](bug-newest-file-stops-auditor.md): the recommended committee file stopped auditors and feeds.
- [old-evidence-called-false](bug-old-evidence-called-false.md): a true proof from before a rotation was called false.
- [old-readers-stop](bug-old-readers-stop.md): readers of 3acd3b40 stopped in an upgrade that kept to the changelog.
- [older-rows-as-last](bug-older-rows-as-last.md): a worker that was behind gave older rows as the last before a time.
- [older-rows-in-pages](bug-older-rows-in-pages.md): pages of totals still gave older rows as the last before a time.
- [one-other-receipt-fails-audit](bug-one-other-receipt-fails-audit.md): a sound receipt of another interval fails an audit.
- [other-receipt-fails-audit](bug-other-receipt-fails-audit.md): two sound receipts failed an audit.
- [outage-audit](bug-outage-audit.md): what a stall held up was pruned as it was published.
- [overdue-interval-holds-up-follow](bug-overdue-interval-holds-up-follow.md): an overdue interval held up `gridsum totals --follow`.
- [posing-authority](bug-posing-authority.md): one operator's certificate authority could pose as the others.
- [proxy-404-ends-history](bug-proxy-404-ends-history.md): a proxy's 404 passed for an operator's denial.
- [python-adoption-memory](bug-python-adoption-memory.md): one answer took gigabytes of a reader.
- [python-empty-district](bug-python-empty-district.md): Python failed an honest audit.
- [python-energy-drops-period](bug-python-energy-drops-period.md): Python's `energy` dropped a period.
- [python-follow-skips](bug-python-follow-skips.md): Python's `follow` skipped its backlog for a blip.
- [python-follow-skips-at-restart](bug-python-follow-skips-at-restart.md): Python's `follow` skipped intervals at a restart.
- [python-follow-trusts-proxy-404](bug-python-follow-trusts-proxy-404.md): Python's `follow` took a proxy's 404 for the operators' word.
- [python-guesses-six-digits](bug-python-guesses-six-digits.md): Python guessed at a date of six digits.
- [python-later-file-drops-totals](bug-python-later-file-drops-totals.md): with a later committee file, Python dropped sound totals and called a receipt invalid.
- [python-liar-fills-memory](bug-python-liar-fills-memory.md): one liar took the Python client to 2.1 GB.
- [range-ends-misread](bug-range-ends-misread.md): the ends of a range were misread.
- [record-misses-offences](bug-record-misses-offences.md): the auditor's record of a liar was clean.
- [refused-folder-served](bug-refused-folder-served.md): the mirror serves a data folder that its node has refused.
- [rival-handover-in-history](bug-rival-handover-in-history.md): a history took a handover on one operator's word.
- [roster-holds-lookups](bug-roster-holds-lookups.md): two requests with homes_only held up every reader.
- [slow-audit](bug-slow-audit.md): on a slow link two liars could hold an audit until the stubs were pruned.
- [slow-auditor-waits-at-overdue](bug-slow-auditor-waits-at-overdue.md): an auditor with a slow clock waited at an overdue interval.
- [slow-honest-called-wrong](bug-slow-honest-called-wrong.md): slow honest operators were called wrong.
- [slow-liar-blinds-follower](bug-slow-liar-blinds-follower.md): one liar kept totals from a reader who waited.
- [stalled-sums-fill-mirror](bug-stalled-sums-fill-mirror.md): running sums were charged to nobody.
- [stop-hangs](bug-stop-hangs.md): a mirror did not exit while a reader waited.
- [stuck-interval-stops-auditor](bug-stuck-interval-stops-auditor.md): one overdue interval stopped the auditor, and later ones were pruned.
- [token-hogs-threads](bug-token-hogs-threads.md): one token took a turn for each of its connections.
- [trailers-fill-memory](bug-trailers-fill-memory.md): HTTP/2 trailers took a server to gigabytes.
- [unfinished-headers-fill-mirror](bug-unfinished-headers-fill-mirror.md): half a block of headers held 143 KiB.
- [vanished-stubs](bug-vanished-stubs.md): stubs that vanished while a node was down were not fetched again.
- [zones-differ-in-python](bug-zones-differ-in-python.md): Python and the programs gave different days in some zones.

## The feed, areas and pages

### Open

- [pages-small-faults](bug-pages-small-faults.md): the two pages have small faults of layout, focus and wording.

### Limits

- [killed-feed-leaves-figure](bug-killed-feed-leaves-figure.md): a killed feed leaves a good figure beyond a bridge.

### Fixed

- [alarm-covers-stale](bug-alarm-covers-stale.md): another alarm covered the mark of old figures.
- [apostrophe-empties-panel](bug-apostrophe-empties-panel.md): an apostrophe empties a panel.
- [area-card-turns-into-district](bug-area-card-turns-into-district.md): an area's card turned into a district's.
- [areas-ignore-end-column](bug-areas-ignore-end-column.md): a time in another column than `from` was passed over.
- [areas-lack-new-district](bug-areas-lack-new-district.md): an area that lacked a district passed for whole.
- [backlog-goes-to-nobody](bug-backlog-goes-to-nobody.md): the feed sent its backlog to nobody.
- [bridge-keeps-good-figure](bug-bridge-keeps-good-figure.md): a bridged broker keeps a good figure.
- [change-within-an-hour](bug-change-within-an-hour.md): hours overlapped where the clocks change within one.
- [control-room-slips](bug-control-room-slips.md): the control room said that 461 readings were missing, where 461 were counted.
- [districts-enrol-removed-meters](bug-districts-enrol-removed-meters.md): a plan of districts counts removed meters.
- [districts-unlike-status](bug-districts-unlike-status.md): a plan of districts passes over an unlike column of states.
- [dot-splits-topic](bug-dot-splits-topic.md): a dot splits a topic.
- [failed-fetch-as-no-totals](bug-failed-fetch-as-no-totals.md): the control room showed wrong figures for what it could not fetch.
- [failed-start-waits](bug-failed-start-waits.md): a page that could not start waited for a person.
- [false-typo-warning](bug-false-typo-warning.md): a small district was taken for a slip of the pen.
- [faulty-areas-pass-for-ready](bug-faulty-areas-pass-for-ready.md): the feed said that it was ready while its areas had a fault.
- [feeder-loses-its-point](bug-feeder-loses-its-point.md): a feeder loses its name and its point.
- [feeder-name-goes-to-namesake](bug-feeder-name-goes-to-namesake.md): a feeder's name went to its namesake.
- [hung-request-freezes-bill](bug-hung-request-freezes-bill.md): one unanswered request froze a bill.
- [json-feed-skips](bug-json-feed-skips.md): `feed --json` lost the lines in its pipe.
- [json-feed-skips-on-socket](bug-json-feed-skips-on-socket.md): `feed --json` loses lines on a socket.
- [live-outlasts-feed](bug-live-outlasts-feed.md): the status stayed `live` without a feed.
- [null-becomes-substation](bug-null-becomes-substation.md): NULL becomes a substation.
- [old-will-follows-new-status](bug-old-will-follows-new-status.md): an old last will followed the new status.
- [one-look-stales-feed](bug-one-look-stales-feed.md): one look at the topics made the feed stale for good.
- [open-readers-keep-old-areas](bug-open-readers-keep-old-areas.md): readers that go on read their areas only once.
- [page-alarms-silenced](bug-page-alarms-silenced.md): a liar's proof against itself stopped the page's alarms.
- [page-frozen-by-long-answers](bug-page-frozen-by-long-answers.md): one liar froze the page at every poll.
- [page-liar-hides-its-proofs](bug-page-liar-hides-its-proofs.md): old totals made the page misjudge true evidence.
- [page-misreads-evidence](bug-page-misreads-evidence.md): much true evidence hid a liar, or was called false.
- [page-stops-at-three-denials](bug-page-stops-at-three-denials.md): the page called an interval unpublished that three operators served.
- [part-outgrows-broker](bug-part-outgrows-broker.md): a part was larger than the broker takes.
- [part-outgrows-payload-limit](bug-part-outgrows-payload-limit.md): parts outgrew a limit that the broker does not name.
- [partial-area-counts-refused](bug-partial-area-counts-refused.md): a partial area's row counted the meters of its refused districts.
- [partial-system-load](bug-partial-system-load.md): half of the system passed for its load in Prometheus.
- [planner-drops-planned-switch](bug-planner-drops-planned-switch.md): `gridsum districts` deleted what people had added to `areas.csv`.
- [planner-ignores-factories](bug-planner-ignores-factories.md): `gridsum districts` put a factory among homes without a word.
- [refused-figures-pass-for-live](bug-refused-figures-pass-for-live.md): figures that the broker refused passed for delivered.
- [refused-name-passes-for-live](bug-refused-name-passes-for-live.md): a figure that the broker refuses by its name passes for published.
- [renamed-district-shortens-area](bug-renamed-district-shortens-area.md): a range across a renaming gave short areas as whole.
- [second-feed-blanks-figures](bug-second-feed-blanks-figures.md): a feed that was cut off overwrote a healthy feed's figures.
- [small-page-faults](bug-small-page-faults.md): small faults of the pages.
- [switched-feeder-renamed](bug-switched-feeder-renamed.md): a feeder that was switched to another substation lost its name.
- [system-good-without-district](bug-system-good-without-district.md): the system was `good` without one of its districts.
- [tiles-claim-too-much](bug-tiles-claim-too-much.md): the settlement view's tiles claim too much.
- [unknown-point-is-silent](bug-unknown-point-is-silent.md): an unknown point is silent.
- [usual-hides-lost-meters](bug-usual-hides-lost-meters.md): "Against usual" hid meters that fell silent.
- [view-pauses-after-stall](bug-view-pauses-after-stall.md): after a long stall, the settlement view showed an old amount for a minute.
- [write-points-drops-columns](bug-write-points-drops-columns.md): `--write-points` drops other columns.

## Networks and addresses

### Fixed

- [proxy-without-http2](bug-proxy-without-http2.md): behind a proxy that speaks only HTTP/1.1, nothing was saved.
- [renewal-with-same-times](bug-renewal-with-same-times.md): a renewed certificate was not taken up if its files' times were the same.
- [servers-lack-ipv6](bug-servers-lack-ipv6.md): servers listened on IPv4 only, and the checks passed.
- [silent-first-address](bug-silent-first-address.md): a name's silent first address was never passed over.
- [silent-proxy-holds-uploads](bug-silent-proxy-holds-uploads.md): a proxy that fell silent while in use held a gateway's uploads.
- [slow-gateway-keeps-expired-certificate](bug-slow-gateway-keeps-expired-certificate.md): a slow gateway kept a certificate that had expired.
- [small-modem-misses-handover](bug-small-modem-misses-handover.md): a modem that passes 1,024 bytes worked until the first rotation, and then never.
- [zone-name-fails-by-udp](bug-zone-name-fails-by-udp.md): a link-local gateway worked by HTTP, but not by UDP.

## Operating, packages and the lab

### Limits

- [logs-name-meters](bug-logs-name-meters.md): a few errors name single meters.

### Fixed

- [check-urges-early-card](bug-check-urges-early-card.md): `node --check` went by a card that was not in force.
- [token-of-the-same-name](bug-token-of-the-same-name.md): `gridsum token` broke settings that had a client of that name.
- [stalled-log-stops-node](bug-stalled-log-stops-node.md): a log that nobody read stopped a node.
- [revoked-token-keeps-stream](bug-revoked-token-keeps-stream.md): a revoked token kept its stream of totals.
- [secrets-in-errors](bug-secrets-in-errors.md): errors showed a register's password, and files of secrets.
- [tokens-read-once](bug-tokens-read-once.md): clients went on showing tokens that had been replaced in their files.
- [added-worker-keeps-old-pads](bug-added-worker-keeps-old-pads.md): a new worker's machine kept the first worker's pads and reports for good.
- [added-worker-lacks-tokens](bug-added-worker-lacks-tokens.md): a new worker refuses the gateways' uploads.
- [begun-worker-passes-for-new](bug-begun-worker-passes-for-new.md): a snapshot of one of the lab's running nodes passed for a first start.
- [check-misses-announcement](bug-check-misses-announcement.md): the check passed keys that lacked an announced epoch.
- [check-passes-without-secrets](bug-check-passes-without-secrets.md): the check passes a node that lacks its epoch's secrets.
- [compose-restart-strands-mirror](bug-compose-restart-strands-mirror.md): under Compose, a restart of the node cut off its mirror and its alerts.
- [data-folder-elsewhere](bug-data-folder-elsewhere.md): the guide's separate filesystem did not work with the units.
- [demo-csv-times](bug-demo-csv-times.md): the demo's CSV has made-up times.
- [first-reading-late](bug-first-reading-late.md): the README's first reading could be told `late`.
- [fleet-slow-verdicts](bug-fleet-slow-verdicts.md): the lab's fleet waited where a meter would not.
- [full-disk-pages-nobody](bug-full-disk-pages-nobody.md): a full disk silenced every alert.
- [judge-misses-marked-uploads](bug-judge-misses-marked-uploads.md): the simulator called a reading late that a slow clock had taken on time.
- [lab-window-is-half-the-cutoff](bug-lab-window-is-half-the-cutoff.md): the lab's timetable had another window than its meshes.
- [marks-spoil-passwords](bug-marks-spoil-passwords.md): a byte order mark spoilt a password, a token or a file for Python.
- [mirror-holds-port](bug-mirror-holds-port.md): a node of the lab finds its own UDP port taken.
- [outage-alarm-miscounts](bug-outage-alarm-miscounts.md): the alarm of an outage miscounted.
- [ready-in-a-stall](bug-ready-in-a-stall.md): a node said `ready` while an interval waited for it.
- [release-cannot-be-packed](bug-release-cannot-be-packed.md): the lab's completions panicked.
- [renewal-not-retried](bug-renewal-not-retried.md): a renewed certificate that could not be read was not tried again.
- [service-variables-stop-node](bug-service-variables-stop-node.md): a Kubernetes Service named gridsum-node stops the node.
- [tests-guess-ports](bug-tests-guess-ports.md): a test gives its programs a port that something else has.
- [unpublished-pages-nobody](bug-unpublished-pages-nobody.md): a node that could publish nothing said that it was ready.
- [vector-lacks-observe](bug-vector-lacks-observe.md): three vectors ended an observation that the specification keeps open.
- [week-asks-too-soon](bug-week-asks-too-soon.md): on a busy machine, the demo's week could end without its statements.
- [worker-inherits-from-itself](bug-worker-inherits-from-itself.md): a further worker on its own machine would not start.
