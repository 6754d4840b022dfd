# Sends that bunch on a full cell

**Current.** It follows [full cells](full-cells.md).

## The problem

A thousand meters on 37.5 kbit/s have 515 bytes each by the cutoff, and needed 500 with 2% loss. Real processes [lost up to 3% of an interval](bugs/bug-full-cell-loses-to-bunching.md), where the must is 0.5%.

Random sends into a queue of *k* parcels leave the link idle for about 1/(2*k*) of the time, and as many are dropped. A queue of 2 s holds 21 parcels there, and 10 in a cell of half the size. A dropped parcel or deferral costs a probe and its answer. So 3.5% and 7% of the link went to waste, and it had 3% to spare.

## What each change gains

This is the gateway's model, on 60 seeds that nothing was tuned on. Timers were tuned in a separate, smaller model. Each cell has the mean loss, the worst, and how many intervals were over 0.5%. Means of the larger cell are good to about 0.1%, and of the smaller to 0.2%. [The patch](../experiments/cell-moments-and-bytes.patch) has every row.

| | 1,040 meters on 39 kbit/s | 480 on 18 |
|---|---|---|
| before | 0.52%, 3.4%, 18 | 2.41%, 6.2%, 53 |
| only a `POST` and its empty acknowledgement | 0.16%, 1.6%, 2 | 0.73%, 4.0%, 22 |
| only a stretch from half of the window, and retries over half of the time left | 0.66%, 4.4%, 20 | 2.19%, 6.0%, 52 |
| only a last try, 2 s before the cutoff | 0.50%, 3.4%, 18 | 2.41%, 6.2%, 54 |
| **all three** | **0.03%, 0.9%, 1** | **0.41%, 3.5%, 15** |
| only a new moment after a collision, in intervals 7 to 12 of five cells | 0.71%, 2.0%, 15 of 30 | 1.64%, 3.8%, 28 of 30 |
| **all four, which were built,** in the same intervals | **0.02%, 0.1%, none** | **0.02%, 0.2%, none** |

Only the bytes gain by themselves. The rest needs slack to work with.

## Fewer bytes

A confirmable `POST` is 3 bytes shorter than an observing `FETCH`. Every gateway already answers it with an empty acknowledgement of 32 bytes, once it has taken the parcel, and sends the receipt later. A deferral took 43. On a full link that was believed without tags or checks, so the acknowledgement can stand for it. No message is new, but that one has gained a meaning.

| the acknowledgement lacks | so |
|---|---|
| a wait | The meter works out what the gateway would have said: the cutoff, twice the time since the close, and 30 s. |
| a token | Message ids are mixed with 16 bits of the token. A blind forger needs 32,768 tries on average, which take 220 s of this link. |
| a sign that the link is full | The gateway holds receipts for a `POST` only while the link is busy. A stock client on an idle link is served as before. |

An internal review found that the first version took any id since the oldest unanswered request. Ids rise by 100 a second, so 30 guesses would have done. Only the last request's id counts now.

**Cost.** A CoAP proxy's own acknowledgement is believed too, which widens [a limit](bugs/bug-deferral-is-checked-once.md). Gateways from before this change send receipts into the window's gaps again. That pairing was not played.

| not built | 1,040 meters | 480 | why not |
|---|---|---|---|
| Tickets of 4 bytes, as relays have, and no second version or count: 30 bytes less | 0.14%, 1.3%, 1 | 0.29%, 2.1%, 10 | It changes the wire format. |
| the same, with the first three changes | 0.02%, 0.2%, 0 | 0.05%, 0.8%, 1 | |

No token would save 4 bytes more, but nothing would then guard refusals against a blind forger.

## Even moments

A meter's moment came from its secret and never changed, so a cell that bunched badly did so in every interval. **A meter on a full link now draws a new moment whenever its first copy meets silence,** and keeps one that works. That is random, and says nothing of its reading. It is kept in memory, so a boot undoes it.

These are 500 whole devices with their own moments, for ten intervals, on twelve seeds:

| | lost in the first interval | in the last five | worst of those |
|---|--:|--:|--:|
| fixed moments | 0.42% | 0.14% | 2.4% |
| new moments | 0.42% | 0.02% | 0.2% |

**Real processes have not played this.** A scenario gives each reading's moment, and draws it anew in each interval. So the lab shows a cell's first interval again and again.

Moments from the meter's number were tried too, without the other changes:

| rule | the cell's numbers | 1,040 meters | 480 |
|---|---|---|---|
| multiples of the golden ratio | consecutive | 0.11%, 0.4%, 0 | 0.10%, 0.6%, 1 |
| | every 144th | 1.30%, 3.8%, 38 | **10.3%**, 18%, 60 |
| Each run of 32 numbers has one meter in each 32nd of the window, in a new order each interval. | consecutive | 0.10%, 0.3%, 0 | 0.22%, 2.3%, 7 |
| | a random half of a run | 0.13%, 0.8%, 1 | 1.18%, 5.0%, 36 |
| | every 144th | 0.49%, 4.3%, 12 | 2.24%, 7.1%, 50 |
| | random | 0.24%, 1.9%, 7 | 2.19%, 5.2%, 51 |

The golden ratio fails on some strides. The runs are never worse than chance, and with the first three changes consecutive numbers lose 0.03% in both cells. But no function of the number can help random numbers, such as the lab's. And a moment would then tell something of the number to one who cannot read the datagram. So neither was built.

## What else was tried

These are from the smaller model, on 500 seeds. It gave 0.49% and 2.1% for the old rules.

| | 1,000 meters | 500 |
|---|--:|--:|
| the best timers that a search found, with the old bytes | 0.21% | 1.35% |
| The gateway also holds deferrals until it sees the link idle. | 0.19% | 0.98% |
| the best timers with the `POST` | 0.015% | 0.27% |
| the same with held acknowledgements | 0.018% | 0.24% |

We expected more of held deferrals, since they fill gaps and are never dropped. But they are a tenth of the load, and the longer silence delays each retry.

If all meters of such a cell send within 8 s, that model loses 33%, and lost 41% before. The link is far below what `gridsum mesh` asks for a burst.

## On real processes

These are `scripts/benchmark mesh --trials cell-37`, with a rotation, a liar and a dead operator, but fewer than its twelve intervals. Three committees and a compiler shared three cores. *After* is a debug build with the first three changes, from before the review's repair. Lost are living meters' readings.

| | seed | lost of 1,000 in each interval | of 500 | datagrams a reading | questions |
|---|--:|---|---|--:|--:|
| 968bdc65 | 21 | 3, 10, 1 | 36, 10, 23 | 2.8 | 23% |
| after | 21 | 0, 0, 0, 0, 0, 1, 1, 0, 0 | 15, 13, 0, 2, 0, 1, 0, 12, 3 | 2.1 | 16% |
| after | 22 | 0, 2, 0, 0, 0, 0, 1, 0, 0 | 4, 3, 0, 0, 13, 5, 5, 13, 3 | 2.1 | 16% |

The last two columns include the 900 s after the last cutoff, which weigh more in the shorter run.

**The cell of 1,000 meets the must of 0.5%, with no growth,** and misses the aim of none. The cell of 500 loses 1.0% on average, and was over 0.5% in 11 intervals of 18. That is more than the model's 0.41%, and we did not find why. A capture of one window showed only parcels, probes and their answers, and three early receipts.

All three records still fail the check, since [a few receipts come too late](bugs/bug-lost-receipt-waits-on-full-cell.md). `cell-50` was not played again. Its link is not full, so only its message ids have changed.
