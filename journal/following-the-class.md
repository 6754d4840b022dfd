# Following the roster's class

**Current.**

## The problem

A report names its class, and counts only if the roster agrees. A meter never reads the roster, so [a changed row silenced it](bugs/bug-new-class-silences-meter.md).

## The options

| option | why not |
|---|---|
| Advise a new key. | Nothing stops a utility that changes only the row. |
| Have `roster` refuse a new class under the same key. | Firmware changes its class in that way, and the utility's program cannot tell the two kinds of meter apart. |
| Let `init` change the class. | Someone must still go to the meter. And each reading that waits is signed anew, though its first report may have counted, so its receipt could wrongly say that it did not. |
| **Turn to the other class when a report is refused for its own.** | Chosen. There are only two. |

## Reference

`class.json` lists the intervals at which the class changed, so an earlier reading keeps its report to the byte. Every process reads it under the folder's lock. If it is lost, the next refusal shows the class again.

| the refusal comes from | the class changes from |
|---|---|
| three operators, under their keys | that interval, if it is the newest, fits the other class and has not changed class twice. Otherwise as below. |
| any server of a meter that has a gateway, if that is its last word when the try is given up or 2 s before the next close, and no other holds the report; or the responses that `response` is given | the interval after the newest reading. A gateway proves nothing, so the first report may count. |
| anyone else | never |

Two reports of one reading in two classes have [independent masks](../docs/cryptography.md), and are [no evidence](../docs/wire-format.md) against the meter. A false refusal is put right by the next true one. So is a change that was dated by a clock far ahead, which in the first version held up all later ones.
A meter [never goes below its key's class](bugs/bug-lower-class-silences-meter.md). Firmware sets its own.
