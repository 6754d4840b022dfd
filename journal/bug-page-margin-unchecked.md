# page-margin-unchecked: the page takes its reader's word that a district has only homes

**Open.** A reader who ticks the page's box for a district with an industrial meter gets a margin that is far too narrow. The API, the command and Python check the roster.

**How it showed.** It is what is left of [margin-on-readers-word](bug-margin-on-readers-word.md).

**Cause.** A total does not show the classes of its meters, and the roster is too large for a browser.

**Tried.** Not yet for the page. The API now knows, so the page could show a margin only if three operators' APIs give one.

**Test.** `a_margin_is_right_or_withheld_whatever_its_reader_says` is expected to fail.

**Cost.** None.
