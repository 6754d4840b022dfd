# Finds that have no test yet

These break M2, and lose no reading:

- **A meter that returns from an outage can lose over half of its time before it asks an honest relay.** It seems to wait for a new moment, in the first half of the time left, and a faulty relay's turn comes on top. [The last check](the-last-check-of-the-bad-day.md#what-broke) saw 18 and 11 such meters in `bad-day-carrier` and `bad-day-power`, and a trial 24.
- **Two lying relays can cost 8 to 14 s on a wide link, when the cores are busy.** That check saw 6 such meters in each of `campaign-lie-ack-and-drop-relayed-1` and `campaign-lie-censor-relayed-1`. The cause is not known.

These are leads, and were not shown twice:

- With two hung operators and an overdue interval, an auditor takes 20 to 30 s for each interval.
- `next_handover_poll` takes a remainder of a sum with the meter's phase, which comes from its secret. The firmware's traces show no difference, and its moment shows the phase anyway.
- A proxy that refuses `GET` by itself passes for one with a node behind it. Readers take up to 30 s to leave a dead address.
- With six of seven operators dropped and a cutoff of 130 s, one `submit` of three had no answer in 40 s, on loaded cores and with a prototype in the build.
- A stranger's junk can put a queue of 3 s before every first copy, now that sockets are larger. It was 0.4 s.
- In an overload with intervals of 2 s, an old interval sat in `Counting` for 48 s while later ones were published, and nodes skipped different rounds. By reading, `Ranking::note` demoted a live round when the overload ended for a moment. [Such a round now goes first](scheduling-rounds.md#polls-after-a-stall), but this was not played again. The scenario is `--meters 6000 --seed 9108 --intervals 14 --interval-s 2 --cutoff-s 5 --burst sharp --window-s 1.5 --late 0.02 --hostile 0.01`, with `--threads 1` and everything on one core. Totals took 66 to 81 s, and 82 to 110 with cc2582cd.
- A record of clients that shared that overload had 21 audits end with exit 3.
- After a kill, a node once warned that its file of evidence was damaged. It rejoined.

One lead is struck. A record of 101 intervals on 6d60d3e3 saved only 3,770 of 15,225 reports, under a load of over 240. With 16 cores of its own, the same seed on 5c04a172 saved 11,263 of 15,602, and kept every rule. Many of its meters are late or cheat on purpose.

`mesh-liars` broke M2 on bee6d361 when a liar showed three holders on 150 kbit/s for 2,000 meters. That is [held-meter-gives-way](bugs/bug-held-meter-gives-way.md), whose entry has the attempts.

## Backups and errors

These were seen once or twice, are not fixed, and have no test.

- A file of secrets that is given as a roster or a register is quoted for 40 characters. That is some 25 digits of a token or of an anchor's key, or a whole password.
- A restore of a backup from before `--new-key` brings the former recipient back. The next run seals to that, and removes the backup for the newer key.

## Damaged anchors

Both were shown on real processes, and are in [that bug's entry](bugs/bug-damaged-anchor-allows-count.md).

- A node is upgraded before its anchor, against the changelog. If that anchor's file is damaged, `cells.damaged` is removed, and the node is restored, two liars and two rebooted peers can lose saved readings.
- While `cells.damaged` lies at an anchor, its node waits for all six peers after a blackout.

## Readers

- A feed that is cut off takes 5 s of silence for "no other feed". So if the broker, or its link to it, pauses for 7 s, it [overwrites a healthy feed's figures](bugs/bug-second-feed-blanks-figures.md) until the next interval. That was shown twice. It could count silence only once a ping has been answered promptly.
- The system's estimate had a bias of 1.2% beside a district that never has a total. After a change to summer time, `if_powered_kw` was 29 to 56% low on made-up homes whose habits moved by an hour.

## Leads from the tests of d9c22dcf

These were read, or seen once.

- With spot prices the first period has no calendar yet, so a restore then begins a journal unasked, and loses that month's moves.
- A receipt takes five of the old committee. Once leavers are deleted, a meter that was offline may find too few.
- After a stall that hid a handover to a shorter cutoff, 15 readings were told `late`.
- Python's ranges have no guard against a liar that gives one interval at a time.
- `gridsum_mailbox_write` can settle two reports in one call, and `gridsum_receipt` keeps only the last.
- An office that is restored after all of an epoch's operators have left cannot learn which meters are silent.
- A meter's `--utility-ca`, the feed's `--mqtt-ca` and the system's authorities are read only once.
- A tmpfs, or a second local disk, passes for a backup's other machine.
- On a slow disk, old secrets once lasted 39 s.

## One seed of the simulator

Of the 1,000 seeds from 7310000, 7310011 fails, and does so on d9c22dcf too. A node restarts as all clocks jump 9 s ahead, and still admits 288 ms after a cutoff. Whether the node or the judge is wrong has not been traced.
