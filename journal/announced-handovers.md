# Announced handovers, and rows that overlap

**Current.**

## The problem

A change holds a notice after the interval that adopts it, and only that interval's totals tell anyone of it. A partition can come between the last vote and the totals. If it outlasts the notice,
meters deal to keys that are no longer in charge, and [their readings are lost](bugs/bug-short-notice.md).

No cure has each meter deal to one committee, and each committee count only what is dealt to its own keys. Take a meter that has heard nothing in two runs: in one the decision was taken and hidden, and in the other the partition came one vote sooner.
The meter sends the same in both, and the committee in charge differs. So either the meter deals twice, or the committee counts two kinds of report.

## The options

[A search](../experiments/short_notice.py) tries every timing of a small model.

| design | runs that lose a reading | verdict |
|---|--:|---|
| a fixed start, as before | 66 of 90 | |
| drop a change that is late | 85 of 90 | Liars may hold its totals and show them to some meters. |
| a second decision fixes the start | 1,275 of 2,171 | A partition hides that one. |
| deal again after the stall | | The second report comes after the cutoff, and nothing ties it to the first. |
| the new committee cedes the interval | 340 of 454 | Liars can tell some meters and not others. |
| old keys count for another notice | 45 of 90 | |
| **old keys count until a second decision** | 0 of 532 | **Chosen for rows.** For a committee, a newcomer would need the old secrets of its place. A prototype without them never published in 5 of 12 seeds. |
| **announce, wait a notice, hand over** | 0 of 3,729 | **Chosen for committees.** |
| the same, with no wait once the announcement is public | 0 of 7,552 | Three hours sooner. But if the stall also keeps meters from asking, it loses readings in 29 of 532 runs, against 0 of 352. |
| announce, to a meter with time for one report | 1,728 of 3,729 | The Cortex-M0, for now. |

Announcing does nothing for rows: new keys are another device, which a person starts. Overlapping does nothing for a newcomer. So there are two mechanisms.

## Committees

- **The handover is what it was.** The announcement is a new amendment before it. So readers, the page, the office and meters of the last release follow epochs unchanged, and stored histories verify as they are.
  Making the old amendment the announcement would have had every old meter switch six hours early.
- **An announcement is for good,** so no meter deals to a committee that may be withdrawn. It replaces the utility's key at once, so a thief is stopped as soon as before, and rows need not wait for the handover.
- **The wait is each signer's own:** a notice on its monotonic clock since it had the totals. Counting intervals would not do, since after a stall a notice's worth is published in seconds.
  After a restart, only intervals that were published on time count.
- **A second report is rare.** No handover can hold within two notices of its announcement, and by then a meter has heard of a timely one.
- **The announced committee dates the second report.** Retired keys can tell an isolated meter that years have passed. That was harmless, since no committee counted what it then signed. A second report would count.
  For the same reason the outbox does not take back an interval that was signed ahead.

## Rows

- **The overlap is a tag on the utility's rows,** so the rows of a stored history revive no key, and `--at-once` can end a stolen one as before.
- **Any next change ends it.** Operators adopt an empty one if none comes. It takes the place of an application that waits, so they put it off for that, but by no more than a notice.
- **A former row has a seat of its own,** with only the replaced meters. A report under a former class gets the difference of the shifts added to its share and commitment, so the opening is unchanged.
- **Registers go on disowning the former keys** until the overlap ends. Otherwise the utility could use the devices in its depot as cover for those intervals.

## What went wrong

- Each routine poll first asked twice, for a handover and for an announcement. That took an idle meter to 1,638 bytes a day, and a test allows 1,000. Now a denial has one more byte if there is an announcement.
- Serving the announcement in the handover's place would have needed no new request. But on paper, an old meter with two operators down then fetches it in round after round, since nobody denies a handover.
- Reports under both rows first raced for the meter's place. With both devices running, seven operators split between them and one reading was lost, which had not happened without an overlap.
  A report under a former row then waited on the disk until the cutoff, and now has [a slot of its own](bugs/bug-two-devices-split-passes.md).
- The simulator drew a newcomer's start up to the boundary, which had moved from interval 6 to 10. Only 2 of 12 seeds then handed over on time, and none opened a total afterwards. It is drawn over the same time as before.

## What it costs

| | before | now |
|---|--:|--:|
| from a ceremony to the new committee, in production | 13 intervals | 26 |
| for which a replaced key counts after the rows hold | 0 | 1 interval, or 12 while an application waits |
| a meter's reports in an interval that a hidden handover may have given away | 1 | 2 |
| what a meter fetches for each epoch | 3 kB from each of three operators | twice that |

In such a stall each operator keeps two reports for each meter, so its disk fills in half the time. A replaced meter that has not been switched over gets its receipt after the cutoff, and sends to all operators. Each report of a meter with a former row takes up to three more signature checks, one at a time.

The Cortex-M4's image grew by 9 KB. The M0's has no room for that, so it leaves the feature `announcements` out.

## Reference

These details hold for version 0.3. [The manual](../docs/operating.md#epochs) has what a user needs of them.

### From a ceremony to a handover

1. Hold [a ceremony](../docs/start.md#host-the-ceremony), [after the committee that was adopted last](roll-call.md#where-a-later-ceremony-starts). Finishing it approves the new committee.
   If only the keys change, [a rotation](../docs/operating.md#rotation) does the same with one command each.
   A newcomer [sets up](../docs/start.md#set-up-each-node) as for a first ceremony.

2. Newcomers, and new workers, start their nodes. They fetch the history and all earlier totals from the others, and
   are ready once they have. Running nodes find their new keys by themselves. A worker on another machine has had
   [its keys during the ceremony](../docs/runbooks.md#change-the-committee); copy the new committee file in `keys/` to it too. Gateways need a newcomer's certificate authority in their `--ca` file and its token in
   `--tokens`, on a line with its public key in place of a number. They read both files again for each epoch.

3. Each node of the old committee signs for its *announcement*, once every worker that its operator has in the new one is running and has [its pads](certified-changes.md#a-change-waits-for-its-pads), and so has every newcomer.
   That takes minutes for two million meters. The announcement is for good, and replaces the utility's key.

4. When they have served the announcement for a notice, the nodes adopt the *handover* by themselves. The new committee takes over a notice after that, so about six and a half hours after the ceremony. Anyone can watch:

       gridsum epoch wait epoch1/committee.toml

5. Ten seconds after the old epoch's last total, each node erases that epoch's secrets and pad cache, and stops
   hearing operators that have left. A node that restarts in those seconds first finishes its last round.

The announcement takes five signatures of the old seven. If more than two are leaving or down, those who leave must approve:

    runuser -u gridsum -- gridsum epoch approve epoch1/committee.toml --fingerprint HEX

Approving a committee ends the approval of any other for the same epoch. One that lacks the signatures is never proposed, and delays nothing. A second committee can be announced only once the first has taken over.

### Operators that leave, and workers that are dropped

Such a node serves its epoch to the end, erases its secrets, and then says `retired` at `/readyz`. It still serves the
lists and reports that it has. A dropped worker's slice of them is nowhere else, so keep it up for as long as those
intervals may be audited, or export them first. Keep it up, too, until the newcomers are ready, since they fetch the
history from it. Then stop it and delete its folder. A node that was down at the end of its
last epoch is not told, and its operator must delete its keys by hand. A dropped worker is told by its own lead, until the next epoch is over too.

### Meters, gateways and readers

They need no new file. Each handover is signed by the committee before it, and is served at `GET /v1/epochs/{e}` by
every node and gateway, with no token. They also serve it [in datagrams](../docs/wire-format.md#requests-and-responses), for meters without HTTP.

- `gridsum-meter run` asks one source at a time, in turn, `f + 2` times in each period of notice and once more for each gateway: every 45 minutes in production, with none.
  So, unless five tags of custody have just shown that there is none, it reaches an honest operator before a handover takes effect. It keeps what it learns in the file `epochs`. A meter
  that is taken by surprise is refused, finds the handover, and sends the same reading to the new committee.
- Meters and gateways follow an announcement in the same way. If a stall then hides the handover, a meter that has no answer after a third of its time deals the same reading
  to the announced committee too. Both keep their report, and the one in charge counts it. [The journal](announced-handovers.md) says why.
- `totals`, `audit`, `export` and `status` follow the chain each time. An old total or receipt is checked against the
  committee of its own interval. A bundle carries the handovers, so it too audits from the first file.

Retired keys could sign a handover too, so one that verifies is not enough:

| who | follows a handover once |
|---|---|
| a reader, or a gateway | `f + 1` of the outgoing operators serve the same one. A gateway keeps it in the file `--handovers`. |
| a meter | the same; or a gateway serves it before and after every other source is asked, and none has a rival that verifies. One operator's word counts so too, once the meter has looked for more for a day and 32 rounds. |

So a reader or a gateway needs three members of each committee since the given file to be still at their addresses. A meter needs one, and then a day for each handover, or a gateway that has kept its handovers. Give new meters and readers
a recent file: `gridsum history --newest-committee`. A total from before that epoch needs an earlier one. A gateway serves no handover from before its own file, so give a new one the oldest that its meters may have, and a copy of another gateway's `--handovers`.
