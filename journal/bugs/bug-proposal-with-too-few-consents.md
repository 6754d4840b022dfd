# proposal-with-too-few-consents: a proposal could leave without five consents that count

**Fixed.** With `--operator`, or during a handover's notice, `calendar propose` could hand in a calendar that only a few nodes would sign, and so rule out the corrected one.

**How it showed.** In an attack on [liars-strand-calendar](bug-liars-strand-calendar.md). The case of the handover was only read.

**Cause.** The command was content with the consents of those it asked. That is one operator with `--operator`. During a notice it is the outgoing committee, while nodes count only the members of the next.

**Fix.** It proposes only with the consents of a quorum of the newest committee.

**Test.** `a_calendar_that_too_few_would_sign_does_not_block_the_corrected_one` now tries `--operator` too, and did not get its calendar without the fix.

**Cost.** `propose --operator` proposes nothing. During a notice it waits for the handover if fewer than five who stay consent.

**Attack.** By reading the command only, and nothing was found. A pending proposal whose consents cannot be renewed is handed in with those that it had, and it had left with those before.
