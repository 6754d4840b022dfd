# added-worker-lacks-tokens: a new worker refuses the gateways' uploads

**Fixed.** A worker that a ceremony added had none of its operator's tokens. Its slice's readings were lost if they came through a gateway, and `node --check` passed.

**How it showed.** A pilot went from one worker to two as the ceremony told it to. The next intervals counted 56 of 110 meters, with 401 in the gateway's log.

**Cause.** Each worker's settings stood alone, and nothing compared them.

**Fix.** A further worker's file inherits the first one's. The check, and each minute the running worker, compare a tag of their tokens with the first worker's, so `GridsumUnreachable` fires for a stale copy or for settings that were written before. [The options](../inherited-settings.md).

**Test.** `an_added_worker_takes_the_tokens_of_the_first_and_the_check_fails_if_it_would_not`.

**Cost.** One more request a minute from each further worker. A worker on another machine needs a fresh copy of the settings after each change of tokens.
