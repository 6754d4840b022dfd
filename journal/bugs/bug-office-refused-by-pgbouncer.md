# A default PgBouncer refuses the office

**Open.** The office cannot connect through PgBouncer with its default settings. Give that `ignore_startup_parameters = extra_float_digits`, and keep it in session mode.

**Found by** an independent test against outside systems.

**How it showed.** The office exits at its start, where `psql` connects. Nothing is lost or wrong.

**Cause.** sqlx always sends `extra_float_digits` in its first message.

**Looked at.** Its option to leave that out cannot be reached through the driver that serves both databases, which takes only a URL. [The relay for `sslrootcert`](bug-sslrootcert-adds-to-public-roots.md) could strike it out, but would then have to do every mode of TLS for every connection.

**Test.** `the_office_connects_through_a_pool_that_takes_few_startup_parameters` is expected to fail.
