# One place for an operator's settings

**Current,** but [tokens now change without a restart](reloading-tokens.md).

A pilot added a second worker and [lost half of its readings](bugs/bug-added-worker-lacks-tokens.md), since the new file lacked the gateway's token. The certificate had to be copied by hand too.

| option | why not, or why |
|---|---|
| The ceremony copies the first worker's tables. | Right on that day only. The next token goes into one file, and the loss is back. |
| The first worker sends its tokens to the others over their link. | It needs no copy on other machines. But it is a new message, a worker that starts while its lead is down needs them on disk, and a token that is taken back lingers there. |
| A gateway falls back to the first worker. | That worker cannot check tickets of another slice. |
| **A file may inherit from another.** | Chosen. Nothing is copied on one machine, and a folder that is copied whole brings it along. |

A copy on another machine can still go stale, so workers compare a tag at `/healthz`. A plain hash of the tokens' hashes would let a stranger try guesses of a token that someone made by hand, so the tag is keyed with the operator's secret.
It shows only whether two sets are equal. So the check of a further worker also fails between an edit and the first worker's restart, and says so.

**A stale copy loses no reading.** A further worker [goes by the tokens that its lead lists](bugs/bug-stale-tokens-lose-a-slice.md), so the second option was built after all. Each is listed as a keyed tag. A token is taken back by restarting the lead, which then says so at once. The kept list gives way if the worker's own tokens have been edited, so that a token can be added while the lead is down. A copy may lack some tokens. They get one share of their own, since to divide the memory anew would shrink shares that are in use.

**Why `ceremony.toml`.** The plain way to keep `--authority` and `--register` was to write them into `node.toml`. But every script that follows the earlier documents appends `[tls]` and `register` to that file, and TOML refuses a key that comes twice.
An inherited file breaks none of them. It also lets `card` and `contribute` keep their options before `node.toml` exists. Later ceremonies leave it alone, or a restart before the handover would serve a certificate that no client trusts yet.
