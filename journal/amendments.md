# Changing the roster and the committee without stopping

**Partly replaced.** The chain of amendments and the rule for adopting them stand. The utility no longer changes rows alone, and leaders no longer go by what peers say they would vote for: [a change needs five signatures first](certified-changes.md).

Every report, batch and total is bound to one roster and one committee, and up to twelve intervals can be undecided at
once. All operators must switch at the same interval, and a meter that was offline must be able to verify the switch from
the first committee file. An interval's decision can name one amendment, and five signatures on its summary cover that name.

## Which decision counts

**First design, not built: anyone may propose what looks next; a fold over the intervals ignores what is not.** It
is right for a node, which reads every interval. It fails for a meter, which cannot read 35,000 summaries a year. If
intervals `k` and `k + 1` are open together, they can name the same amendment, or two rivals. Both summaries are genuinely
signed, and a liar shows the meter the second. The meter then switches one interval late, or to a committee that never took over.

**Chosen: only the first unpublished interval may adopt.** An operator votes for an amendment in `k` only when it has all
totals before `k`. Every named amendment is then exactly next, one summary is proof, and the case of an ignored amendment
is gone. A handover is 5,933 bytes of JSON with seven operators, and is all that a meter ever fetches. The price is that a
committee with a backlog adopts nothing until it has caught up. For the same reason only the committee in charge may adopt
the next one, so that each handover verifies against the file before it.

## Bulk

A message between workers is at most 2 MB, which is some 21,500 rows. At one amendment an interval, two million meters
would take a day. Amendments name their predecessor's digest rather than only a number, so a decision that names the last
adopts the whole run, and a signature cannot be replayed in another deployment. With seven local nodes and 4 s intervals,
99,900 rows went in five amendments, all adopted by one interval, 5.5 s after the command started.

An amendment could carry the digest of the roster that it makes. Voters would then need the roster in memory and a
rehash for each piece. Instead every change applies to every roster, and the utility's command does the checking that
needs the roster.

## Not slowing the close

A leader that proposes an amendment which too few will vote for loses its view, which costs up to a second, and an
unapproved committee would do that in every interval for ever. So workers tell each other what they would vote for, and a
leader proposes only what five back. No view failed in the run above, which had three adoptions.

A worker's seat (its meters, their pads, its secrets) is built on another thread, and unchanged meters' pads are copied.
For 100,000 meters that took 103 to 409 ms of wall time in 21 samples, from a development build on a machine with a load of
about 90. It has not been measured at two million. Building when the previous interval *opens* would put that work, and the writing of a new
pad cache, at the start of a burst. It is done when an interval is *published* instead, in the lull.

That run also showed two mistakes. Each seat's derivation was one job on a shared pool, so the next epoch's 100,000 pads
competed with a roster change that was due sooner, and work stealing could even run one inside the other. The pool now gets
a block at a time. And the old epoch's pad cache outlived its key file, because every cache was kept until its successor was
written. That is right within an epoch, where the successor is copied from it, and wrong across one.

## A stolen utility key

The utility's signature and the new members' own would be enough to make a well-formed next committee, and a thief can
produce both. So a node votes only for a committee file that is in its operator's key folder, put there by finishing that
ceremony or by `epoch approve`. The roster has no such guard: operators cannot tell a real meter from a planted one.

## Identities stay

Rotating an operator's signing key in place would change its link keys, and the network layer has one identity for each
listening socket. A node would need two networks across the boundary. The keys that open readings are always new; an identity
is replaced by joining as a new operator, which is a path that has to work anyway.

## Under liars

The liars could not have tested a change. Each kept only its newest seat, so during a handover's notice it would have signed its lies for
the wrong epoch. Now it keeps one for each term. None lied about amendments either, so `filibuster` was written from a reading of
the registrar. It found the first two of these; the third needs only an operator that lies over HTTP. Each has a test that failed before its fix.

**Two rival committees stopped the totals for good.** "A leader proposes only what five back" took the liars' word. With two
committees waiting, each approved by four of the five honest operators, every honest leader proposed one, and the liars never
voted. The interval was still undecided after three minutes and 36 views. Now the amendment is left out of every other
view after the first ([it was once every other turn of each leader](simulator.md#handovers)). Leaving it out of all later ones would be simpler, but on links so slow that the first views always
fail, nothing would ever be adopted. A change of the roster is now proposed before any committee, so that it can displace
them. My first test passed on the broken code: it asked for the next interval's totals, which are published around the stuck one.

**Liars kept a large change out.** Peers' messages and the utility's amendments shared one queue of 64, which the liars filled
while the node checked a piece. Of a change in 20 pieces, all five honest nodes refused one with a 503, two of them the eleventh.
Now each has its own queue, and the utility waits for room.

**Liars made the utility give up halfway.** It sent the next piece once three operators had the last. If two of those were
liars, slower operators never got it and refused the next, so the command stopped with half a change handed in. Real nodes on
loopback were too quick to show this; stand-ins with a delay of 300 ms did. Now each operator gets the whole run at its own pace.

No saved reading was lost or counted twice in [the large runs](earlier-results.md#changes-under-liars). Their first round passed too
easily: on a busy machine the test fell behind in making reports, and in three runs of ten it sent whole intervals late and excused
them. The large run now excuses none. Its intervals went from 10 s to 15 with that, which made it easier, so they are now 10 s again.
