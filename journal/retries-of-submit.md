# Telling a retry from the next reading

**Current.**

## The problem

After exit code 3, `submit --wh N` may be [a retry](bugs/bug-submit-again-counts-twice.md) or the next interval's reading. The two commands can be the same to the letter.

## The options

| option | why not |
|---|---|
| Send an equal value as a retry, and another as new. | The network then shows whether two readings are equal, to whoever drops one answer. |
| Refuse until `--interval` is given. | A script that never retries is silent for good, and the same command no longer learns the outcome. |
| Go by the readings that lack a receipt. | A `submit` that is killed after storing its receipt has not told its caller. Its retry would count twice. |
| **Note the interval in a file until the caller is told.** | Chosen. |

## Reference

While `unanswered.json` names an interval, a `submit` without `--interval` sends that interval's reading, whatever its own value. Only then are the values compared.

| value | that reading | exit code | later commands are about it |
|---|---|--:|---|
| the same | has its answer | 0 or 1 | no longer |
| the same | is signed, and meets silence | 3 | still |
| the same | is turned away by the servers, is a day old, is lost, or is still unsigned | 2 | until the next close |
| another | is signed, and meets silence | 1 | still |
| another | anything else | 1 | until the next close |

Code 2 ends a loop that waits for something other than 3. Without it, a meter that submitted before it was enrolled would never send another reading.

A try with `--interval` is noted too, and the last to end with 3 has the note. A try without it that could not be noted, as on a full disk, ends with 2.
The program names an interval in its advice only if it has signed for it, since `--interval` waives the operators' word on the clock.

One case is beyond any rule: a retry that comes after other readings, and after a further close, is the very command of a new reading. It must have the `--interval` that exit code 3 printed.
