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

## Reference

These details hold for version 0.3. [The manual](../docs/start.md#host-the-ceremony) has what a user needs of them.

### What a ceremony makes

A committee's keys are made by its operators together. Each works in a folder of its own, and they pass around only
public or sealed files. No machine ever holds all the secrets. The demo and the lab skip this and play every part,
which is why they must never see real readings.

It takes one command from a *host*, one from each operator, and a telephone call among the operators. Any operator can be the host, and so can the utility. One whose keys
are kept offline can [take part by files](../docs/runbooks.md#a-ceremony-by-files) in the same ceremony. To renew the keys and change nothing else, [a rotation](../docs/operating.md#rotation) needs neither host nor call.

With seven operators there are 21 *coalition keys*, one for each pair, whose secret only the other five may have. So
each operator ends with 15, and any two lack the one that hides readings from them.

[`examples/seven-operators.sh`](../examples/seven-operators.sh) holds ceremonies and changes the roster
on one machine, and bills three weeks, in under four minutes.

This makes the operator's keys in `/var/lib/gridsum` (or `--dir`), and a *card* with its name, addresses and public keys. An `https` URL needs `--authority`: the `ca.pem` of
[the operator's own certificate authority](../docs/operating.md#certificates), or `public`. Clients trust only that for this operator. Other operators
will call the same host on port 7200 (or `--peer-address`), and gateways on the port 1000 above that (or `--upload-url`). To run several workers, give a `--url` for each. All must run equally many.

The rest takes a second, and nobody's attention. Each operator makes a few of the coalition keys, and seals each secret to the five who may
have it, with HPKE (RFC 9180: X25519, HKDF-SHA-256, ChaCha20-Poly1305). It opens its own 15 and checks each against its public key, and only
then signs the committee's terms. Once all have signed, it erases the key that opened its sealed files.
A coalition's key is the offered one plus a hash of that, the plan and the coalition, and so is its secret. So a liar that offers another's key, or an old one, spoils nothing. Its folder now has:

    committee.toml, roster.bin           the first committee file and roster, from which all else is verified
    keys/operator.key                    the operator's identity, the same in every epoch
    keys/epoch-0-FINGERPRINT.key         this epoch's 15 secrets
    keys/epoch-0-FINGERPRINT.toml        a committee file that this operator approves of
    keys/adopted.toml                    after a handover: the last committee that this operator's node saw adopted
    keys/epoch-N-FINGERPRINT.adopted     each of those in turn, from which this operator can host the next ceremony
    keys/outgoing.toml                   after a later ceremony: whom a new node asks for the history. It approves nothing
    ceremonies/epoch-0-FINGERPRINT/      its copy of the public files, as evidence
    ceremony.toml                        `register`, and [tls] for the certificate beside --authority
    node.toml, node-1.toml, ...          settings for each worker, never overwritten. The others inherit from
                                         the first, and that from ceremony.toml. There is no node.toml
                                         if /etc/gridsum/node.toml names this folder's key

Publish `epoch0/committee.toml`, and have each operator publish the fingerprint that its own `join` printed. That file is the only thing
that a meter or an auditor has to trust. To connect to operators that are [their own authorities](../docs/operating.md#certificates), readers and gateways also need
those operators' `ca.pem`: collect them, and publish `cat */ca.pem > authorities.pem` beside it. Nobody has to trust that file, since each card names its own.

Key files have mode 600, and a node refuses to start if others can open one. No command prints a secret, and no error
quotes a key file. The node must be able to write to `keys/`, or it cannot erase old secrets.

**After a crash, run the same command again.** That holds for `host` and `join`, at any point, and after either has waited in vain
for `--wait` (24 hours). The URL and the codes stay the same.

### Which plans are refused

A plan is refused by the host's command, and again by each operator's, if:

- two operators or workers share a host and port, or two operators a name;
- a URL has a character other than letters, digits and `-._~:/[]`;
- the handover would be over the 8,192 bytes that all firmware follows. If every meter is built for more, the host and each operator add `--allow-long-handover`. Even then no card may be over twice as long as the median;
- two districts of the first roster differ only by case or spaces;
- the first close is more than a day ago.

The host's command also refuses a first close that is not on a whole interval of UTC, such as 00:07. With `--allow-off-grid`, for
hourly intervals in India say, operators see it marked in the plan.

### Workers on other machines

A worker without the new keys would make its operator one of the two faults. So in a later ceremony, `join` and `sign` say when to copy `keys/epoch-N-*` to an operator's further workers, and give its signature only
once each of them has the secrets. They ask each at its present address, with `--ca` if it has a private authority. Where they cannot, because the keys are offline or a worker is down, copy the files and add `--keys-copied`.

### Where a later ceremony starts

Anyone can write a committee file that names the true committee as its predecessor. Only a signed summary proves that it was adopted. So two rules
keep a host from slipping in a committee of its own as "the epoch before":

- **Finishing a ceremony approves the one committee that it made,** and nothing else.
- **An operator takes part only if the plan follows the committee that its own node saw adopted last.** The node notes that in `keys/adopted.toml`.
  Keys that are kept offline need a copy of that file.

A newcomer has no history to check against. In the roll call, those who stay read out the first committee's fingerprint, and it compares that with its own screen. Their codes depend on it too.

Only those who stay have checked the roster's past, and the host could invent a committee of its own, with its meters. So **an operator takes part only if three of the seven stay,** which is one more than may lie.
With fewer, it must hold `gridsum roster show` against its register itself, and say `--take-utilitys-word`. A register never blocks a later ceremony, or one stale row would give the utility a veto.
The node holds the roster that it inherits [against its register](../docs/operating.md#meters-that-the-register-disowns) from its first start.

All text in a plan may be an attacker's. Names are shown with escapes and cut at 100 characters, and an address may have 300. The last lines before the
roll call say what changes, and give the warnings, in the program's own words.

### Why nine digits are enough

The host writes the plans, so it could search for two that share any short fingerprint. The codes therefore also depend on a random
*nonce* from each operator. Its card commits to the nonce, and it reveals it only after noting on disk which plan it has taken up. The
host must choose the plans before it can know their codes. Seven digits are a hash and two check them, so **each false card has one chance
in ten million**, however fast the attacker's computers are. Another try needs the operators to start over by hand, so be wary of a
host whose ceremonies keep failing. [The journal](roll-call.md) has the alternatives.

| a hostile relay that | achieves |
|---|---|
| substitutes a card, or shows operators different plans | The roll call fails, before any coalition key is made. |
| shows a second plan after a crash | It is refused, and the operator says so. |
| changes a file, or replays an earlier ceremony's | It is refused and not kept: each is signed for one plan. |
| stalls | The operator sees whose file it waits for. A running committee is not affected. |
| floods | It is cut off at 1 MiB a file, 512 MiB for the roster, and 64 MiB for all earlier committees. |

### When something is wrong

Exit code 1 means that somebody's file is wrong or missing, and the message says whose.

| the message | who did it | what to do |
|---|---|---|
| the plan differs | the host or its relay, unless a code was typed under the wrong name | stop; compare `ceremonies/*/plan.toml` with the other operators |
| your register does not confirm the first roster | the utility, unless the register is out of date | stop; have the utility explain each row |
| the relay sent a wrong ..., or over ... bytes | the relay, or the network | tell the host; run it again |
| still waiting for ... | those named | fetch their files, or ask them to take the step |
| did not sign this ... for this plan | anyone on the way; often it is just an old file | have it sent again |
| signed a contribution that seals a wrong secret to operator N | the author, under its own signature | replace the author |
| signed a contribution with an unusable key, or the wrong keys | the author | replace the author |
| signed two different contributions | the author; the two signatures prove it | replace the author |
| signed two different cards for this rotation | that member; the two signatures prove it | unless it lost its rotation's key, replace it |
| this is no first ceremony | the host, unless most operators are meant to change | stop; see [where a later ceremony starts](#where-a-later-ceremony-starts) |
| signed other terms | the signer, or it saw another plan | compare fingerprints again |
| the plan does not follow epoch N | the host, unless your node is behind | let your node catch up; if the message stays, stop and tell the others |
| the plan does not hold the card that this folder made last | the host used an old card, or someone else took the seat | start again |

Only the operator that a secret is sealed to can see that it is wrong, so the others have its word against the
author's. Either way one of those two is at fault, and nobody has signed anything that can be used: a committee file
needs every member's signature. To start again, the host uses a new exchange folder, and operators add `--start-over` to `join`, once. Every plan gets other keys.

One operator can block a ceremony by doing nothing. A running committee is not affected by that.
