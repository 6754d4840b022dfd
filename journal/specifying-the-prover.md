# Specifying the prover: a valid report can still give its reading away

**Current.**

**Problem.** The wire format gave the range proof's verifier, and of the prover said only that it may draw its randomness differently, as long as a repeated reading gives the same bytes.
The easiest way to meet that is a generator that starts from one secret for every proof. Every such report verifies. But two of them then share the mask of `A`, so their difference
is a sum of known points, one for each bit in which the readings differ. [A test](../tests/python/test_prover.py) finds it with two tables of 6,561 points, from the reports alone.

Our own prover never had this fault, even with a fixed seed, since its masks also depend on the transcript and the witness. The document did not say so, and so a vendor could not know that it mattered.

## Options

| option | why not |
|---|---|
| Have operators detect it. | They see one report at a time, and would have to run the attack on every pair. A guessable seed cannot be detected at all. |
| Ask only for "secret, fresh randomness". | Nobody can test a meter against that. And a true generator makes a second report after a power cut, unless the first was stored. |
| Derive each mask by a plain hash of the seed and its number. | It is shorter to specify. But our prover would no longer give the library's bytes, which is its best test, and a fault in one challenge would use the same masks for two answers. |
| **Specify what our prover does, and require exactly that.** | Chosen. A meter is then right if it reproduces a vector, and no format changes. The price is that a vendor needs ChaCha20, and one more STROBE operation than a verifier does. |

The report's nonce and the signature's were already specified as formulas. They are now in the same table of what each secret must depend on, and of what is lost if it does not.

## Is the document enough

[A meter in Python](../tests/python/reference_meter.py) follows the document's steps with the document's names, and gives both reports of the vectors byte for byte, with every value on the way. It uses none of the Rust code.
The same person wrote the steps and that meter, having read the Rust prover, so this shows that the steps are complete and right, and not that a stranger finds them clear. For Merlin, STROBE and ChaCha20 the document relies on their own specifications.

The 28 refused reports are judged twice: by real rounds, for the answer that a meter gets, and by a verifier in Python, for the check that fails. The second was needed because a round says only `invalid` for three of the checks.
