# A rejection replaced the receipt of a saved reading

**Fixed.** After the class in `key.json` was edited, a counted reading was signed again, and its `conflict` overwrote the `saved` receipt.

**How it showed.** An independent test of the edges of the promises repeated a `submit` after that edit.

**Cause.** The receipt was compared only with a report in the present class, and any receipt replaced any other.

**Fix.** A receipt is recognised in either class, so nothing is sent. A rejection never replaces acks.

**Test.** `a_saved_receipt_outlasts_a_change_of_class_and_any_rejection` fails without the fix.

**Rerun.** The first script passes, unchanged.

**Cost.** Recognising a receipt derives the pads once more.
