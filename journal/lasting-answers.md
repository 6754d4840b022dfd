# Answers that a later command cannot take back

**Current.**

A signature shows that a thing exists. That it does not exist is only the operators' word, and they learn of a new thing at different moments. So [a history could shrink](bugs/bug-history-goes-back.md). This is the read of a quorum register that lacks its write-back.

| option | holds beside two liars | cost |
|---|---|---|
| Have the test wait | no; it hides the bug | none |
| A mirror answers 503 while its node has signed for totals that adopt what it does not serve | Only if the mark is in the public folder before the signature leaves. The publisher is up to 250 ms behind, and must never hold up a round. | a write on the critical path |
| Show N - 1 until five serve N | no: two liars can make five, and later withdraw | none |
| Wait until three serve N | no: two of the three may be liars | a short wait |
| **Wait until five serve N, or fail** | yes | seven requests |

The last takes no more operators than the five denials did already. A reader cannot write back, but the nodes spread an adoption among themselves, so waiting does the same.

Only what the call itself added is waited for. The office and `roster sync` ask every few seconds, and would otherwise open seven downloads of up to 200 MB each time.

## Where else something is said not to exist

| place | finding |
|---|---|
| `calendar list` | The same race. It waits for five, and marks the list if they do not come. It does not fail, since it is not shown that a newcomer gets every old calendar. |
| `totals --interval K` | All seven are asked before "not published", so the one that has it is found while it is up. |
| `totals`, the latest | It can give K and then K - 1. Both are verified and named, and to wait would withhold totals. |
| a handover, by `Reader::follow` | It takes three that serve it, which leaves four to deny. Only liars can take it back, and then five must deny it. Meters still follow one operator. |
| the audit | It asks for a complete history only if the signed roster does not follow from what it has. |
| Python | It shows no history. It uses the adoptions that hold in an interval, which are a notice old. |
| the page | It reads no adoptions, and counts a denial only from a node whose status has reached that interval. |

A node that is cut off goes on denying. That is [a bug of its own](bugs/bug-cut-off-node-denies-totals.md).
