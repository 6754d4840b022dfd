# Rare failures of the tests

**A record** of one search for tests that fail rarely, and of what it mended.

The suite once failed on a race of a few milliseconds, which several runs before it had not shown. So we looked for more.

| how the suites of real processes and sockets ran, on 16 cores | runs | failed |
|---|--:|--:|
| several at once, some pinned to two cores | 63 | 0 |
| two suites on the same two cores, or nodes frozen at random for 20 to 400 ms; with the first mends too | 95 | 18 |
| a mix of both, with all the mends | 67 | 6 |

Repeating the tests found nothing. Starving them, and reading them, did.

## In the system

- **An amendment returned once one operator had it,** but a reader stops when five say that there is nothing newer. So the
  utility's next command could miss it. Found by reading. The command now waits up to 10 s for five to serve it.
- **`epoch propose` said "not adopted" of a handover that had happened,** if it first looked after the boundary and the new
  committee was not running. It now falls back on the old one.
- **A full disk was explained in two ways,** depending on which write failed first.
- **The lab tried a port by listening on it,** and a child that another thread was starting could inherit the listener. In a
  trial the port was then still taken 774 times in 200,000, for up to 11 ms. Binding without listening gave none.

The tests themselves assumed that a node answers as soon as it is started, that intervals are published in order, and that
the committee is never more than its notice behind. Two more were found later:

| test | cause | afterwards |
|---|---|---|
| the screen on the peers' port | It dropped the connection that it had accepted, and the reset could overtake the dial's success: 93 failures in 300 runs, 14 at once on 7 cores. | 0 in 300 |
| the thief with all seven keys | It needed both of a meter's readings in the public record, which they are only if both beat a cutoff of 3 s. It now makes the evidence itself. | 0 in 24, six at once on 2 cores |

## The example's refused interval

Once, in a full run, interval 15 of the example had under 50 of its 52 meters. In the same second an operator began a restart that took 8 s, where most took under 2. The meters' logs of that interval were not kept, and the example now prints them.
We struck it at the same point of its rolling restart:

| fault | readings counted |
|---|---|
| 16 busy processes on its four cores for 12 s, and then 100 | all |
| every sync of all seven nodes held for 8 s | all |
| every sync of the meters held for 1.3 s | all |
| the same for 8 s | 39 of 52 in the interval in which it began, and none in the next six |

Only the last is like the failure, so the disk most likely stalled. No reading that reached the nodes on time was lost: the meters sent none. A meter must write a reading down before it signs it, and here it has 1.5 to 3 s to spare, where a real one has 30 or more.
The test was wrong to ask that of a disk which every other test shares, so its meters now keep their files in memory. The trial also showed [a fault of the meter's](bugs/bug-skipped-reading.md).

Someone else then timed every datagram as it left its meter, through three stalls of 8 s: of the meters, of all, and of the nodes. In two such runs, **each interval counted exactly as many readings as had left by its cutoff**, some with 26 ms to spare.

## Failures on an overloaded machine

In one full run 20 tests of committees failed together, many with "gave up waiting for the nodes". The nodes' logs show a saturated disk: opening an empty log took up to 19 s, and a start 53 s, where intervals last 1 to 4 s.
`direct_meters_feel_cut_and_slow_links` was among them, with a node that was not ready after 130 s. Busy cores alone starve [the threads that derive pads](bugs/bug-starved-pads.md), which is mended for small jobs.

One more "gave up waiting for the nodes" had another cause: a node could not bind its UDP port, which something else on the machine held. The lab tried the ports that it reserves only for TCP, and now looks at UDP too.

`direct_meters_feel_cut_and_slow_links` and `statements_reach_the_office_by_every_way…` have each failed once more, with no output kept. **Neither failure was reproduced.** Each passed beside 120 busy processes on four cores, and with syncs held for 3 or 6 s at a time.

**The suites do not seem to saturate the disk themselves.** Four tests of `epochs` and four of `lab` were measured, two at a time. A committee wrote 0.7 to 1.4 MB and made about 100 syncs a second, and the longest sync took 250 ms.
Those two suites together run at most 16 committees, which makes about 20 MB and 1,600 syncs a second, on a disk whose flushes take 0.2 ms. The tests of packages keep their machines in memory. A whole run was not measured, and nothing was changed.

## Fresh seeds

Of 6,020 fresh seeds from all seven ranges, two failed. One showed [a bug](bugs/bug-reports-dropped-at-start.md).
Seed 2,051,705,037 fails the rule `cutoff`, and by its log the judge is at fault. A write of waiting reports begins while syncs take 1.5 s, and outlasts that fault. The node rightly keeps admission open for those reports, but the judge takes it for undisturbed. The rule is unchanged.

## A second search

The suites ran on eight cores, at two to four times the load that `scripts/test` gives them. In some runs every sync took 15 ms on average, or was held for up to 2.5 s now and then.
In others the processes were frozen, singly for up to 0.3 s or all together for up to 2 s. Small suites ran in five to eight copies at once, which found far more than running them in turn.

| test | how it showed | cause |
|---|---|---|
| both of `epochs/stalls.rs` | each time, with slow syncs | The test: its nodes first started after the first interval had opened, beside an absent operator. |
| `a_crowd_of_newcomers_cuts_no_download_that_is_moving` | 14 of 150 | [The server](bugs/bug-fast-download-evicted.md). |
| `readers_cannot_take_the_connections_that_uploads_need` | 7 of 60 | [The server](bugs/bug-closed-readers-evict-uploads.md). |
| `a_request_for_energy_is_charged_for_its_running_sums` | 2 of 400 | The server closed a connection a moment before it counted it. It now counts first. |
| `the_kernel_counts_what_a_full_socket_dropped` | 1 of 30 | The test: one sample can miss a socket. |
| `workers_are_added_and_dropped…` | once | [The node](bugs/bug-dropped-worker-never-retires.md). |
| the example of seven operators | twice | The example did not wait for fresh totals, nor for the receipt that it audits. |
| `the_fleet_goes_on_from_a_relays_own_verdict…` | once | The test measured speed. |

Reading found [a node that was ready too soon](bugs/bug-ready-too-soon.md), and two more tests with only seconds to spare. [Each change to a test](replaced-tests.md#tests-that-failed-now-and-then) is listed.
The suites that deal in dates also passed with the clock set to midnight, to the start of summer time, and to the next year.

These failed too, at three times the load or more. Their times were left as they are.

| test | what it needs |
|---|---|
| the example of seven operators | A committee that keeps up with intervals of 1 s. It was 80 s behind. |
| `workers_are_added_and_dropped…` | To learn of a handover within 10 s, from mirrors whose threads yield to all others. It was 0.1 s late. |
| `the_audit_names_a_home_that_is_kept_out…` | Three audits within 24 s, from the same threads, before the reports are pruned. |
| six tests of `lab`, in one run with slow syncs | Totals within 60 s, faults that strike within 2 s, and reports on time. Readings then took 10 to 20 s to be saved. None was traced further. |
| `nodes_come_back_from_a_good_an_empty_and_an_old_disk`, once more, at twice the load on a shared disk | A rollback that strikes within 2 s. It has since been [traced and mended](#a-third-search). |

## A third search

A whole run of `scripts/test` on 32 cores was sampled. While committees ran, it kept up to two thirds of the cores busy, beside the simulator at the lowest priority. The trials below had three cores, which were nearly always busy, and their data in memory.

**The rollback that struck late was the lab's fault.** A snapshot stopped its node, and waited until every thread had stopped. But a thread needs a turn to stop, even if it was asleep, and those for pads and background work yield to all others.
With twelve copies of the test at once they took up to 5 s, and 7 runs of 16 failed. In two of those the next kill was late, most likely since a killed node's threads need a turn to end too. [With both mended](replaced-tests.md#the-labs-snapshots), 25 runs of 25 passed.

The other three tests were left as they are.

| test | three committees on the three cores | what it takes to fail |
|---|---|---|
| `the_audit_names_a_home_that_is_kept_out…` | 3 of 3 passed, in 19 s. | With twelve at once, a run took 3 to 8 minutes and 9 of 12 failed. In six the reports were pruned after their 24 s. In three no second worker served the totals within the 5 s that an audit waits. |
| `workers_are_added_and_dropped…` | 7 of 7 passed, six of them beside the example. | It was not made to fail again. |
| the example of seven operators | Its one run passed, beside two other committees. | It was not made to fail again. Its nodes and gateway alone need over one core, to keep up with intervals of 1 s. |

The tests of `epochs`, but for the two examples, were played with a first ceremony that took 9 s longer, so that every node first started late. All 50 passed.

## What remains

A node's syncs wait for whatever else is being written to its disk.
`scripts/test` therefore flushes the build first. The tests of epochs give a change 12 to 15 s of notice, and fail if the committee
stalls for longer. Their times were left as they are. Five of the last six failures came in one spell of three minutes in which
the machine's disk was saturated; one of them was a total 2 s past its deadline. In the sixth a paused node ran, most likely woken by our own freezing.

## A start that missed its timetable

At fd8a817a, `test_an_interval_can_be_audited_after_a_stall` failed in its set-up: its seven nodes had not saved their readings within 11 s of their start. It had begun beside the longest jobs, and the load soon after was 190 on 32 cores. We did not time that start more closely.
The test is unchanged. The runner now plays the scripts that keep to a timetable before the other committees.
