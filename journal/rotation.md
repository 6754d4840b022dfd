# Rotation without a meeting

**Current.**

## The problem

Keys that are never renewed make every old report a target. But a rotation took the utility as host, a telephone call and 42 typed codes, so it would seldom have happened, and
the utility could refuse it. The roll call only tells operators whose cards they have. When nobody joins, the adopted committee file says that already.

## The choice

| how the files travel | verdict |
|---|---|
| a relay, hosted in turn | Every operator needs another open port, and a timer needs to know whose turn it is and its invitation. |
| the node runs the ceremony over its links | New messages and a state machine in the process that must not stop, for a task that comes monthly. |
| each command leaves its files with its own node, and fetches the others' | **Taken.** One route that serves three files. The plan follows from the cards, so nobody hosts. |

The steps and their checks are the ceremony's own. A card must also equal its member's entry in the committee file, or one operator could move its address without anyone seeing it.

## What attacking the design changed

- **A rotation has a key of its own.** With the ceremony's key, a rotation that a liar held open would share it with the ceremony that replaces the liar, and finishing one would erase the other's.
- **Refusing to start is not enough.** A liar can hold back its signature until the others meet to replace it, and then release it. So every step checks again that no ceremony is open.
- **One run takes up one plan.** Otherwise a member that kept changing its card would make the others keep a file of secrets for each.
- **A replayed card only stalls.** Its owner does not find its present key in that plan and never signs, and a committee needs every signature.
- **A later ceremony started from the last one's exchange folder,** and a rotation leaves none. Nodes now note every adopted committee, so any operator can host from its own folder.
- **A host could name its own key as the utility's.** The plan marks a new key, and now also tells operators to have the utility confirm it.

The timer goes by the calendar and not by the epoch's age. An age needs the history from the network, and seven machines could disagree on whether it has passed.

## What is left

One operator can stop rotation, and a thief of an identity keeps its place through one. Each has an alert, and a ceremony with a roll call is the remedy for both.
An operator with workers on several machines must still copy the new secrets to them.

## Reference

These details hold for version 0.3. [The manual](../docs/operating.md#rotation) has what a user needs of them.

It leaves the operator's signed files where its node serves them, and fetches the others' from their nodes. Each operator makes the plan for itself, and takes only cards that
match the committee file. The nodes then [hand over](../docs/operating.md#epochs) by themselves. The utility has no part in it.

| if | then |
|---|---|
| a ceremony is open, or its committee is not adopted yet | A rotation neither starts nor finishes, since it would void that one. The message names the file to remove if the ceremony was given up. Nor does a node sign for a finished one while its operator has a ceremony open. A rotation that is open holds up no ceremony. |
| an operator has workers on other machines | `rotate` says when to copy the new `keys/epoch-N-*` files to them, and gives its signature only once each has the secrets. So no rotation leaves a worker behind. Copy them again when it has finished, for the committee file: the node signs for the handover once each worker has derived its pads. |
| one operator lies, or stays away | There is no rotation, and the others see whom they wait for, or who signed two cards. `GridsumEpochOld` fires after 45 days. [Replace it](../docs/runbooks.md#change-the-committee). |
| a thief has an operator's identity, and can answer at its address | It can take that operator's place unheard. The true node is then a member of an epoch whose secrets it lacks, and `GridsumSecretsMissing` pages. |
