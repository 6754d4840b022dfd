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
