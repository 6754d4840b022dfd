# Standing calendars

**Current.**

## The problem

Each billing period took 11 commands among five organisations, and a folder passed from hand to hand. Nothing recorded what an operator had signed, so
only its care kept it from signing two calendars for one week. People who approve the same picture every month also stop looking at it.

## The choice

An operator approves a standing file once, and its node signs whatever that file makes. The signed calendar is unchanged, so no meter or office had to change.

| who carries the signatures | verdict |
|---|---|
| the chain of changes | A calendar proves itself. It would compete with rows and committees for an interval, and gain nothing. |
| the utility's command, from each node's answer | The least code. But the utility could hold a signed calendar that nobody else has seen, and a node that lost its disk would stay without. |
| the links between nodes | **Taken.** There is one message, the calendar with the signatures so far, and no request. Each node repeats its calendars in turn. |

Nodes could also make calendars with no proposal at all. But meters check the utility's signature, which says that the office is its own, so its command is needed anyway.

## What attacking the design changed

- **One approval could be spent for ever.** The utility could have had twenty years signed in a minute, and a calendar cannot be withdrawn. A node signs 35 days ahead at most.
- **The file named its prices.** The utility writes the file, so it would have chosen the source. The prices are now a setting of the node.
- **A picture of the first period hides a band with a date in 2029.** `review` and `approve` draw every period in which a band names a date.
- **The record of what was signed is in the key folder,** like the participation record, since a data folder may be lost. A damaged record stops all signing.

## What is left

Signing once has a price. If three or four nodes sign a calendar that the others refuse, that period is stuck until people agree on the prices or remove their records.
Letting a record lapse would end that, and the rule with it: two liars can complete a calendar that three honest nodes signed, at any later time.
