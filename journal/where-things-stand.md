# Where things stand

This is the state of version 0.3.0, which is not yet released. The work since d9c22dcf has been on bugs, and has added no feature. [The state then](where-things-stood-at-d9c22dcf.md) has the figures that have not been measured again: all of speed, of separate machines and of thin links.

## The worst first

- **The new rule for blackouts lost saved readings under attack, twice.** [Both ways are closed](bugs/bug-damaged-anchor-allows-count.md), and their scripts pass. One is left if a node is upgraded before its anchor, and has no test. A2 has gained [one limit](bugs/bug-restored-site-passes-for-blackout.md), by choice.
- **Every set of fixes [was broken by its test](testing-the-fixes.md).** Most of what followed has not been attacked.
- **A restore of an old backup can bring back a former key,** and the next run then removes the newer backup.
- **The cure for a full network misses two rows,** and has run only on the rig. It needs new meters, and [makes some answers late](bugs/bug-crowded-meter-answers-late.md).
- **Wrong answers and leaks are left,** in [the known issues](../README.md#known-issues). Of those, [a wrong register](bugs/bug-uncontradicted-sample.md) and [a slow one](bugs/bug-slow-register-shows-load.md) had no new attempt in code.
- **Two fixes have a price in time.** A liar that drips reports can hold a seal for 20 s, which is beyond the 70 s of *Streets*. Anchors that are resumed with their memory can give [booted nodes a slow time](bugs/bug-boots-follow-jump.md), and so admit late readings.
- **Nothing has been timed against d9c22dcf,** so what the fixes cost in CPU and memory is not known.

## Bugs

38 are open with an expected failure, where 30 were, partly since some limits were opened again. [Seven more](finds-without-tests.md) are in the README with no test. [The index](bugs/README.md) has each.

| must | state |
|---|---|
| Totals come after a blackout, beside faulty operators. | Done, by [the count of five](five-cold-operators.md). [An uneven return](bugs/bug-uneven-return-waits.md), [a missed restore](bugs/bug-missed-restore-waits.md) and [cuts at up to four sites](bugs/bug-forgetful-anchor-waits.md) still need a person. |
| Busy cores, a restart in a recovery or a stalled log stop no totals, and a node that holds an interval up pages. | [Done](what-an-interval-waits-for.md). The page was not replayed on the first stalls. |
| An older backup goes only once a newer is whole. | [Done](backups.md), but for the restore above. It has not run under systemd. |
| `submit`, the pages, areas, the series, exports and `follow` say nothing false. | Done, but for [`submit` after an outage](bugs/bug-submit-drops-next-reading.md). |
| Stolen keys stay out, revoked tokens lose their streams, and old secrets go in 10 s. | Done. One error still quotes a file of secrets. |
| Values that are read once, and unchecked success, are searched for. | Done, in [tools](read-once-and-unchecked-success-in-tools.md), [meters](read-once-and-unchecked-success-in-meters.md) and [readers](read-once-and-unchecked-success-in-readers.md). |
| Plain use costs no reading. | A shorter cutoff, mailboxes, tokens, a ceremony's files on Linux, proxies and holidays are done. **Thin links, and late receipts after an outage, are untouched.** |
| Sixteen limits are opened again, eight weakened tests put back, and sixteen contradictions mended. | **Only about ten of the limits.** The tests and the contradictions are untouched. |
| The manual has 59,000 words. | It has about 58,800, since the known issues have moved to the README. |

Some new tests were not seen to fail without their fixes, and a few small fixes have none.

## A full network

These are living meters' readings that were lost, on [the rig](crowding.md#measured), which stands for the fleet with 30,000 meters. Each figure is a seed, on busy cores.

| | d9c22dcf | must | now | totals, s after the cutoff; 60 are allowed |
|---|--:|--:|--:|--:|
| five million, sharp, two liars | 2 to 14 | none | 0, 0, 0 | 1 to 2 |
| the carrier at five million | 1.7 to 2.4% | none | 0, 0 | 1 |
| 7.5 million, on the poor link | 1.5 to 2.9% | none | 0, 0, 0 | 12 to 20 |
| the carrier there | 9 to 10% | none | 0, **2,** 0 | 42 to 56 |
| ten million | 12 to 13% | 0.5% | 0.07, 0.05, 0.06% | 40, **62,** 38 |
| liars that choose the holder, with one uplink halved | none | none | 0, 0, 0 | 1 |
| two dead and one far: receipts' p99 | 9 s | 14 s | 9.0 and 8.7 s | 8 |

Two of the three sharp runs fail `gridsum-lab check`, for dying meters whose datagrams the link dropped. The sizing table now asks for 200,000 a second. In one run each, ten million lost 1.2% beside liars that deny crowding, and meters of d9c22dcf lost 2.2% of 7.5 million.
On busy cores, one run took 11.4 datagrams a reading, where the must is 8, and its totals came in time. [A slow lone holder](seal-wait.md) is waited for longer, and [one that hands nothing over](bugs/bug-stalled-lone-holder.md) is still left out.

## Replays on a0a4a39b

Of 43 scripts that had shown a bug, 42 pass. That of `--undo` gets the right refusals, but then stops: it exports a period that is not over, which [is now refused](bugs/bug-running-period-is-billed.md). That of busy cores was not among them. Of 1,000 new seeds, [one fails](finds-without-tests.md#one-seed-of-the-simulator), as it does on d9c22dcf.

## Not yet done

The work on speed, and the limits on separate machines. Tests with a million meters or more. The whole promise check, the campaign, the older mutants and the fuzzers on this code, and an upgrade of a loaded committee.
