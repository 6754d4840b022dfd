# Losing every reading, with every light green

**Current.**

Someone trying gridsum as a new operator let the certificates expire. To repeat it I ran four nodes with certificates that had just expired,
and 60 meters that sent over HTTPS. The same run is now a test, with Prometheus and Alertmanager on the shipped files.

| with no meter able to connect | before, after nine intervals | now |
|---|---|---|
| `/readyz` | 200, "ready" | 503, "its certificate has expired" |
| warnings and errors in the log | none | the expiry, the failed call to itself, "readings are being lost" |
| metrics that showed it | `refusals_total{reason="handshake"}` at 11, which no rule read | coverage 0, the district silenced, the expiry, TCP unreachable |
| pages | no rule could fire, and nothing would have delivered one | three, at a webhook, each later resolved |
| the cure | new authorities, and a new file for every client | `gridsum certificate --renew`, with the same processes and clients |

Every alert had asked whether the committee worked, and it did: with nothing to verify, the nine closes took 38 ms each. Only `gridsum status`
complained, because it could not connect either. With a closed firewall in front of the gateways it would have said "No total is late".

## Alarm on the result, and explain with the cause

| option | why not, or why |
|---|---|
| Alert on failed handshakes | Any stranger can cause them, and it covers one cause of many. |
| Alert when `answers_total{answer="saved"}` stops | It is one node's view, counts retries, and knows no districts. |
| Read coverage off the newest signed totals | Chosen. It covers causes that nobody has thought of, two liars cannot move it, and the page, `status` and the metrics agree because they share `protocol/src/outage.rs`. |

The price is that it speaks only after an interval has been lost. So the two causes that can be seen coming have alerts of their own: the
certificate, and a node that is not where its card says.

The system's own statement is the wrong figure. It counts only the districts that are in its total, so it would show a district that is merely too
small as lost. Coverage adds up the districts' figures.

Two definitions of "too small" were written at the same time. Mine also called a refused district too small if 90% of it had reported, so that
49 of 50 meters would page nobody. The other asks only whether it would have been published had every meter reported. That one stayed: it needs no threshold, and a
district that loses its total to one meter does need someone to act.

The thresholds (90% overall, a fall of two points from the day's median, 21 and 3 days) are judgement. We have no real fleet's losses to fit them to.

## An authority that is kept

[The first design](the-door.md) threw the authority's key away, so that no thief could sign for another operator's host. That made every
renewal a new file for every client, which nobody would do in time.

| option | clients' files | a stolen server key is good for | why not, or why |
|---|---|---|---|
| A certificate that never expires | once | ever | Nothing revokes one. |
| Pin the keys in the committee file | none | the epoch | Browsers, curl and proxies cannot use it, and a new key takes a ceremony. |
| The node renews by itself | once | ever, as the thief gets the authority's key too | Expiry would then protect nothing. |
| Keep the key, and constrain the authority to its hosts | once | a year at most | Chosen. The key can stay with root, or off the machine. |

Name constraints have a trap: a kind of name that they do not mention is not constrained, so an authority for a DNS name could sign for any IP address.
Each authority therefore mentions both kinds. A test signs for foreign names and addresses with the real key, and another has curl
read the result, since OpenSSL also applies constraints to the common name. As before, a dishonest operator can hand out an authority with no constraints.

## What makes a node unready

An expired certificate does, and so do ports or a scheme that contradict the card. Refusing to start would be louder, but such a node still votes,
and may still take datagrams, so stopping it would spend one of the two faults for nothing.

A failed call to its own address does not. A load balancer that routes by `/readyz` would never let the call through, and some NATs do not
loop back. It pages instead. The call also proves less than it seems to, as it may never leave the machine, so `gridsum status` now tries UDP
from wherever it is run. `/healthz` names the worker in a header, or the call would be content with any node at that address.

## What went wrong

Debian's Alertmanager would not start once unpacked, as Prometheus does: it reads its templates from a fixed path under `/usr/share`.
`scripts/alertmanager` gives it a mount namespace.
