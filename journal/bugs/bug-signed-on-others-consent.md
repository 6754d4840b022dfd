# signed-on-others-consent: a node signs a calendar that its own files do not make

**A limit.** A node signs a calendar to which five operators have consented, even if its own standing file or prices make another. Beside two liars, three honest operators' files are then enough. So a node's signature does not show that its own operator agreed. To stop a calendar, three honest operators must correct their files before it is proposed.

**How it showed.** It is the price of [liars-strand-calendar](bug-liars-strand-calendar.md)'s fix, and it breaks DB5 of [the list of promises](../../tests/promises/LIST.md), by which a node signs only what its own files make.

**Cause.** `Signer::consider` does not ask the operator's files once there are five consents. A newcomer likewise signs the calendars that were published before it came.

**Tried.** The old rule kept DB5, and let two liars consent and then not sign. Three honest operators were then bound to one calendar and two to another, and no bill could be made for that period. That is worse.
No other rule avoids it. Three honest operators must sign on five consents, since the other two may be down. If those two were only slow, and two of the consents were liars', the liars can complete that calendar at any time. So no other may be published, and only the slow two can finish it.
No calendar is published now that two liars and the same three could not have published before.

**Test.** `a_node_signs_no_calendar_that_its_own_file_does_not_make_though_five_have_consented`, which is expected to fail.

**Cost.** None.

**Closed as a limit.** A calendar's signature shows that five operators consented, and no more. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_node_signs_no_calendar_that_its_own_file_does_not_make_though_five_have_consented` became `a_node_signs_a_calendar_that_its_own_file_does_not_make_once_five_have_consented`.
