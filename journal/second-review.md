# A second review: amendments, and the round's late changes

**A record** of a review of version 0.1. [Tickets](tickets.md) have replaced its suspects and samples, and [certified changes](certified-changes.md) its way of adopting amendments.

A reader who wrote none of it looked for ways to lose a reading, give a wrong answer, leak a reading, or stall for good.

**Read:** amendments, the charter and the history; the node's registrar, docket, tenure, clerk, catch-up, usher and
engine; and the round's door, draft, counting, sheets, lanes and syncing. No wrong answer and no leak of a reading was
found.

## Found and fixed

**1. A gateway that had relayed forgeries lost readings.** After 5,000 of them its debt was at the cap, which left it
room for 128 reports at the door, or none. The rest of its burst was told to try again, which a dead meter cannot. In the
test, a district of 400 readings got no total. The test that should have caught this sent 200 forgeries, and the limit had
since been raised to 2,048.

| option | |
|---|---|
| raise the limits | not built: whoever can send 5,000 forgeries can send 50,000 |
| let time forgive again | not built: [it lost 1,782 readings before](liars.md) |
| check a suspect's newest reports first | not built: readings followed by a little junk would be dropped |
| **queue a suspect like anyone, and check samples from all along its queue** | chosen |

Readings in a sample pay off the debt, and the queue rejoins the others. A queue of over 4,096 whose sample has nothing
new is turned away. With forgeries at all seven doors and 10,000 meters in the last 3 s, nothing was lost, and totals took
1.3 s and 1.0 s on a machine at a load of about 40. The old door's one run took 0.7 s, so this may cost a little: up to 4,096
forgeries must now be checked before a lane ends. (My first bound for the flood test forgot that a sender has two flows,
and failed on the old door and the new.)

**2. Replacing every operator could stall for good.** A worker dropped its links on retiring, ten seconds after its last
total. Newcomers that were down or cut off just then could never get that total, and with it the history. The same would
hold if only two liars stayed on. On real processes, four newcomers that started late published nothing in 180 s. A retired
worker now keeps dialling its successors, who hear it for as long as they need the old epoch.

**3. An old epoch's pads could outlive it:** if the next seat could not be made, or if erasing failed once. Erasing is now
tried until it works, with or without a seat, and one file that fails spares no other.

**4. The page** did not compare a summary's epoch with its committee's, and a pinned link broke at a handover.

## Attacked, and held

- On seven processes: a roster change, a handover and the boundary, with a different pair killed for each, and one of
  each pair back with an empty disk (`tests/epochs/outages.rs`).
- By reading only: the list is a function of the decision, since `Draft::finish` checks every report and an undrawn
  district equals an empty one. `runs_ahead` cannot hold an honest lane, since the slowest follower always has the author
  and three others at or ahead of it. An amendment that some operators have not approved cannot wedge the engine, since
  only the first block is examined.

## Left

- Amendments were not run with liars, at scale, with a crash inside a step, or with several workers under faults.
- The registrar takes all peers' messages from one queue of 64, and answers each request with up to 1.5 MB. A liar might
  crowd it and delay amendments. Not tried.
- A few readings inside a long queue of one sender's forgeries can still be turned away. Suspects also share one line, so
  other floods can delay an honest suspect's samples and shrink its room to 16,384 reports, or to none.
