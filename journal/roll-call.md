# One command for each operator, and a code short enough to read aloud

**Current.**

Tried as a newcomer would, [the ceremony](ceremony.md) took 51 commands and four rounds of files, and every rotation repeated most of
it. Its one safeguard was 64 hex digits that nobody wants to read out. Worse, a wrong `--fingerprint` printed the plan with its own
fingerprint and asked for it, so an operator under attack was told how to get past the check.

| seven operators | before | after |
|---|--:|--:|
| commands of the ceremony itself, in all | 37 | 8 |
| for each operator | 5 | 1 |
| with a certificate and a start for each node | 51 | 22 |
| a rotation, with `epoch propose` | 38 | 9 |
| rounds of files that people pass on | 4 | 0 |
| compared between two operators | 64 hex digits | 9 digits each way |

A relay removes the files. It runs at the utility, which is the party that most wants the readings, so the question was how short the
comparison can be when the adversary writes the plans and carries every message.

## How short

Two plans are enough for an attack. Four operators get one with three false cards, the other three get anything, and the first
committee then has three seats of the utility's, which open every reading. The utility chooses both plans and can vary its own keys
freely, so it needs a collision and not a second preimage: the square root of the work. The numbers below are calculated.

| option | read aloud | the attacker needs |
|---|--:|---|
| the fingerprint cut to 7 digits | 7 digits | about 4,000 hashes; a test does this search |
| cut to 80 bits | 20 hex digits | 2^40 hashes |
| cut to 160 bits | 40 hex digits | 2^80 hashes |
| 80 bits of a hash that takes a second | 20 hex digits | 2^40 core-seconds, and every operator waits |
| a password-authenticated exchange between each pair | 21 passwords | to guess; but the call must then be secret as well as authentic |
| **commit to nonces, fix the plan, reveal** | 7 digits and 2 to check | luck: 1 in 10^7 for each false card, whatever it computes |

Only the last was built. It needs no round of its own for the commitments, since they ride on the cards, which the plan already covers.

The argument: a false card for B in A's plan passes only if the code that A expects of B is the one that the real B reads out. The
first depends on A's nonce and the second on B's. Whichever is revealed last was unknown when both plans were fixed, and the attacker's
own nonces were fixed with the plans.

It holds only if a nonce serves one plan. That conflicts with the older design's best property, that every step is a function of the
ceremony key and can be repeated: a relay would learn the nonce, drop the connection, and meet the next run with a plan ground to fit. So
the plan's fingerprint is written beside the ceremony key, by a creation that only one process can win, before the nonce leaves. The relay
still learns the outcome before the operators do, and can stall a roll call that it is about to lose. Each further try costs a
`--start-over` by hand, which is why there are seven digits and not Bluetooth's six, and why nothing starts over by itself.

## One code for each operator

The usual design shows everyone the same code and asks "does it match?". That is answered by Enter, and asking for the code to be typed is
answered by copying it. Nor does it notice the operator who is missing from the call, which is exactly the one whose card was replaced.
So each operator is shown only its own code and must type the other six, by name. That is 54 digits of typing in place of one key, once an epoch.

With 42 codes typed in a ceremony some will be misheard, and an alarm that is usually false gets ignored. Two check digits catch every
single wrong digit and every swap of neighbours, and those are simply asked for again.

## Operators that are offline

Revealing a nonce would cost them a fifth round of files. Their cards have no commitment, and the others exchange the whole fingerprint with
them, as before. A utility gains nothing by marking a false card as offline: the victim then asks the real operator for 64 digits, which differ.

## Found on the way

- The first `join` finished again whenever the relay showed it a ceremony that it had completed, to recover from a crash in the last step.
  Finishing also approves the committee, so a replay would have restored an approval that the operator had withdrawn. It now finishes once.
- A parser's error quotes its input, so a relay could have drawn a false plan on the screen with escape codes. Nothing of a relay's is now shown unescaped.
- Refusing every first close off the grid would have ruled out hourly intervals in India, where they close at half past in UTC. Hence the flag.
