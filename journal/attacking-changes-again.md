# Attacking changes again

**Current.**

**Problem.** Since [the first attack on changes](attacking-changes.md), a change waits for its pads, rows have a ceiling, a worker holds only its slice, and a mirror serves the history. Neither those, nor that attack's fixes,
nor the hosted ceremony had been read by anyone but their authors. So someone else read them as the utility and two operators would, against honest operators with the default settings.

Each of the six findings has a test that failed before its fix. The tests drive the part at fault by itself. None of the attacks was played through against running nodes.

## The utility read a home by leaving it behind

The first attack's fix held an approved row to the sizes that its review showed, but only from below. A district that is renamed, merged or closed is shown with no meters, and the review has no warning for it, since an empty district exposes nobody.
Of an approved move of all 1,000 homes, the utility applied for 950. The new district was within 5% of its size, and the old one was above zero. It kept a victim and 49 homes that the bills show to be empty, where an attacker had needed 249 meters.

| option | why not, or why |
|---|---|
| Hold sizes from above too, within 5%. | A district that had grown by routine rows since the review would send its approved rows back, though its homes hide better. |
| Warn of every district that is emptied. | The warning would be there for each rename, and be ignored. |
| **A district that was shown as empty must be emptied.** | For any other size the review's figure is a true lower bound. Zero was the only size at which more meters meant less privacy. |

So a district can no longer be closed in several runs on one approval. The utility still chooses which homes stay in a district that was shown as small, and [the limits](certified-changes.md#limits-of-changes) now say so.

## A meter was given another's pads

The cache of a run's pads was named by the run's last amendment, which names everything before it. But it does not name where the run begins. Apply for amendments A and B, have A adopted alone, and apply for B: the name is the same,
and the meters are others. The cache is by position, so B's meters got the pads of A's. Its checksums held, and pads that are set are never derived again. They pass to the real seat and its cache, so that node would fail
those meters' good reports until the next epoch. The old cache must still be there, so the utility must win a race with its erasure. Beside two liars, one such node keeps a reading from being saved.

The cache is now named by all the run's digests. Naming it by its rows would be as sound, but the node looks for that name five times a second.

## Caches that nothing erased

The cache of a withdrawn run was looked at once. If the utility had just applied for the same run again it was spared, and then forgotten. Only a sweep would find it, and those follow adoptions. With rows that a register confirms,
each order of them is another run, so the utility could leave one cache after another until the disk was full. A cache that is spared is now remembered until it is no longer in use.

## Two operators made the handover too long for meters

A card's addresses may have 300 characters each, and all are in the handover. Firmware fetches 8,192 bytes by default. A meter that cannot fetch a handover is never counted again, and goes on dealing to the old keys.

| workers for each of seven operators | bytes of the terms | with two cards padded |
|--:|--:|--:|
| 1 | 1,995 | 3,375 |
| 4 | 4,578 | 10,098 |

The proof adds about 1,100. People see those addresses in the plan, but nothing told them what the length would do. A short limit on every address would shut out honest names that cloud providers give, and a limit on the whole would shut out
large committees whose meters are built for them. So a plan is refused only if it is past the default and one card is over twice the median. Two liars can still add up to two sevenths, which matters to a fleet that is already near its limit.

## Two ways to waste a node's time

- **Numbers that collide.** A slice found its meters through a hash with a fixed key, and the utility chooses meters' numbers. With 100 chosen ones, 100 lookups took 5,050 comparisons, and that grows with the square. Each table now has a random key.
  Nothing walks the table, so the simulator stays deterministic.
- **One request, answered without end.** A long amendment takes a fifth of a second to check, and a peer is billed a twentieth of that. If the utility signs one whose last key is unusable, a liar that is asked for it could send it again and again,
  and keep busy the thread that follows adoptions. All 20 copies were checked. Now only the first answer to a request is.

## What held, by reading alone

- An old card can be replayed into a rotation, since it names no epoch. But its owner then has another plan, and no committee comes of it.
- The signed copy of a slice is named by all that it follows from, and a scan gives what the whole roster gives.
- The ceiling counts every adopted enrolment, and removals are bounded by those.
- A mirror denies an adoption only if its node's history lacks it, and not while the file is being written or the node is silent.
- A summary with junk beside its signatures is refused, so a liar cannot lengthen a handover that way.

The Python reader, the page and the audit's handling of changes were not read.
