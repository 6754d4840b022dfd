# The last check of the bad day

**A record.**

Someone who wrote none of the code listed what the brief and the documents promise, and held records of clients to that. [The list](../tests/promises/LIST.md) lacked eleven promises, from CU1 on.
No rule of [the check of the promises](promise-check.md) reads custody, mailboxes, tokens, backups or the answer to an upload, and it cuts no power. [A second recorder and judge](../experiments/last-check/README.md) do.

## What broke

In a trial on 968bdc65, with seed 2, 1,000 played meters and one liar, one interval of 32 [waited for a person](bugs/bug-forgetful-anchor-waits.md) after two blackouts.
