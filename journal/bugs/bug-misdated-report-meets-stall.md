# A misdated report that leaves after its cutoff can count, beside a liar and a stall

**Open.** Whoever holds a meter's clock back, restarts it and replays old times to it can have it sign later energy for an earlier interval. If a stall has put off that interval's decision until then, one lying operator can have that counted. Keep meters' clocks set.

**Found by** the review of [fresh times](../fresh-times.md), by reading. It then needed neither a restart nor a replay, and held for withdrawn readings too.

**Cause.** The meter took a report after the cutoff to be harmless, and sent it to fetch its rejection. But [liars can get a late report listed](../../docs/threat-model.md) until the decision.

## What is mended

A reading that nothing has dated, or that was withdrawn before it was signed, now leaves with zeros for its signature. Nodes check no signature after admission, so it still gets `late`, as one run on real nodes showed. And a reading is not dated if the floor shows that its cutoff had passed when it was complete.

| option | why not |
|---|---|
| Send nothing. | The rejection is what tells a user of a slow clock, and every reading is promised an answer. |
| Only poll for the rejection. | A gateway is polled by the parcel's digest, and must have had the parcel. |
| Deal 0 Wh in its place. | Two dealings with one interval's pads show their difference. |

An internal review broke the first design. A floor that is too high had cost nothing, since it dates everything. Now three operators that boot 17 minutes ahead would have voided a meter's readings for eight hours. So a meter whose clock and floor disagree asks with a nonce, and a ceiling overrules the floor.
The first repair then waited for that answer for ever, and a meter that three retired keys had lied to never drew the refusal that leads it to the handover. It now waits until the cutoff by its own clock.

**Cost.** 1.1 KB of flash. If a liar passes a void report on, honest nodes call its signature bad, and it may get no rejection. If a second process sends a reading in the seconds before the first withdraws it, and dies before its receipt, the first is told `conflict` of a reading that counted.
A reading that was sent and then withdrawn is still sent signed, since its receipt may say `saved`.

## What is left

After a boot the floor is whatever was replayed. Within one boot, withheld times let it fall behind by a 32nd of the uptime. Only a nonce bounds either.

**Tried.** [With fresh times at every cutoff](../../experiments/meter-attempts.patch) the expected failure passes, and five of 88 other tests of dating and thin links fail. A mesh of 200 meters on 15 kbit/s loses a reading. A meter that reaches only two operators is not counted, which spreads [long-cutoff-needs-three](bug-long-cutoff-needs-three.md) to every committee. The other three count requests, or have stand-ins that answer no nonce.

**Tried again,** [with a nonce only after a boot or a long silence](../../experiments/meter-second-attempts.patch). A report cannot exist before its reading, so each `saved` receipt and each note of custody renews the ceiling for nothing. The expected failure passes, and a running meter asks no more than before. But 15 other tests of the core fail, some only because their stand-ins answer no nonce.
The boot is the dear part. A backhaul that returns with the power loses 189 of 1,000 readings where it loses none, and a full cell that starts together 312 where it may lose 5. Plain power cuts would so cost more than the attack, which takes the clock, the network, a liar and a stall. It was not kept.
A meter cannot ask only before a late report, since a held clock and replayed times look just like a short outage.

Operators that listed no late report would need three witnesses for each, and liars could then drop more than today. That was not built.

**Test.** `later_energy_is_not_signed_after_the_cutoff_either` and `operators_whose_clocks_were_ahead_at_a_meters_boot_cost_it_no_reading`. The first used to count any report that left, and now counts those whose signature verifies. The review checked that. `nor_after_a_boot_at_which_old_times_are_replayed` is expected to fail.
