# Making 21 keys among seven operators who trust nobody

**Partly replaced.** The keys are still made and sealed in this way. Operators now run one command, and compare short codes in [a roll call](roll-call.md). Passing files by hand remains for keys that are kept offline.

Each pair of operators needs a key whose secret the other five hold. The operators are separate companies, so the
ceremony has to work by passing files over days, and has to say whose fault it is when it fails.

## Who makes a key

A distributed key generation, in which nobody learns the secret, was the first thought and is the wrong tool: five
operators are meant to learn it. The only key that hides readings from two colluders is their own pair's, and its maker
is by construction one of the other five. A dishonest maker can leak or weaken only keys that it would have been given
anyway. It cannot derive its key from an honest one either, since it has to hand over a secret that matches. So one
outsider makes each key, and the ceremony has two rounds: contribute, then sign.

## Sealing

| option | why, or why not |
|---|---|
| `age` | a file format with recipients, streaming and plug-ins, for secrets of 32 bytes |
| seal to the identity key | the sealed files are public, so a key stolen years later would open every old epoch |
| **HPKE to a key made for this ceremony** | 80 bytes a secret, bound to the plan and the coalition; the key is erased by `finish` |

The first two were not built. The post-quantum suite of the same library was left out because the coalition keys are
themselves Diffie-Hellman keys. With seven operators, a card is 495 bytes, operator 1's contribution 2,969, a signature
file 1,758, and the committee file 4,842. All 29 commands together took 0.25 s of user time.

A contribution is a function of the ceremony's secret and the plan's fingerprint. That removed all state between steps,
and with it the honest operator who runs a step twice and seems to have told two stories.

## Blame

Signing the terms is not enough to name an author who hands out two contributions: the operators just end up with
different fingerprints, and each looks as guilty as the next. So each signature file also lists the digest and signature
of every contribution that its signer saw, and two different ones from one author are proof.

A wrong guess: that every bad contribution would be pinned on its author by whoever checks first. The test in which
one operator copies another's public key failed, because an operator who is inside that coalition has no secret to open
and sees only that two keys are equal. The five outside it do name the copier, and the test now says exactly that.
A proof of possession on each key would let everyone tell; it was not worth another format.

A recipient's complaint about a sealed secret cannot be checked by others without revealing its sealing key. It is not
made checkable, since the ceremony is abandoned either way and the suspects are down to two.

## What software cannot check

The utility collects the cards. If it shows each operator a plan with six cards of its own, it is handed everything, and
every signature verifies. So `contribute` refuses to run without `--fingerprint`, which operators must get from each other.
