# Real meters' telegrams, and real people's files

**Current.** This is how `gridsum-meter` and the readers of CSV meet inputs that are not as clean as the fixtures.

**Problem.** Inputs were made up with traits from public reports of other meter readers, and from spreadsheets. Of the kinds in this entry, seven gave a wrong result or none
with no warning, and the rest were lost or met with the wrong message. No physical meter was tried. The rule for each: read it if it can mean only one thing, and otherwise name the cause.

## Telegrams

| question | options | choice |
|---|---|---|
| parity bits | Pass `--framing` to each way in, and to `inspect`. Or recognise them. | Recognise them. With even parity, `/` is always `AF`, so the first byte tells. No option can be forgotten, and `--framing` is only accepted. |
| a second checksum | Only for Holley's header. Or for all, at one more damaged telegram in 65,536. Or for all, but not straight after the other kind. | The last. It needs no list of makers, and a stream with DSMR's checksum is as safe as before, after its first telegram. |
| where a telegram ends | As soon as the digits so far verify. Or at four digits, CR, LF, NUL or the next `/`. | The second, since the first gives a damaged telegram four chances. Only at the end of an MQTT message do fewer digits count, if they verify. |
| last month's block | Keep the first of each register. Or count brackets after code 98. | Brackets. The first would be last month's if the block came first. If they never close and hide a register, the telegram is refused. |
| an unknown breaker state | Closed, as before. Or skip the telegram. Or count it as open. | Open. A skipped telegram inside an interval costs nothing, so that interval would still be signed. |

### A meter's ids

The hash of the id is stored, so an upgrade that changes it looks like a swap, and costs an interval.

| option | a placeholder that we do not know | meters that seem swapped at the upgrade |
|---|---|---|
| the first id that is no known placeholder | hides a swap | only those that were wrong |
| all ids | harmless | all with two, such as Hungary's. An error code that comes and goes is a swap each time. |
| all, less placeholders and those that end like another | harmless | those that were wrong, and those with two unrelated ids |

The last was chosen. In the public Hungarian telegrams of Sanxing and Wasion, both ids end in the same eight digits.

### An input that gives nothing

A recording fails if it gave no reading. That is too strict for two uses: a script that hands in one row in each run, and a coarse meter that is only billed.
So those fail only if their clock stands, or is from before the committee.

Data without a telegram is named after 20 s, and the framer keeps what it holds. Clearing it then would lose the good telegram that follows a cut one from a slow dongle.

## Files

### Columns that are not read

Passing over unknown columns looked like a change of one line. But in a change, an absent column keeps the old value, and in a register it means installed. So the old refusal had also caught mistakes, and each needed a rule.

| mistake | rule |
|---|---|
| `distrikt`, `state`, `Meter status` | A heading is refused if it holds an absent column's name, or is within two letters of it. |
| `meter,wijk` | So is any, if no column but `meter` is known. |
| `removed` under another heading | The line is refused, unless it has a status. |
| a whole register, given as `--enrol` or `--remove` | A status that contradicts the option is refused. |
| a stray quotation mark in a remark, which swallows the next rows | A cell is refused if it is still open at the end, or has a line that looks like a row. |

What is left: a column of states under an unlike heading, with another word than `removed`, is passed over.

Decimal commas were once mended in every cell, so a remark such as `1.234` between semicolons would have voided a register. Now only a column of numbers asks for that.

### Unicode's two forms

The first plan was to compose every cell. That would have made a register disown a whole district whose roster has the other form, and broken names of files in contracts.
So only a new district's name is composed. A register confirms the name as it writes it, or composed. Areas, feeders and `--district` compare both sides composed.

### What other ways of saving showed

Samples of rosters, registers, changes, removals, prices, areas, moves, contracts, feeders, rows of registers, telegrams, standing files, tariffs and a node's settings were each saved in 11 to 69 other ways,
and given to the commands. After the fixes above, none gave another result without a message. An empty first roster was taken, and is now refused. These are still refused, with a message:

| form | why |
|---|---|
| an id or a register as `5.0013E+06`, or an id as `101.0` | It has been a float, and may have lost digits. |
| `21/10/2025`, `12,000.125` | The first may be read in two ways, and so may numbers like the second. |
| a title above the header | The message says to delete it. A live CSV cannot wait to see whether a header follows. |
| spaces added to a telegram's lines | Its checksum is then wrong. |
| a no-break space in TOML | TOML forbids it. The parser's message names the line, but not the character. |

## Reference

These details hold for version 0.3. [The manual](../docs/billing.md#files-from-a-spreadsheet) has what a user needs of them.

In CSV that gridsum writes, text that starts with `=`, `+`, `-` or `@` gets a `'` before it, so that it is no formula. gridsum reads it back without.

| a spreadsheet | is it read? |
|---|---|
| writes `Signing key` for `signing_key`, `HOUSEHOLD`, or rows of empty cells | Yes. |
| has other columns | Yes, unless a heading is like that of a column which a roster lacks. |
| has a value with no heading above it, or a quotation mark that is not closed | No. |
| puts semicolons or tabs between cells, and writes `81,20` | Yes. `798.113` between semicolons and `798,113` between tabs are refused, since they may be in thousands. So is [any that the file leaves in doubt](bugs/bug-spot-thousands-between-tabs.md). |
| writes a date as `15/03/2027` | No. Format the column as `2027-03-15`. |
| turns a long id into `4.3E+13` | No, and its digits are lost. Import that column as text. |
