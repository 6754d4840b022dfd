# application-takes-memory: one application took a small node to 1.5 GB

**Fixed.** The utility alone could take a node of 55 meters to 1.5 GB, at every start, with 25 million removals or 22 million empty districts. No setting helped.

**How it showed.** The node peaked at 1,569 MiB, and at 1,431 MiB after a restart.

**Cause.** An application was bounded only in bytes, and a node kept several entries for each row that it heard.

**Fix.** An amendment with an empty district is refused. A node hears only as many rows as are enrolled and as still fit under its ceiling, since no longer run could pass.

**Test.** `an_amendment_that_is_padded_with_empty_districts_is_not_kept` and `no_more_rows_are_heard_or_put_before_a_person_than_could_ever_pass` fail without the fix. The first reproduction now passes.

**Cost.** None. A node still keeps the application itself, of up to 200 MB, and its default ceiling is sized for two million meters. A small machine should set `roster_rows_max`.

**Attack.** Only read. A row that is not heard takes one byte, and no run that could pass is cut short. No road was found.
