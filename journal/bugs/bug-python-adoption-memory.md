# python-adoption-memory: one answer took gigabytes of a reader

**Fixed.** One liar's answer for an adoption took 3.8 GB in the Python client, and two took 1.6 GB in the Rust reader.

**How it showed.** The answer was 190 MiB of empty amendments.

**Cause.** Both made objects of the whole answer before they checked any signature.

**Fix.** Both check each amendment's signature and place before they read the next. Rust does so as the bytes arrive. Python holds a whole answer, so
it allows 6 MB at first, and more only once `f + 1` operators have sent too much.

**Test.** `an_adoption_is_read_no_further_than_its_first_unsigned_amendment`, `test_an_adoption_that_nobody_signed_takes_little_memory_and_time` and
`test_a_liars_adoption_is_read_no_further_than_a_few_megabytes` fail without the fix. The second is the first reproduction. In the one for Rust,
`gridsum history` took 33 MiB.

**Cost.** Python downloads the beginning of an adoption of over 6 MB from each operator before it gets the whole.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** Real mirrors served a history of three changes and two rotations. In 29 rounds two liars denied, replayed, altered, cut, dripped or never ended their answers, and in 15 of them up to five honest operators were jammed or slow. Some answers were 3 MB of one byte, or claimed 8 GB. The Rust and Python audits passed, or said in a jam that they could not tell. Memory was not measured.
