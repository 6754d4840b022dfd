# token-to-former-url: a token went to a URL that its operator had given up

**Fixed.** A reader that asked about an earlier epoch showed an operator's token at that operator's former URL. If its certificates were public, whoever had the name now could take the token.

**How it showed.** After a handover in which operator 1 moved, a request about interval 0 brought its token to the old URL. In Rust it did so even if another operator's card had that URL now.

**Cause.** The token went with the old card. A public authority vouches for whoever has a name, and not for an operator.

**Fix.** Where the public authorities are trusted, no token is shown at a URL that the operator's card in force lacks, or that another's has. An operator that has left is still shown its token at its last URL.

**Test.** `a_url_that_an_operator_has_given_up_is_not_shown_its_token` and `test_a_url_that_an_operator_with_a_public_certificate_has_given_up_is_not_shown_its_token` are the reproduction. Both were seen to fail without the fix.

**Cost.** A mirror that stays at such a URL, and demands tokens, refuses those readers.

**Attack.** Two other ways to the former URL were run, and both brought a token there: [common-token-to-former-url](bug-common-token-to-former-url.md) and [leavers-token-to-former-url](bug-leavers-token-to-former-url.md). A suspicion that was not run: a liar whose new card names an honest operator's URL has the Rust reader withhold that operator's token for earlier epochs. That rule went with the second fix.
