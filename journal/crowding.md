# Crowding

**Current.**

**Problem.** [A full network lost readings](bugs/bug-late-forwards-fill-network.md) that it could have carried. A meter stops only on tags, and tags wait behind the forwards.

## Reference

**A relay** (`aggregator/src/relay/crowding.rs`):

1. A peer is *behind* for 8 s after it confirms a forward while its oldest group has waited 1 s beyond three of its least round trips.
2. A round is *crowded* for 3 s after `2f` peers were behind while one of its reports had waited 1 s for a quorum. If it is at its cutoff, it stays so until it has its list.
3. A crowded relay gives up a group that has waited 3 s for a quorum. Its round then stays crowded.
4. A crowded worker says *the word* in its tags and notices. It answers copies and polls at once, and relays no question, unless the report is certified or its meter wants a note. After the cutoff a probe gets the word even then.
5. No true backlog or wait is stated as the word.

**A meter** that shares no link and began over 12 s before the cutoff (`meter/src/exchange/crowding.rs`):

1. One word makes it send plain copies at random times, in place of probes. It takes `f + 1` words if a quorum hold the report, if its last resort has begun, if the first came in the last 12 s, or on a mesh's timetable.
2. The last resort and its repeats stay until `f + 1` operators have said the word.
3. It goes on until `f + 1` hold the report, and `2f + 1` hold it or have been sent it. With `f + 1` holders it stops sooner only if an operator that was sent it is silent.
4. Whatever tags say, it asks `f + 1` operators by half of its time.
5. An operator that says something else is made a relay, once. `f + 1` of them end these rules, and after the cutoff one does.
6. Its first probe leaves within 18 s of the cutoff, and the others 12 to 18 s apart.
7. A report that has drawn the word is no sign that the meter's own link is full.
