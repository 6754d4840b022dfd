# Vouching: cover that neither the utility nor the network can take away

**Replaced.** No row changes without five operators now, so [every enrolled meter gives cover](one-count.md).

## The problem

A sum was opened if it had 50 meters, whichever they were. The threat model listed two ways round that as limits. Both were
holes with default settings:

- The utility moved one home into a new district beside 49 meters of its own. Run against a3596da, the home used 848 Wh, and
  the district's signed total was 848. The same script now gets a refusal.
- Whoever controlled delivery let through one home and 49 meters *anywhere*. Every district was then refused, the pool took them all,
  and the system's total gave the home away.

The rule that replaces it is in [the protocol](../docs/protocol.md#cover). This entry is about making the roster obey it. The options
below were judged by argument, not measured.

## What "vouched" is

| option | why not |
|---|---|
| A row is vouched while it equals the one that the operators approved. Two rosters, and no other state. | The utility takes meters down, reads out their keys, and enrols them again. The rows are equal, and it has its cover for nothing. |
| **A flag that any change clears, and only a consent sets.** | Chosen. |

Sizes and districts are kept for every number that was ever enrolled, and are worked out from the whole history, never from the last
roster. Otherwise emptying a district would forget its size. So would pushing it past the limit of 8,192 districts. For the same reason the review
takes its sizes from the registry: a district that had been crowded off the roster would have shrunk unseen.

A number belongs to the district that it was *last* approved in. Read literally, "a number that was ever in another district is a
move" would make every later rekeying of a moved meter wait too, and gain nothing.

## What a consent is

| option | why not |
|---|---|
| Nodes vote for it only if their operator has left a file, as for a handover. | Nothing public shows who consented, so an audit cannot check it. Liars can pretend to back it, which [costs seconds](amendments.md). |
| An amendment of the utility's with five more signatures. | It is signed for one place in the chain. Five people take days, and any change by the utility meanwhile voids their work. |
| It repeats the rows, at 73 bytes each. | A large one needs several amendments, and the utility could let the removals through without the additions. |
| **Five signatures on meter numbers and the hash of the history that was reviewed.** | Chosen. It is 8 bytes a row, is adopted whole, and is good at any later place. |

Our first thought for a row that the utility changes *after* the review was to skip it. That is an attack. Replace 4,800 of 5,000 meters;
the review shows a size of 5,000 before and after; touch the 4,800 new rows; only the removals take effect, and the size is 200. So such
a row loses its vouching, but the size changes exactly as shown.

A consent is valid only if nothing but the utility's changes lie between its review and its adoption. That one rule stops replays, and drafts whose
figures another consent or a handover has made untrue. Its amendment's digest leaves the signatures out, or one liar could fill the
queue with variants. Nodes keep room for it beside the utility's 128 amendments, propose it first, and move it along if a rival takes its place.

Signatures travel as files, like the ceremony's. Collecting them in the nodes would have meant one more queue for liars to fill.

## The audit

The roster now says who is vouched, so an audit that downloaded the roster named in the totals would take the signers' word for the very thing that it
checks. It makes the roster from the first one and the adoptions instead, and a bundle carries those. Our first version of the bundle accepted a history
that began at some other committee, so long as the totals verified. It now has to lead to the committee that signed them.

Nothing signed says how long the first roster is, so a liar could have answered with 10 GB. A reader now allows 150 MB, and more only when three operators have sent too much.

## Do the tests notice?

We planted mistakes, and noted the first seed that caught each.

| mistake | property test, of 400 seeds | simulator |
|---|--:|--:|
| a pool under 50 is opened | 0 | 27 |
| a dark district is opened | 7 | 32 |
| a dark district joins the pool | 7 | 11 |
| coverage is measured against those enrolled | 7 | 914 |
| enrolling a meter again restores its cover | 0 | 228 |
| the utility moves a meter alone | 7 | 27 |
| a consent covers rows that it does not name | 0 | 491 |
| a worker counts every meter as vouched | runs no worker | 228 |
| two signatures make a consent | 9 | not tried |
| a consent vouches for a row that changed after the review | 54 | not tried |
| an old consent can be replayed | **missed** | not tried |

No seed turned a replay into a reading, so the property test now also demands that every forgery be refused.

Its first adversary failed to reach the bound in a district of 49. It bought 48 neighbours and one meter of another small district, which
then missed its own coverage and stayed out of the pool. The best play is 12 neighbours, and 37 meters elsewhere.

## What is left

The utility can still stop a district's totals, by removing or rekeying its meters. And a consent is only as good as the register behind it: without one,
the review can warn, but cannot tell an invented meter from a real one.
