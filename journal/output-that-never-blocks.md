# Output that never blocks

**Current.**

**Problem.** [A full pipe on standard error stopped a node](bugs/bug-stalled-log-stops-node.md). A journal that hangs, a stopped terminal and a disk that does not answer do the same. But a line that is logged just before a crash is the one that matters most.

| option | why not, or why |
|---|---|
| Set `O_NONBLOCK`, and drop what does not fit. | The flag is shared with every process that has the pipe, and files ignore it. |
| Ask `poll` before each write. | A file is always ready, however its disk hangs. |
| A queue and a thread, as in `tracing-appender`. | A kill loses the last lines even from a sound sink, and so does the abort after a job's panic. Whoever sees an effect cannot count on its line being in the log. It also drops the newest lines, which are the last words. |
| **The same, but a line's author waits for it, within a budget.** | Chosen. |

All authors together may wait for 0.1 s, and for a hundredth of the time that passes. A sound sink takes a line in microseconds, so the log is as synchronous as it was. A sink that is blocked, or takes a line now and then, spends the budget and is no longer waited for. A fixed timeout for each line would have let the second kind slow the node for good.

The queue holds 1 MiB, and loses its oldest lines. When the sink flows again, an error says how many.

At an exit or a panic the sink has 2 s for the whole queue, and then 4 s for its last 16 lines. To wait for ever would keep a failed node from being started again. A command whose last results could not be written exits with 3.

Standard output has a queue of its own in the same programs. `totals --follow` and the feed's `--json` do not use it, since their output is their work: they wait for their reader, and lose nothing.
