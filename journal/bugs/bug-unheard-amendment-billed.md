# unheard-amendment-billed: an office that could not hear of amendments billed a thief's statement as exact

**Fixed.** While the office could not fetch amendments, it took statements by the roster that it last knew. A stolen key that had been replaced, or a meter that had been removed, then got an exact invoice for the whole period.

**How it showed.** In an attack on [replaced-key-heard-late](bug-replaced-key-heard-late.md), whose fix judges a statement again once the amendment comes. Invoices that were written before that were wrong, and not marked.

**Cause.** The office did not tell "there is no further amendment" from no answer.

**Fix.** It stores how far it knows the roster: to the end of the notice, from when a quorum last said that they have no further adoption. It calls for no later period, and takes no statement of one.
That is in the database, so it goes back with a restore. Meters keep what has no receipt, and are estimated meanwhile.

**Test.** `a_thief_gets_no_exact_invoice_from_an_office_that_cannot_hear_of_amendments`, which fails without the fix.

**Cost.** **If three operators are out of the office's reach from some hours before a period's end, its statements wait** until five answer. Meters keep some 68 days. The log says why, and `GridsumStatementsMissing` fires.
There is one small write in each interval, and one more read for each batch of requests.

**Attack.** With real nodes, an old office and a new one both learn how far the roster holds, after a handover and beside a dead operator. By reading, a meter keeps a statement that is refused for this reason.
If [totals stall for longer than the notice](bug-short-notice.md), an amendment can still be adopted for an interval that the office counts as known. The statement is then judged again, as before.
That [showed later](bug-amendment-after-a-stall.md), and is fixed.
