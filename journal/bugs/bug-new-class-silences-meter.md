# The advice for a meter over its class silenced it

**Fixed.** The manual, the office and its page said to enrol such a meter as industrial. After the overlap, all its readings were then refused.

**Found by** an independent test of the clients.

**Cause.** `gridsum-meter` keeps the class with its key, and the roster also takes a new class under the same key, as firmware may use.

**Fix.** All of them now advise a new key, by the runbook for a swap. We did not let `init` change a key's class: a reading that waits would be signed again in the other class, which is two reports for one interval.

**Test.** The office's test of meters over their class demands the new advice. Nothing stops a utility that changes only the row.

**Cost.** None.

**Rerun.** By the new advice the home missed one interval, and was billed 750 kWh for 750.
