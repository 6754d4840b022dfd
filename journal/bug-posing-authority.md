# posing-authority: one operator's certificate authority can pose as the others

**Open.** Where operators are their own certificate authorities, a lying one that is also on a client's path can pose as the others, take that client's tokens and deny published totals, but forge none. Whoever joins the authorities should check that each operator's file holds one certificate, limited to that operator's hosts.

**How it showed.** The liar's `ca.pem` had a second authority, for the others' hosts. The guide's check reads only a file's first certificate.

**Cause.** Every certificate in the joined file is trusted for every host. Nothing ties an authority to an operator.

**Tried.** Not yet. Each operator's card is to name its own authority by its hash, or to say that its certificate is public. That changes the format
of cards.

**Test.** `one_operators_authority_does_not_pass_for_another_operator` is expected to fail.

**Cost.** None yet.
