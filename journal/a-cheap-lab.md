# A cheap lab, and pads in lanes

**Current.**

## The problem

The lab limited every large run. A profile of cc2582cd gave 800 µs for a report, of which 250 searched for the witness and 340 derived the meter's pads. Twenty million reports would have taken 34 minutes of eight cores.
A wiped node needed 165 µs for each meter's pads, so with twenty million it would have waited 8 to 19 minutes.

Figures below are from an AMD EPYC with AVX-512 IFMA that other work kept overloaded. Old and new ran side by side or in turn, so trust the ratios.

## Reports, rosters and pad caches

Every byte stays as it was. The files of 200,000 meters have the same hashes before and after, and a test compares rows, ticket keys and reports with a real meter's, for committees of 4, 7 and 10.

- **The witness** is searched for once for each digit, and kept.
- **Pads and public keys** come from a table of 484 KiB for each coalition's key, with a meter in each lane. The encoding of *twice* a point needs no square root, and 512 meters share its inversion. The tables' addresses depend on the secrets, so they are in `gridsum-fixtures`, which `scripts/check-programs` keeps out of `gridsum` and `gridsum-meter`.
- **An operator's pad cache** comes from the same tables. That replaced two ways of making it.

| µs of CPU for a meter, medians of three | cc2582cd | with those |
|---|--:|--:|
| a report | 398 | 152 |
| the roster and one operator's pads | 124 | 26 |

We had guessed that this would be enough, but a report was at 0.38. So **signatures** come from the same table too, for which the lab repeats four lines of the signer. A report then took 107 µs against 394, which is **0.27**, and the roster with one operator's pads 25 against 124.

Flawed reports, and all of the simulator's, still get their pads from the meter library's `Dealer`.

What is left of a report is the meter's own prover: half for its three commitments, and most of the rest for hashes. We left it, since it needs a second prover or a way to give the real one wrong commitments, and the firmware has little flash to spare.

## The fleet at play

The profile's advice was to verify a sample of the receipts. That would have let a wrong one pass, so we did not.

The joined signatures of a group of 16 were already verified only once in each process. But **that does not divide among machines**: each part of a fleet has some member of nearly every group, and so verifies them all. At twenty million meters in 50 s that is 25,000 groups a second on every machine.

Now a verifier takes up to 64 receipts that are waiting, and checks their unknown signatures in one weighted sum, with the points decoded and added in lanes. The weights are hashes of the whole batch. The single check multiplies by the cofactor too, so the two agree. If the sum holds, the signatures are remembered. If not, nothing is, and each is checked alone. Either way every receipt then goes through the meter library's exchange, with its own path.

| µs of CPU for a meter, 200,000 relayed in 12 s, one run each | before | after |
|---|--:|--:|
| one part: verifying | 25 | 17 |
| one part: all | 58 | 47 |
| four parts: verifying | 72 | 28 |
| four parts: all | 147 | 86 |

**That misses a third.** The rest is the exchange's own hashes, the kernel, and fixed costs that so small a run does not hide. Each receipt's path is now climbed twice. Skipping groups that another thread has begun would save that, but members arrive together, so most would then be verified alone. The same sum with `curve25519-dalek` would by our estimate only have halved the cost of a group.
The fleet's memory is unchanged, at about 1 kB for a reading and 110 bytes for each meter of the whole scenario.

The stand-ins of `scripts/benchmark-cores` used to verify one receipt in 251. They now verify all.

## A node's pads

`operator_pads` doubles one meter's key in one lane, shares that among 15 secrets, and takes a square root for each pad. `operator_pads_all` has a *meter* in each lane.

| for eight meters and 15 secrets | steps | |
|---|---|---|
| Yao's method, as for one meter | 252 doublings, and 78 additions for each secret. Each reads and writes eight buckets under masks. | The profile's prototype, which took 0.38 of the time. |
| **A signed comb, with four tables of 16** | 260 doublings and 80 additions for the tables, and 52 additions and 13 doublings for each secret. Each addition only reads. | Chosen, on the count of steps. We did not time the two against each other. |

| a wiped node with 300,000 meters, on four cores, two runs each in turn | cc2582cd | now | ratio |
|---|--:|--:|--:|
| it is ready, s | 8.3, 7.9 | 3.3, 3.2 | **0.40** |
| all its CPU until then, µs a meter | 98, 94 | 36, 34 | 0.37 |

The target was 0.5 and the aim 0.3, for a million meters. **The aim is missed,** and neither a million nor AVX2 was timed. Tables with `z = 1` would save another 7% of the products, by our count.
A meter whose report comes before its pads still takes the old path, since one key would leave seven lanes idle. So do the rows of a former roster.

Two traps turned up.

- **One meter could have spoiled its neighbours' pads.** A roster may have the identity as a key. In the prototype its zero went into the shared inversion, and so into every result in its lane. It is now replaced under a mask, and `doubles_of_products_in_every_lane` fails without that.
- **The compiler made the choice from a table into masked loads.** All lanes have the same secret, so each mask is full or empty, and a processor might skip an empty one's line of the cache. With the blend's operands exchanged, every entry is loaded whole. That costs 7% more instructions, and the times above are from before it.

`experiments/secret-steps` finds the same instructions and addresses for three sets of secrets with IFMA. Before that exchange, `experiments/secret-timing` found no secret branch or address with AVX2 or in the portable code. Digits, products, inverses and encodings are in buffers that are wiped.
