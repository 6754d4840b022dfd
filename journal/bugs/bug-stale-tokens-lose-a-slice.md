# A worker with an old copy of the tokens refused its slice's uploads

**Fixed.** A worker on another machine that had an old copy of its operator's settings answered a new gateway with 401.

**Found by** reading what was left of [added-worker-lacks-tokens](bug-added-worker-lacks-tokens.md).

**Cause.** Each worker read its own settings, and divided its memory among their tokens when it started.

**Fix.** Every 2 s a further worker asks its lead's `/healthz` which tokens may upload, and takes those beside its own. [The design](../inherited-settings.md). A token that was taken back still works wherever a copy names it, so a stale copy still fails `node --check`, and pages.

**Test.** `a_worker_with_an_old_copy_of_the_settings_takes_its_leads_tokens`.

**Cost.** One request every 2 s from each further worker. Tokens that its copy lacks share 32 MiB beyond `upload_memory_mib`. A worker that starts while it cannot reach its lead's port for uploads lacks them until it can.

**What a review found, by reading.** A worker that cannot reach its lead's `upload_url` still has the bug, and says nothing. A revoked token lasts there as long as that does. Without TLS, whoever is on the path can replay an older list. None of this has been played.
