# Keeping the rows that wait

**Current.**

Nodes keep one application, so each day's `roster change` [dropped the rows that waited](bugs/bug-waiting-rows-dropped.md) from the day before.

| option | why not, or why |
|---|---|
| Warn, or refuse. | The utility would have to keep the list itself, and a daily job would stop for days. |
| Nodes merge applications. | The utility signs each amendment for one place in the history, so no node can make the merged one. |
| The command keeps a file. | It is silently absent on another machine, in a fresh container, and for rows that wait already. |
| Mirrors serve the application. | It would publish rows that may never be adopted. |
| **The command reads it back from the nodes, with the utility's token.** | Chosen. It is signed, so a liar can only withhold it or give an older one. The newest answer counts, and three of seven must answer. |

I first took that for the whole fix. But a run is adopted whole or not at all, so the command applies for the rows that pass, waits up to four intervals, and only then hands the others in again.
For that time no node has them. Before, they were still in the day's files. Rows that are carried on are in no file, so a killed command would have lost them.
So it notes the whole beside the key first. I meant the note to count only while the operators held a part of it. The test that kills the command failed: nodes drop an application once it is adopted. Now the note's rows count beside theirs, until a change names their meters.

Taking back the last row needed an application with no rows, or the next change would have fetched it again. Nodes already accepted a change of no rows and never signed for it, so no format changed.

**What is left.** If the command is killed in that wait, and the next one runs where the note is not, those rows must be given again. A key in a folder that cannot be written gets a warning for that reason.
