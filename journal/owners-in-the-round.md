# An owner for each part of the synchronizer, and a writer for each field

**Current.** [The crate's comment](../crates/core/aggregator/src/lib.rs) lists the parts.

## The problem

[Breaking up the round](breaking-up-the-round.md) had moved its tangle and not removed it. A review found that `Synchronizer` had 47 methods in six files, any of which could touch
any of its fields, with two circles of calls between the files. The round lent it ten of its own parts for each call. Nine files wrote the table of reports,
and four of the table's fields had writers in two parts each. Report ids, proposals' digests and every other hash had one type. And the code asserted almost none of what [the model](../formal/README.md) proves.

## What was done

**The synchronizer** now only routes messages and orders the calls. Statuses, recovery, proposals, lanes, the fetching of reports and their serving each have a type that owns their state. Calls go one way:
lanes use the fetcher, the statuses and the scheduler, and none of those knows of lanes' state. The round lends five things. The limits on following a lane, the search for forks and the serving
of batches turned out to need no state at all.

Following a batch still involves eight other things, which are gathered in `LaneContext`. The fetcher could instead have heard of followed batches afterwards, from the round. But
a lane's debt must grow between one batch of a message and the next, or a liar could pass the limit by a whole message.

**The table** stays one table, since its fields share a cache line [for a measured reason](the-round-thread.md). There were three ways to give each field one writer:

| way | why, or why not |
|---|---|
| An array for each owner | Four waits for memory where there is now one. Not tried. |
| A struct with private fields for each owner, inside the row | Every read becomes a call, and every test needs setters. |
| **Anyone reads; each write takes a token that only its owner can make** | Reads and tests stay as they were, and all writes are in one short file. |

The fields with two writers were resolved thus:

| field | its second writer | now |
|---|---|---|
| `fails` | the verifier, for a fail that was not yet in the lane | That is a state of verification, `Failed`, as `Passed` always was. A special case in the lanes went with it. |
| `verification` | the fetcher, for a forgery | The fetcher returns the forgeries, and the verifier records them. |
| `signed` | the report log, for a fetched report | The verifier records it. |
| `summed` | the verifier | The totals record it. |

**Types.** `ReportId` and `ProposalDigest` are encoded as hashes are, so no format changed. They found no bug, but one abuse: to check a poll's ticket, the node had put the poll's digest in an entry, in place of a report's id.
Meters' numbers, intervals and times are still all `u64`.

**Assertions.** Eight of the model's invariants are asserted, by name. We had expected more. But most rest on at most two operators being faulty, or on an honest disk, and a node must not
panic when that fails. For example, two certified reports of one meter cannot be asserted away: the list picks one, the same at every operator. So only what an operator's own steps guarantee is asserted.

## How we know that nothing changed

We ran 200 seeds of the simulator (150 ordinary, 10 with a handover, 40 with accidents) before and after the split and the renames, and again before and after the writers, assertions and types.
Each time, every count in the summary was the same. The simulator still catches each of the 39 mutants that change the aggregator, by the rule that it should and not by an assertion. Four of them write another part's field, and must now first remove the protection.

## The price

| lines, without tests' files | before | after |
|---|--:|--:|
| `sync/`, without comments | 1,394 | 1,664 |

Much of the growth is in signatures: a function that could reach everything through `self` now names what it needs.
