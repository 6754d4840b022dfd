# margin-on-readers-word: the margin rests on the reader's word in the API and on the page

**Open.** A reader who says that a district has only homes gets a margin that is far too narrow if it has an industrial meter. Use `gridsum totals --homes-only`, which checks the roster when it starts, or Python.

**How it showed.** It is what is left of [margin-unchecked](bug-margin-unchecked.md). A command that follows totals also misses a meter that is enrolled after its start.

**Cause.** A total does not show the classes of its meters, and these readers do not hold the roster.

**Tried.** The command and Python now read the roster, which is too large for a browser, or for a request to a mirror. The cure is a signed count of industrial meters in each total, which changes that format for every node and reader.

**Test.** `a_margin_is_right_or_withheld_whatever_its_reader_says` is expected to fail.

**Cost.** None.
