# An error gave its reason twice

**Fixed.** `gridsum-meter` repeated why it refused a CSV's header. Five other errors were built in the same way.

**Found by** an internal review that turned other projects' bug reports into set-ups, and played them on real committees.

**Cause.** They quote their cause, so that it is shown where the chain is not, and have it as their source too.

**Fix.** The programs leave out a cause that the error before it ends with.

**Test.** `the_reason_for_refusing_a_header_is_given_once`.
