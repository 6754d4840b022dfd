# Nodes that waited for a hung register did not say so

**Fixed.** New nodes whose registers hung held up the totals, and nothing named the register. They now say why they wait. **The wait itself stays,** since [a node that went on would let a home be read](../unread-registers.md).

**Found by** an independent test of the fix of [first-round-outruns-register](bug-first-round-outruns-register.md). The registers of three new nodes took the connection and said nothing. There was no total 27 s after the cutoff. `gridsum status` blamed an unpublished interval, the logs were silent, and `gridsum_register_failing` was 0. The runbook said that totals go on.

**Cause.** A regression of that fix. Only a read that had returned was reported.

**Fix.** From its start until its first check, a node gives the register as its reason in `/readyz` and `gridsum status`, logs that once, and sets `gridsum_register_failing`. [The runbook](../../docs/runbooks.md#a-register-has-never-been-read) has the steps.

**Test.** The fourth node of `nor_any_home_while_they_have_never_been_read` has a register that hangs. It must say so, the other three must publish without it, and it must become ready once the register answers.

**Cost.** Before d2edd06a these nodes published on time, with [nothing disowned](bug-unread-register-gives-cover.md). Now three of them delay totals until a register answers. A hung download is given up after 300 s and tried again. A hung mount holds the node until it answers, or the node is restarted with another register.
