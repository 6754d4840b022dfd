# ceremony-forgets-options: the ceremony is given a certificate and a register, and tells the node of neither

**Fixed.** `ceremony join --dir` took `--authority` and `--register`, and wrote settings without `[tls]` or `register`.

**How it showed.** In a pilot each operator had to add both by hand. Without the second, every row waits for a person, and no meter is ever disowned.

**Cause.** The settings were made from the card alone.

**Fix.** A first ceremony notes both in `ceremony.toml`, which `node.toml` inherits, whether it is held by a relay or by files. It says so if a node still lacks either, as with the installed settings, which it cannot write. [Why another file](../inherited-settings.md).

**Test.** `the_node_serves_the_certificate_and_reads_the_register_that_join_was_given`.

**Cost.** One more file in the operator's folder.
