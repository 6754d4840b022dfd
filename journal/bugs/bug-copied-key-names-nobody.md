# copied-key-names-nobody: one liar stopped a ceremony by copying a key

**Fixed.** One operator could offer another's coalition key as its own. The ceremony stopped, and the honest author was as suspect as the liar.

**How it showed.** All six honest operators were told only that two coalitions had the same key.

**Cause.** The design assumed that a copier lacks the secret. But an operator is given most of the others' secrets before it must contribute.

**Fix.** A coalition's key is now `K + hG`, where `K` is the offered key and `h` a hash of the plan, the coalition and `K`. Its secret is shifted by the same `h`. To hit a given key an author would have to invert that hash.
An honest author's key is still secret and random, since `h` is public and depends on no secret. A liar can still make a key whose secret its friends know, but it could give them any of its secrets anyway.

**Test.** `a_copy_of_anothers_key_with_its_true_secret_stops_no_ceremony` fails without the fix. The first reproduction now passes.

**Cost.** All operators of one ceremony must run this version. No format changes. A copy without its secret is now refused only by the five who should get that, which is enough, since a committee needs every signature.

**Attack.** The shift was reviewed by reading. Two members see `K` and `h`, so the shifted secret is exactly as hidden as the offered one. `h` depends on no other author's offer, so no author moves another coalition's key.
To offer a key that is related to a hidden one, a liar would have to seal its secret to honest members. To make two of its own keys equal takes some 2^126 hashes.
