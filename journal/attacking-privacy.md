# Attacking the short report's privacy

The attacker had two operators, the utility and the network, and in some trials the meter's signing key. It learned no reading of a sound meter, and could test no guess. This is no outside audit.

## What broke

Both need a fault in the meter, in something that the two runs of a report share.

- [One flipped bit between two tries gave the signing key away.](bugs/bug-damaged-key-signs-again.md) It is fixed.
- [One fault in deriving a pad can open readings.](bugs/bug-pads-derived-once.md) It is a limit, which the guide to porting had understated.

## What was run, and held

- **A right guess under a stolen signing key,** a new test of whole rounds. It went to the present row and to a former one, by delivery and by fetch, with two liars' passes and a restart. All five honest operators passed it with the true tag, and none with one bit of that wrong.
- **The masks that a coalition lacks,** a new test. For the first and the last coalition of 4, 7 and 10 operators, in 200 industrial reports of one interval, none repeated, and every bit varied.
- The existing tests of spying pairs and faulty meters. On real committees, the thief of all seven keys, and the search of logs, metrics and errors for secrets.

## What was only read

| tried | why it fails |
|---|---|
| Two readings under one mask | The nonce covers the keyset, header, pads and witnesses. The keyset fixes the committee's size. |
| A mask of format 3 beside one of format 4 | Their hashes have other tags, and an upgraded meter does not sign an interval again. |
| One reading in two totals, across the upgrade | A new node reads no report of format 3, and refuses a folder that has unfinished ones. |
| A former row that copies one of the victim's keys | Keys and pads come from one slot, and both keys are in the label. |
| Two rows that one signature fits | A former row exists only if its class or signing key differs. |
| Reaching the masks with no signature | A report counts as signed only after a check, the operator's own pass, or `f + 1` passes in that slot. |
| A share that was not checked | It is taken only of what the operator or a quorum has passed. |
| Summed shares of a smaller set | One function chooses the sets, once, from whole tallies. Pieces only cut that list. Signing on others' word releases no share. |
| The time of a check | A failed proof skips the commitments. That shows the verdict, which the pair knows beforehand. |
| Logs | No new line prints a report, share or pad. Masks and differences have no `Debug`, and the difference never leaves the verifier. |

No timing was measured, and the statistical bounds were not worked out again.

## The tests that the short report changed

| test | verdict |
|---|---|
| `thief.rs` | As strict. It tests guesses against `d`, since `C_0` no longer holds the reading, and still shows that the attack works with the nonce. It looks for every 16 bytes of the hidden part, where it had half. |
| `secrets.rs` | As strict. `d` is public by design, and it now looks for three parts of the proof, and the other offsets. |
| `what_any_f_operators_hold_fits_every_reading` | It shows less, as it must: the other reading's mask exists, but is no longer just as likely. Nothing in it checks that masks are wide, which the new test of masks does. |
| the keyring's dropping of exchange keys | Rightly deleted. They are public, and the label needs them. |
| `verify/tests.rs` | Stricter: passes now spare only the signature. |

[The attack on the range](attacking-the-range.md) has the others.
