# Two of Commonware's contracts that the node bent

**Current.** An internal review held the node against the library's source. Neither mismatch had lost anything.

## Verdicts on a cheat's proposal

`Automaton::verify` may answer `false` only for a payload that every honest participant finds invalid, for good. The engine answered so when it had proof that the leader had cheated, which peers may lack. Version 2026.10.0 only times the view out, but a later one may remember the verdict or block the peer.

| option | why not, or why |
|---|---|
| Close the channel. | The library reserves that for a shutdown. |
| Examine the proposal like any other. | A cheat could have its branches fetched first, and use up the view. |
| Give no verdict. | That is the library's way to abstain. The wait for a cheat is already skipped, but with a proposal in hand the view has a third of its time left. |
| **No verdict, and run out that too.** | Chosen. The engine owns Simplex's clock. |

If the proof comes after the proposal, the view ends at the next tick, up to 25 ms later than before. The other `false`, for a block that does not repeat its parent's proposal, depends on the context alone.
`a_proven_cheats_proposal_gets_no_verdict_whether_the_proof_comes_before_it_or_after` is the test.

## The storage's lock and sync

As it starts, the runtime locks its folder, so that no write of an earlier run can land later, and calls `syncfs`, so that it acts on nothing that a power cut could take back. The node [starts it on an empty folder](bugs/bug-slow-start.md) and then swaps the descriptor, so it must give both guarantees itself.

| option | why not, or why |
|---|---|
| An option of the library | It has none, and its storage is a private module. That is what to ask its makers for. |
| A fork of the library | A runtime to maintain, for one line. |
| Let it sync. | A sync of 13 s once lost 28,932 readings of 39,800. |
| Sync each file when it is first opened, as the library does on other systems. | The node acts on a file's mere presence. |
| Sync every file. | Totals alone add 35,000 a year, and each costs a flush of the disk. |
| **Keep the swap, and close its two gaps.** | Chosen. |

- **The lock.** The descriptor is now a duplicate of the one that holds the node's own lock. So the library has no path to the store that outlives that lock. Before, only the order of two variables saw to it.
- **The sync.** A start synced the four newest files of a folder, and the one with the highest name. It missed an older interval's file that was fetched after the clock had been set back. It now takes the four newest, and every file that is as new as its folder.

The tests of `store_path.rs` show both. The one of what is synced had demanded the highest name, and now demands such a fetched file. To check the rule, a real node on a real disk was stopped 5,351 times, and `cachestat` asked which files of its store had unwritten pages. There were 753 in logs and 5 elsewhere, and each of those was as new as its folder. Still no real power cut was played. The library's version is pinned, and an upgrade must check its start and the private format of Simplex's journal again.
