# Tokens that need no restart

**Current.**

**Problem.** In a week's trial each new gateway cost seven restarts, and so did each revocation. A restart is one of the two faults that a committee bears, so the seven had to take turns.

| option | why not, or why |
|---|---|
| Reload on SIGHUP. | The operator says when the file is whole. But a node and its mirror are two processes, a container has no `systemctl reload`, and a forgotten signal leaves a stolen token good. |
| A folder with a file for each token. | A damaged file harms only its own token. But tokens in `node.toml` must go on working, so there would be two places, of which one needs a restart. |
| Only `revoked = true` takes a token away. | No cut file could lock anyone out. But the manual has always said to delete the lines, and whoever did so would think the token dead. |
| **Read the settings each second, and take only their clients.** | Chosen. `anonymous_reads` is true by default, so a cut file that was taken whole would open a closed mirror. |

## Half a file

Most beginnings of a settings file are valid settings, with fewer tokens. So a version must be the same in two readings a second apart, and must load as at a start. If it takes a token or a right away, it must also not look cut short:

- It is not empty, and no beginning of the version in use, unless all that it lacks is whole clients. That is just what deleting the last token leaves, so **a cut at exactly that place revokes**, and no rule could tell.
- Otherwise, it has not lost its last newline.

The test cuts a file at each of its bytes. Three cuts, all between two clients, drop the last. A file that was edited further up and then cut at a line's end is not noticed.

A reviewer who did not write this would have dropped the rule, since it can hold a revocation back: an editor may strip the last newline. We kept it, because a full disk would otherwise shut out every gateway. The refusal is logged as an error with its remedy, and has no alert.

## Shares

A node divides its memory equally among the tokens that may upload, so a new one shrinks the others' shares. A semaphore cannot shrink while it is in use. So each gets a new quota with its old number, requests under way finish on the old one, and its connections are closed gracefully within `idle_s`. For that time a token can hold both shares. A version whose shares do not fit is refused whole.

A revoked token [loses what it has under way](bugs/bug-revoked-token-keeps-stream.md), and [clients follow their own files](bugs/bug-tokens-read-once.md). No number is given out twice, and a revoked token's addresses become strangers within ten seconds.
A further worker goes by its lead's list, [as before](inherited-settings.md). A change to its own settings edits that list until the lead speaks again, so a token can be revoked while the lead is down.
