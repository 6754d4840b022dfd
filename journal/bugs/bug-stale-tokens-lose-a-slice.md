# A worker with an old copy of the tokens refuses its slice's uploads

**Open.** A worker on another machine that has an old copy of its operator's tokens refuses new gateways' uploads for its slice. After a change of tokens, copy the settings to every machine. A stale copy fails `node --check`, and pages after ten minutes.

**How it showed.** It is what is left of [added-worker-lacks-tokens](bug-added-worker-lacks-tokens.md).

**Cause.** Each worker reads its own settings, and divides its memory among their tokens when it starts.

**Not fixed.** The lead could send its tokens' hashes to the others. That needs [a new message, a copy on disk](../inherited-settings.md), and shares that change while the server runs. It was not tried.

**Test.** `a_worker_with_an_old_copy_of_the_settings_takes_its_leads_tokens` is expected to fail.
