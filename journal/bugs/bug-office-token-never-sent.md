# office-token-never-sent: an office that needed a token got no statement

**Fixed.** If the office took uploads only with a token, no gateway could reach it.

**How it showed.** By reading: the link to the office had no way to send one.

**Cause.** The link rightly withholds the operators' token, and had no other.

**Fix.** `gridsum gateway --office-token-file` gives it the office's. Meters hold no tokens, so they reach such an office through a gateway.

**Test.** `a_gateway_shows_its_token_to_an_office_that_needs_one`, which fails without the fix.

**Cost.** None.
