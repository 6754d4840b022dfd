# Opening what an early build stored

**Current.**

Between commits 98886d6b and 1bd5d95f four formats changed, and only the office's schema got a new version. Bills and signed totals cannot be made again, so those files must open.
A comparison of the two commits' encodings found all four. [The fixtures](../tests/data/98886d6b/README.md) are what the old programs wrote.

| what changed | how the old file failed | now |
|---|---|---|
| Members gained `authority`, one byte even when absent. | Committee files were "not signed", and so nothing under them verified. | Both forms verify. |
| Statements gained `carried`. | The office's rows could not be decoded. A meter took its record of statements for damaged. | Each is rewritten once. |
| The office's tables gained checksums. | "Another version" | Schema 2 is upgraded in one transaction. |
| The public folder's index gained a flag. | A mirror could not read it. | Both forms are read. |

Keys, receipts, stubs, lists, evidence, and a meter's outbox and profile had not changed, or only at their ends.

## Two forms under one version

A reader pins a fingerprint. If some bytes could be read both as early terms and as present ones, a file could keep the fingerprint and show other members, or lose its authorities.

| option | verdict |
|---|---|
| Try both fingerprints, and nothing more. | Operator 1 chooses its own authority hash. One that begins with three zero bytes reads as "one worker" in the early form, and shifts every later field. We built no whole forgery from that, and did not want to argue that none exists. |
| Accept early terms only if their bytes do not decode as present ones. | Sound, but each of the four binary formats that hold a committee would need to be read twice. |
| A converter that signs the files again. | Needs every operator's key, and changes the fingerprint that all totals name. |
| Forbid that beginning, so that four bytes tell the forms apart. | Chosen. One decoder reads both, in exports, adoptions, the public folder and meters' records. One certificate in 16.8 million must be made again, and a committee of 1bd5d95f whose operator 1 has such a one is refused. |

A present committee cannot hand over to an early one, and no node or ceremony starts under one. Firmware has none of this code.
An early card names no authority, so it gets the system's, as any such card does. Trusting all of `--ca` there would bring back one operator posing as another.

## The office

A migrated statement has `carried = 0` and the signature that its meter made, on the shorter message. The office checks that again only when an amendment makes it judge stored statements, and never accepts it from a meter.
The new columns have no default, so an old office that is still running cannot add a row. A statement that cannot be decoded gets no checksum, and stops the invoices with its meter's number.
Damage that left a row decodable gets a checksum like any other row, since schema 2 had nothing to show it.

| fixture | invoices | the same in every field | differ |
|---|--:|--:|---|
| PostgreSQL | 55 | 55 | |
| SQLite | 105 | 102 | Two have the same lines and amounts, and are now marked for a gap of three hours. A dead meter's estimate went from 40.60 to 40.09 CHF. |

Invoices are not stored, but worked out by the program's rules, and those for marks and estimates have changed. To get the old estimate back would mean keeping the old rule for peers.
The upgrade has not been timed on a large database. It copies the enrolments and statements once, 4,096 meters at a time.

## What is not taken over

A node does not start on the old key folder or data folder. Its totals, lists and evidence are served from the public folder, by a mirror alone. Such a mirror cannot say that nothing newer exists,
so `gridsum history` and "latest" are refused, and a named interval is served.
