# Finding silent meters

**Current.**

## The problem

In a trial as a utility, three meters were stopped for good, and nothing could name them. Lists are pruned after two days, so "silent for three" could not be had by hand either.

## Options

| keep | rows written in an interval of two million | |
|---|--:|---|
| each meter's last counted interval | 1,970,000 | Not built. Inserting as many, as the blackout below does, takes PostgreSQL 28 s. |
| a bitmap for each interval | 1 | No SQL view could read it on both databases. |
| **a row for each meter that is silent now** | 20,000, if 0.5% miss each interval | The last counted interval follows from when the row was made. |

The office walks the sorted list beside the sorted roster, and writes the difference.

## What it costs

`what_a_list_costs_the_office` has two million scattered ids in 400 districts, of which 1% are dead. These are single runs of a debug build, on four cores of a busy machine that also played the operators.

| interval | SQLite: core-seconds | PostgreSQL: the office's core-seconds | and seconds in all |
|---|--:|--:|--:|
| usual | 0.50 | 0.45 | 1.4 |
| every meter falls silent | 2.4 | 0.40 | 28 |
| they all return | 6.2 | 1.8 | 46 |

So it usually takes under 0.2% of a core, and 5% in the worst interval, where the aim was 10%. Listing 29,830 silent meters took 0.7 s and 3 s. The greater cost is the download: 7.7 GB a day.

## What it does not say

The trial asked for "late", "refused" and "wrong key". Only operators see those, and none is on public record. Publishing them would tell everyone more of each home, and a liar could invent them.
So reasons come only from the roster, the lists and evidence that the office has verified. Metrics name no meter and no district.

A list that was pruned unread makes "never heard" a guess. Such a meter is `unknown`, and each row counts its unread lists.
