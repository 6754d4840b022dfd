# release-cannot-be-packed: the lab's completions panicked

**Fixed.** `scripts/package` failed, since `gridsum-lab completions zsh` panicked.

**How it showed.** Eight of the eleven tests in `tests/packages` failed, in [an attack](../attacking-the-office-journal.md) on something else.

**Cause.** When the relay became the lab's default, the group `datagrams` went, and `fleet --linger-ms` still named it as a conflict. clap checks such names only with debug assertions, which dependencies are built without.

**Fix.** `--linger-ms` requires `--batched`. The tests then showed that the guide to the archive did not name the anchor among the services, and that their own machine lacked its user.

**Test.** `tests/packages`, which writes every program's completions.

**Cost.** None.
