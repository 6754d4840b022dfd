# slowest-links-audit: on a link under 2 Mbit/s two liars can still outlast the stubs

**Open.** Two liars can hold an audit of two million meters for over two hours, until the stubs are pruned, if the auditor's link has under 2 Mbit/s. Use a faster link, or ask one operator after another with `--operator`.

**How it showed.** On the clock of [slow-audit](bug-slow-audit.md)'s test, with 25 s for a run of stubs, the audit takes over three and a half hours where an honest operator needs 25 minutes.

**Cause.** A download of stubs can only start from the first. So a liar that keeps an honest pace and stops before the end costs a whole download, in each of its turns.

**Tried.** Giving the next turn to whoever has taken least time was worked out. It leaves each liar one long turn, but one that acts slow until then still makes that two hours.
No order of turns can do: at the 128 KiB/s that a reader accepts, two such downloads and the honest one take two hours by themselves. It needs stubs that can be asked for from the middle, in an order that all operators share.

**Test.** `on_the_slowest_link_two_liars_cannot_drip_an_audit_until_the_stubs_are_pruned` is expected to fail.

**Cost.** None.

**Closed as a limit.** Only a reader with a token is promised an answer, and an auditor needs 2 Mbit/s. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `on_the_slowest_link_two_liars_cannot_drip_an_audit_until_the_stubs_are_pruned` became `two_liars_cannot_drip_an_audit_until_the_stubs_are_pruned_even_under_two_megabits`.
