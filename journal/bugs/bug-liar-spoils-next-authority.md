# liar-spoils-next-authority: a liar's part of the file of authorities could hide its neighbour's

**Fixed.** An operator could send a `ca.pem` that, once joined with `cat`, hid the authority before or after it from every client. Two liars could so cut gateways and readers off from honest operators.

**How it showed.** The liar's file ended in `-----BEGIN CERTIFICATE` with no new line, or for Python in `-----END CERTIFICATE`. The next operator's certificate was then "from an unknown authority".

**Cause.** A marker begins and ends with five dashes. The liar's unfinished one took the first dashes of the honest one, which was then not found.

**Fix.** Markers are looked for without the dashes that two of them could share.

**Test.** `a_liars_unfinished_line_takes_nothing_from_the_next_authority_in_the_file`, in Rust and in Python, cuts the liar's part at every byte. Both are the reproduction, and failed before.

**Cost.** None.

**Attack.** Only read. No unfinished marker was found that takes anything from a neighbour, in Rust or in Python.
