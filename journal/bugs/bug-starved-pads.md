# starved-pads: a few meters' pads waited for an idle machine

**Fixed.** On a machine that other programs kept busy, a small node was not ready, and a small change of rows was not adopted, for many seconds after all else was working.

**How it showed.** Seven nodes with 52 meters started beside 120 busy processes on four cores. They published their first totals 2 s after they had their seats, but took 13 to 19 s for their pads, which are a moment's work.

**Cause.** Pads are derived at niceness 19, where a thread gets a 68th of what any other does. Even the smallest job needs several turns, to be split, to be gathered and to be written.

**Fix.** A job of up to 256 meters runs on the thread that starts it, at the usual priority. Larger ones still yield to all else, as they must beside a burst. So a large node that shares its cores with busy programs is still slow to derive them.

**Test.** `a_few_meters_pads_do_not_wait_for_the_threads_of_lowest_priority` holds those threads up, and a small job must finish meanwhile. It fails without the fix. Started again beside the same load, the nodes had their pads in 0.2 to 0.5 s.

**Cost.** Such a job can take a moment of one core from a burst.

**Attack.** Nothing bounded how many small jobs ran at once at the usual priority: see [small-jobs-starve-rounds](bug-small-jobs-starve-rounds.md).
Only read: the cache's bytes, its erasing and the giving up of a dropped seat are the same on both paths. A small job can still wait for its turn to write behind a large one's, which is at the lowest priority. That delays a change, and no close.
