# stored-rows-rot: one changed value beside the statements gave wrong invoices, and leaks

**Fixed.** If one value changed in the office's enrolments, calendars, moves, settings or totals, or in an earlier period's statement, a wrong invoice could be called exact, a statement be set aside, or a home be shown its neighbour's.

**How it showed.** By going through every stored column, after [stored-gaps-rot](bug-stored-gaps-rot.md), and then in tests.

| what changed | what came of it | now |
|---|---|---|
| `enrolments`: an interval, or the meter | An exact invoice lacked days of its standing charge. | Each row has a checksum of all its meter's rows. |
| a key, or the meter | The next amendment set a sound statement aside. | The same. An amendment leaves that meter and its statements alone. |
| the district or the class | Energy went to another district, or was held to another limit. | The same. |
| `periods`: the calendar | Exact invoices had other days. | It must match the row's digest and key. |
| `moves` | One exact invoice billed two households, or a meter was called to cut its period on the wrong day. | A checksum. Each run also checks all moves of its period, to find one whose meter has changed. |
| `statements` of an earlier period | A silent home's estimate was its neighbour's statement. | They are checked like the period's own. |
| `over_class`, cleared | The meter was not named. | It is also worked out from the statement. |
| `settings`: the means | Two estimates differed by one neighbour's statement. | A checksum of name and value. A writer takes a setting for absent only if all others are sound. |
| the count of adoptions | An amendment was passed over, so a stolen key's statement stayed exact. | The same, and each run reads the count. |
| `totals`, `publications` | The series called a wrong figure `signed`. | The reconciliation, the series and the losses first compare the two tables. |

**Cause.** SQLite has no checksums, nor by default has PostgreSQL, and only a period's own statements were checked.

**Fix.** As in the table. A run that meets damage stops, and says what to do. Damage to one meter's enrolment or moves holds up no other meter's call or receipt.

These are not checked, and change no invoice's figures:

- `over_class`, if it is set. It names a sound meter for inspection, and keeps its district from closing.
- A statement's `period`, if it comes to name none. The meter is then silent, which is marked, and is called again.
- A move's meter, at the call. The meter states both households as one, as after a move that is recorded late. Runs stop until the move is mended, and then apportion.
- A calendar's signatures. Meters verify them, and the office fetches them again.
- `first_day` and `last_day` of `periods`, and `superseded_statements`, which nothing reads.
- `intervals` and `totals` as the SQL views show them. The database answers those queries itself, so only its own checksums can guard them.

**Test.** The ten of `tests/office/damage.rs`, each on SQLite and on PostgreSQL. All twenty fail without the fix.

**Cost.** The schema's version is 4, and a database of an earlier one is refused. Each enrolment, move and setting has eight more bytes.
A run hashes each meter's enrolments and its statements of three earlier periods, and a reconciliation reads the period's publications. That was not timed.
A damaged statement now also stops the runs of the next three periods, and a damaged move all runs of its own.

**Attack.** Two more tests were run on both databases. In one, two offices store removals, returns, and changes of district and key, and nothing is called damaged.
In the other a meter's only row comes to be another's, and an amendment then gives it a new one. A full run stops. Its own invoice lacks the earlier days, but is marked as estimated.
By reading, a total is stored in one commit with its publication, so no check can see one without the other.
A second attack flipped 7,238 single bits of an SQLite file, in rows and in indexes, and ran all invoices after each. The rows' checksums held. [The indexes had none](bug-index-hides-rows.md), which is fixed. The file held no totals.
