# posing-authority: one operator's certificate authority could pose as the others

**Fixed.** Where operators were their own certificate authorities, a lying one that was also on a client's path could pose as the others, take that client's tokens and deny published totals.

**How it showed.** The liar's `ca.pem` had a second authority, for the others' hosts. The guide's check reads only a file's first certificate.

**Cause.** Every certificate in the joined file was trusted for every host. Nothing tied an authority to an operator.

**Fix.** A card names its operator's authority by hash, or names none, which means the public ones. Readers, gateways, the office, a rotation, a node's probe of itself and Python trust only that.
The joined file is now only where they find the certificate.

| another road | what closes it |
|---|---|
| a liar's card has another's host | Trust goes with the operator that is asked, and not with the host. Two authorities share no connection or session. |
| a URL passes to another operator at a handover | In Python, the earlier holder's card gets no token of the later one's. Rust chose tokens by card already. |
| an authority that was replaced, because it was stolen | A reader trusts the operator's card in force, also about an earlier epoch. |
| junk in the liar's part of the file, which stopped every client from starting | Each certificate is read by itself. |
| posing as a gateway or the office, to a meter or a gateway that was given the joined file | Those servers have an option of their own, `--utility-ca`. A meter takes no `--ca`. |
| a redirect | None was ever followed. |

A browser cannot be told whom to trust for one host, so the page is as before, and its guide still says not to import the file.

**Test.** `one_operators_authority_does_not_pass_for_another_operator` failed before. The others in its file, `a_connection_to_one_operator_is_not_taken_for_another_at_the_same_address`,
`what_a_liar_puts_in_the_file_of_authorities_spoils_no_others`, `over_tls_a_stranger_is_not_trusted_and_each_operator_sees_its_own_token` and tests/python/test_authorities.py cover the other roads.
In the first reproduction the liar now gets no token, and the reader says that the certificate is from an unknown authority.

**Cost.** A member takes 33 bytes more in a committee file and a handover, or 1 with a public certificate. That is 231 of the 8,192 for seven, and the ceremony counts them. Every fingerprint changes.
An operator makes its certificate before the ceremony, and all its workers have one authority. [A new authority](../../docs/runbooks.md#a-new-authority) takes a ceremony, as a new URL does.
Once five operators have replaced theirs, a reader needs a later committee file.

**Attack.** Another reader went through each client's choice of authority and token, and the cards in a ceremony and a rotation, and found no way to pose as an operator whose card names its own. That was only read.
Three roads were run, and were open: [a liar's unfinished line](bug-liar-spoils-next-authority.md), [a former URL](bug-token-to-former-url.md) and [a gateway's first file](bug-gateway-keeps-first-authorities.md).
The guides were followed on simulated machines, where the certificate had to become a step of its own. The tests that changed with the cards are as strict as before.
