# common-token-to-former-url: the common token still goes to a URL that its operator has given up

**Fixed.** A reader with one token for all operators showed it at an operator's former URL when it asked about an earlier epoch.

**How it showed.** In an attack on [token-to-former-url](bug-token-to-former-url.md). A request about interval 0 brought the common token to the URL from which operator 1 had moved.

**Cause.** `WorkerSource::get` withholds only the operator's own token. The common one is a default header of the client. The Python reader has no common token.

**Fix.** The reader's clients have no default token. Each request gets the operator's own or else the common one, under the same condition. The page, by reading, has no common token and asks only the committee in force.

**Test.** `a_url_that_an_operator_has_given_up_is_not_shown_the_common_token` is the reproduction, and failed without the fix.

**Cost.** A mirror that stays at such a URL, and demands tokens, refuses those readers too.

**Attack.** Each request of the reader was read. Those for handovers now have no token, and need none. Uploads go only to the committee in force.
