# An attack from outside

**Partly replaced.** Vetting stands. Credit is gone, since [a node takes uploads only with a token](mirror.md). The limits on the utility's key are gone, since [it changes nothing without five operators](certified-changes.md).

Someone who had not written the system attacked it, from its documents, its source and running committees. The attacker could be the
utility, a gateway, a hacked meter, or strangers on thousands of addresses. A win was to read a home, keep readings out, stop the totals, take a
node's memory or threads, move the deadline, or fool a reader.

Nothing read a home, moved the deadline or fooled a reader. Eight attacks on availability worked, and they had two causes:
**a share for each address,** when addresses are cheap, and **no limit on the utility's key.**

Each figure is from one to three runs, with seven nodes with default limits on loopback, sharing seven cores with the attacker.

## What worked

| attacker | attack | before | now | test |
|---|---|---|---|---|
| forged addresses | 100,000 junk parcels at a gateway, 75 MB | 484 MB went out to the operators | 55 MB | `a_flood_from_forged_addresses…` |
| one overheard parcel | as many copies, each with two tickets spoiled | 555 MB | 36 MB | the same |
| 2,500 addresses | eight connections each, with an empty upload every 2 s | A reader gave up after 35 s. A gateway could not have connected either. | served at once | `a_crowd_that_keeps_every_connection_busy…` |
| as many addresses as readers have places | one reading connection each | Ties went against the highest address, so a newcomer could be the one closed. | the oldest goes | `readers_with_one_connection_each…` |
| hundreds of addresses | fill the uploads' memory or threads | A gateway had one address's share, and its uploads were cut off. | shares go by credit | `a_crowd_that_fills_the_memory…`, `a_crowd_of_newcomers_does_not_starve…` |
| the utility's key | amend without end | Every node kept 2.5 million more rows each interval, for good, and would load them again after a restart. | 500,000 rows between consents | `the_utility_alone_cannot_grow_the_history…` |
| the same | 8,192 rows, in new districts whose names sort first | Every real district fell off the roster. | invented ones fall off | `a_district_keeps_its_size…`, and in Python |
| a thief of that key | keep 128 changes waiting | The handover that revokes the key found no room, and never had a turn. | it has both | `a_thief_with_the_utility_key…`, `nothing_that_waits…` |

The first three were run against real nodes, before and after. The rest were found by reading, and shown by their tests. The rate of the
utility's attack is worked out from the limits, and no node was run out of memory.

### Junk at a gateway

Only operators can check a ticket, so a gateway sent everything on, seven times. Its defence was four parcels a second for each address while its link was
full. That did nothing against forged addresses, and starved honest meters behind one NAT.

| option | verdict |
|---|---|
| a key between each meter and its gateway | Gateways would hold secrets, and meters would be tied to them. |
| check the meter's signature | It takes the roster and a signature's time. Tickets are not signed, so the second attack remains. |
| have meters prove their address, as with CoAP's `Echo` | It changes every meter, and a few thousand real addresses do as well as forged ones. |
| send to one operator first | That one may lie, and a copy can keep just its ticket. |
| ask the operators, for 48 bytes each | **Taken.** Junk now costs under half of what came in. |

Asking always would add a round trip to every reading. Asking once the link is seen to be full would let the first second of a flood queue up seven seconds' worth,
or far more if the way in is the wider. So 4,096 parcels may be out on trust, and only a reading that is saved gives its place back. That accounts for 20 MB of the
55 above. A replay is saved too, so each meter gives back, or passes vetting, only three times in an interval.

The shares by address are gone, and the test that asserted them now asserts that one address can send a hundred parcels into a congested gateway.

### Credit

A limit for each address assumes that the attacker has few. One IPv6 customer can have 65,536 of our /64s. What a stranger cannot make is a meter's first report with a good
ticket, so a caller is credited with each that it brings, and threads, memory and connections all go by that. It needs no setting, where a token needs seven operators to act.

A full server used to close nothing while nobody hoarded, so that an honest crowd would wait and not cut off gateways. Credit now tells gateways apart, so the
oldest other connection goes after 3 s. A first version spared any address with a credit of 256, or a token. But credit adds up over eight intervals, so a tenth of the
meters could have earned that for every place; and a token can be shown from any number of addresses.

### The utility's key

Changes by the utility can only take cover away, so nobody had asked how many it may make. A limit for each interval would only slow it down, and one on the roster's size would miss
rows that change nothing. So the limit is on rows since the operators last signed anything. A roll-out of two million meters needs 25 consents to be vouched in any case.

## What did not work

| attack | result |
|---|---|
| A hacked meter replays its good ticket in uploads of 4,096 copies, from 20 addresses, from 15 s before the cutoff. | 12 million copies went to six nodes. All 120 readings counted, 79 of them sent in the last 4 s. The totals came 1.4 s after the cutoff, and nodes grew by 100 MB at most. |
| One-byte datagrams, 290,000 to 470,000 a second at each of three nodes, while a fourth is unreachable. | All 10,000 readings counted, by datagram and by upload. |

The first two runs of the replay saved none of the 79. They seem to have been started after the cutoff, by a timer that shared a Python interpreter with 120 attacking threads. The run above starts them from outside.

These were only reasoned about, and came to nothing: giving a home's row the utility's own signing or exchange key, and reusing its commitments or proof; enrolling another number with a home's keys;
rival committee files that differ only in their signatures; subtracting statements for bills; and answers that are old, early, from another epoch or about another district, in
the Rust, Python and browser readers.

The attacks that had worked on `a3596da` were ported to the present formats:

| attack | then | now | test |
|---|---|---|---|
| move a home in with 49 invented meters | its reading | the district is refused | `the_utility_alone_cannot_read_a_home` |
| jam the door with questions about past intervals | 9,950 of 10,000 late | none late | `questions_about_past_intervals…` |
| the same with a liar and 49 meters | a home's reading | It needs the jam, and a quarter of the district. It was not played again; the test holds it. | `whoever_controls_delivery…` |
| 65,000 responses that are never taken | 13 GB | 145 MB more at most, and cut off | `responses_that_are_never_taken…` |
| jam six, and have the seventh serve old totals | "Verified" | the true latest; with the six stopped, exit code 3 | `one_liar_cannot_pass_off_an_old_interval…` |

## What is left

- The utility's key can still stop a district's totals, and with 500,000 rows a third of the districts of two million meters. Restoring them takes consents.
- Its invented meters may also behave as hacked ones. That is a quarter of two million on top of a hacked tenth, and the deadline has not been measured so.
- A node forgets credit when it restarts. Until a gateway's first upload is through, only a token sets it apart.
- More than 15,000 new connections a second delay whoever is not connected yet. A flood that fills a link is still beyond a process.
- Lying operators were not played anew. [The liars](liars.md) and [the simulator](simulator.md) are the evidence there.
