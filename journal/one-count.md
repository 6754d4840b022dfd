# One count: every enrolled meter gives cover

**Current.**

## The problem

While the utility could change rows alone, the roster could not be trusted, so [vouching](vouching.md) kept a second roster inside it: a flag for each
meter, a size for each district, moves that waited, and consents to settle all three. Each statement carried four figures, and three implementations had to agree on them.
It still leaked. A new home's meter could be enrolled among 50 of the utility's, and a budget of 500,000 rows was all that kept one key from filling every node's memory.

Now no row is adopted without five operators. The roster is then as good as a consent was, and the second roster has nothing left to say.

## What went, and what stayed

A statement has two figures, and is 16 bytes shorter. The roster of an interval is two rules in place of a record of five fields for each meter.

| question | choice | why |
|---|---|---|
| Does the registry forget a removed number? | No. It keeps the last district. | Otherwise removing a meter and enrolling it elsewhere is a move that no node would recognise as one. Only signers need this, so the Python client forgets. |
| What if an adopted change passes the limits on districts or meters? | What comes last in the roster's order is left out. | Honest operators never sign such a change. But refusing to apply one would stop every node for good, and a total function costs two lines. |
| Is coverage measured against those enrolled? | Yes. | That was a hole while the utility could remove meters alone. Removals now need five registers, and stop at 5% of a district until a person approves. |

## A node keeps one roster

Each change left a whole roster on every node's disk for as long as its lists were kept, so that auditors could fetch it. One changed row cost 73 bytes for every
enrolled meter: 146 MB at two million, in each interval. On version 0.2.0, twenty changes of one row among 20,000 meters left twenty files and 28.6 MB on each node.

| option | why not |
|---|---|
| Keep the newest few, and derive an older one on request. | A request of 100 bytes would cost a pass over two million rows and 146 MB of memory, and anyone may ask. That needs a queue, a cache and a limit. |
| Keep the newest few, and refuse the rest. | It is code for files that nobody reads. |
| **Keep only the first.** | Chosen. |

The plan was the first option. Searching for the callers showed that there are none: `gridsum audit`, bundles, `roster show`, the office and the Python client all fetch the first roster
and derive the rest, since they must not take it on the signers' word. The files were left over from before they did.

## A home learns its district

A report names no district, so a meter is told `saved` wherever the roster puts it. Five operators who trust a wrong register could put a home in a district of 50, and it would never know.

| option | why not |
|---|---|
| Put the district in the ack. | One signature answers up to 32 reports, and the name would lengthen every meter's datagram in every interval, to say what seldom changes. |
| Have the meter fetch its inclusion proof. | A meter may reach only a gateway, or speak only CoAP, and operators may ask readers for a token. |
| **The audit of a receipt names the district, and compares it with the one given at `init`.** | Chosen. It changes no format, and the district is verified from the history. |

The price is that a home which never audits is never warned. It is a warning and not a finding, because the totals are right, and districts are sometimes renamed or split with good reason.

## Grounds in the audit

A reader demands both a certificate and a signed summary for each adoption, and follows the summary. Meters and the page read only handovers, which carry no certificate. The Python client's test
gives it a certificate of all seven with no signature on the summary, which it must refuse.
