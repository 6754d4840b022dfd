# leavers-token-to-former-url: the token of an operator that has left goes to every URL that it ever had

**Fixed.** If an operator moved and later left, a reader that asked about an epoch before the move showed its token at the URL that it had given up, and trusted an authority that it had replaced.

**How it showed.** In an attack on [token-to-former-url](bug-token-to-former-url.md). Operator 1 moved in epoch 1 and left in epoch 2. A request about interval 0 brought its token to its first URL.

**Cause.** `Reader::is_given_up` looks only at the cards in force. By reading, so does Python's `_is_given_up`, and so both readers also trust an authority again that an operator had replaced before it left.

**Fix.** Both readers go by the operator's last card in any epoch that has begun. In Rust, a URL that is on an operator's own card in force is no longer withheld because another's card names it too. The page binds each token to a key and a URL, and asks only the committee in force.

**Test.** `a_url_that_an_operator_gave_up_before_it_left_is_not_shown_its_token` is the reproduction. It and `test_what_an_operator_gave_up_stays_so_once_it_has_left` failed without the fix.

**Cost.** None.

**Attack.** Both readers and the page were read, for an operator that leaves, comes back, or takes another's URL. Nothing was found.
