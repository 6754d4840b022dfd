# A default PgBouncer refuses the office

**Fixed.** The office could not connect through PgBouncer with its default settings.

**Found by** an independent test against outside systems.

**How it showed.** The office exited at its start, where `psql` connected. Nothing was lost or wrong.

**Cause.** sqlx always sends `extra_float_digits` in its first message. Its option to leave that out cannot be reached through the driver that serves both databases, which takes only a URL.

**Fix.** [The relay for `sslrootcert`](bug-sslrootcert-adds-to-public-roots.md) strikes that setting out, and now does every `sslmode`, with the authorities that sqlx would trust. Without `sslrootcert` it is used only if the first connection is refused as a breach of the protocol, or is hung up on. So an office that connected before does so as it did.

**Test.** `the_office_connects_through_a_pool_that_takes_few_startup_parameters` was the expected failure. `each_sslmode_is_as_strict_beside_such_a_pool` shows that no check of TLS is lost on that way.

**Cost.** Behind such a pool, each command's first connection is refused, which the pool logs, and it needs a temporary folder.

**Rerun.** `office status` reached its database through PgBouncer 1.18 with SCRAM: in the clear, by a socket, and with `prefer`, `require` and `verify-full`. The earlier program was refused in each. Only the default, session mode, was tried.
