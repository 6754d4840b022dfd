# A false predecessor

**Current.**

## The problem

The utility could take over the committee alone. It invented an epoch 1 with operators of its own, and invited the real operators to a routine rotation "after" it.
Finishing that ceremony approved two files: the new committee, and its predecessor, so that a newcomer would know whom to ask for the history. The nodes then voted for the invented one.

The plan did mark every operator as `NEW`. But only the names on cards had a limit, and those of members who leave had none. One of 5 kB scrolled the marks off the screen.

## The choice

One kind of file had two meanings, "vote for this" and "talk to these". They are now two files, and that alone closes the hole.

A ceremony must also start from the committee that the operator's own history has adopted last, or the marks in the plan compare it with a fiction.

| where that comes from | verdict |
|---|---|
| the last committee that the operator approved | Approved is not adopted. A ceremony can come to nothing. |
| the command asks the committee over the network | It needs authorities and tokens, and fails for keys that are kept offline. |
| the plan carries the handovers' proofs | It would serve newcomers too. But the utility can leave out the last one, and has to fetch them. |
| the node notes each adoption in its key folder | **Taken.** It is the operator's own verified history, and one small file. |

An operator outside the last committee that it knows of hears of no later handover. It is held only to the epochs that it knows. A committee that follows a false
predecessor can never be adopted, so this costs nothing.

## Text

Limits in the committee file's format would have to be kept by every verifier, and would not cover a file that does not parse. So text is limited where it is shown.
Escaping was there already, and was not enough: a run of spaces imitates new lines, and an honest-looking roster of thousands of districts scrolls as well as a long name does.
The warning of a low coverage was printed *before* the roster. So what changes, and the warnings, now come last and hold no text of anyone's choosing.

We also found that a parser's error quoted a hostile file's bytes, escape sequences included. Errors are now cleaned and bounded where the programs print them.
