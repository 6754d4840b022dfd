# The anchor as a service: cells, their store, and what an answer proves

**Current.**

**Problem.** Four bugs show that no rule inside a node survives a restore, since all that it remembers can go back with it: [memory-snapshot](bugs/bug-memory-snapshot.md), [booted-together](bugs/bug-booted-together.md),
[early-spare](bugs/bug-early-spare.md) and [signers-restored-together](bugs/bug-signers-restored-together.md). So each operator runs an anchor on a second machine, as validators of proof-of-stake chains keep their signing history elsewhere.
This entry is about that server and the way to it. A write is on every receipt's path, and the targets were under 5% of a node's CPU and under 50 ms.

## What an answer proves

A resumed copy has the original's random generator, keys and counters. So it repeats any nonce, and whoever recorded the original's traffic can replay it, through TLS or any other handshake. Freshness cannot be had.

| option | why not, or why |
|---|---|
| A MAC over the nonce and the outcome | The copy asks to note vote B, and is replayed the "written" of vote A. |
| TLS, or a session key | The copy has the session too. It also needs certificates. |
| Signatures, with the anchor's public key in the settings | As sound, and nothing secret is copied. But two keys must travel, one each way, before the ceremony. |
| **One shared key, and a MAC over the whole request and the answer** | "This cell had this content at this version" stays true for ever. A replay lets the copy say only what the original has said. |

A read has no such property, so nothing may rest on one until a write from it has succeeded.

**The mutant.** With the answer's MAC bound to the request's first 8 bytes, its nonce, `a_resumed_copy_that_repeats_its_nonce_takes_a_replayed_answer_only_for_the_very_same_write` fails, and the crate's other tests pass.

## Cells

The first design had a write name only a version. That is not enough once an anchor can be filled again: two copies at version 6 with different contents could then both go on. So a write names the hash too.

A writer that names a later version is accepted at once, and counted, if the cell is blank. Otherwise it must read the cell and account for it. We first thought that this would give the same result, since only an anchor gives out versions. But [a cell that is filled again](bugs/bug-refill-skips-short-log.md) can hold more under a lower version.

## The store

| option | why not, or why |
|---|---|
| PostgreSQL or etcd | They are restored and failed over as a routine. |
| SQLite | It does not notice a lost end of its log, or a flipped bit in a page. |
| A file for each cell, replaced whole | Two syncs a write, and a floor could not remove cells in the same write. |
| **One log, with a header that says how much was synced** | One sync for all the writes that wait. |

A plain log cannot tell a last record that a crash tore from one that was answered and then rotted. The header is written after each sync and reaches the disk with the next, so it costs no sync of its own. A test flips a bit in every byte, and cuts the file at every length.

A damaged store could stop the anchor until a person came. But a wiped one looks like a first start and must go on, and damage is the milder case. So the anchor sets the file aside, keeps its sound beginning, and raises an alert until someone removes the copy.

## The connection

UDP would need no state for strangers, but a cell can outgrow a datagram. With TCP a stranger holds one of 256 places, and the oldest gives way. Each request has a connection to itself, so that no round waits behind another.
A fixed timeout must be either too short for a slow anchor or too long after a cut, since TCP backs off. So the first try lasts 20 s, and from 1 s on the same request also goes out on new connections. Repeats are harmless.

## What a ceremony does by default

It cannot invent a second machine, and settings that named an anchor which does not run would stop the node. Refusing to go on without `--anchor` or `--no-anchor` would stop every script that was written for the old guide.
So `join` refuses only at a terminal, where a person can choose. A script goes on with a warning, and its node raises `GridsumAnchorMissing` until the operator names an anchor or declines one.

The choice goes in the key folder, as `anchor.toml`. An installed `node.toml` is root's, so the ceremony cannot write there, and a spare or a further worker that has the keys then has the same anchor with no step of its own.

## In the lab and the check

`gridsum-lab run` starts one for each operator, apart from the node. `lab prepare` cannot name one unasked, since the plain `gridsum node` would then wait for ever. So a node that `gridsum-lab` runs starts one as its child if its settings name none.

For two live clones the check's switch gives one address to two machines, and chooses for each other host which of them it reaches.

## Results

Each case was played once, with seed 0 and a debug build, on five cores.

| cases | before the worker used its anchor | after |
|---|---|---|
| `resumed-with-memory`, `clones-before` | two totals for one interval (the first in a run that a build spoilt) | every rule kept |
| `clones-within` | every rule kept, so it only guards against a new fault | every rule kept |
| `spare-early`, `calendar-restored-three`, `reboot-and-two-dead`, `move-and-two-dead` | not played again | every rule kept |
| `site-restored-*`, `two-sites-restored`, `spare-own-anchor`, `blackout-with-anchors`, the eight `anchors-*`, both `*-far-anchor` | not played | every rule kept |
| `restored-three` | not played again | one total, and no saved reading lost, but **B16 is broken** |

In `restored-three` all five signers of the first totals go back in time, and the other two never heard of them. The anchors rightly stop a second run, so no machine serves that interval again, and it holds up later ones from `notice_intervals` on.
An anchor could not mend that without keeping the inclusion lists, 52 bytes a meter. The rule and the case were left as they are.

With seed 9151, `resumed-with-memory`, `spare-early`, `clones-before` and `small` kept every rule too. So did `snapshot-before`, `restored-two-within`, `spare-late` and `rebuild-liars` with `--anchors forgetful`.

On one machine each write costs a further sync on the disk that all share. While other programs saturated that disk, two tests with intervals of 1 and 2 s fell tens of seconds behind and failed, and the week of bills was stopped after six minutes.
All three passed with their folders in memory. They were not timed on that disk without anchors, so the anchor's share is unknown.
