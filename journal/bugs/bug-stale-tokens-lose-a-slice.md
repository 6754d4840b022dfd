# A worker with an old copy of the tokens refused its slice's uploads

**Fixed.** A worker on another machine that had an old copy of its operator's settings answered a new gateway with 401.

**Found by** reading what was left of [added-worker-lacks-tokens](bug-added-worker-lacks-tokens.md).

**Cause.** Each worker read its own settings, and divided its memory among their tokens when it started.

**Fix.** Each second the lead sends its list of tokens over its link to each further worker, which then takes just those. The worker keeps the list for its next start, and logs that its own settings differ. [The design](../inherited-settings.md). A stale copy still fails `node --check`, and pages.

**The first fix** had the worker ask its lead's `/healthz`, and take those tokens beside its own. A review found three holes. It did nothing, and said nothing, if that port was out of reach. A revoked token lasted wherever a copy named it. And without TLS an older list could be replayed. The link is one that the worker needs anyway, and is authenticated and encrypted.

**Test.** `a_worker_with_an_old_copy_of_the_settings_takes_its_leads_tokens`, which also restarts the worker while its lead is down, and revokes a token at the lead alone.

**Cost.** A new message in peer protocol 9. Tokens that a worker's copy lacks share 32 MiB beyond `upload_memory_mib`. A token that only a further worker's settings name no longer works.
