# Moving a running deployment to wire format 4

**Current.** [The changelog](../CHANGELOG.md#upgrading-from-1bd5d95f) has the steps.

## The problem

Format 4 is the only one that today's programs make or check. Reading the code showed three ways in which a plain restart would do harm:

- A node takes a report that it cannot decode for damage. If all restarted with reports of format 3 in an open interval, nobody could count a saved reading, or write its stub.
- A meter stores readings and not reports, because signing a reading again gives the same bytes. Across formats it does not, and two reports for one interval are evidence against the meter.
- A meter of format 3 takes a CoAP error, and any answer of version 4, for silence.

## Nodes

| option | costs |
|---|---|
| Check both formats for a while. | It loses no interval. But Bulletproofs+, with its other rule for passes, would stay in the node, the simulator and the model. |
| Name the first interval of format 4 in an amendment. | The old program would not obey it, and it is the one that must stop taking reports. |
| **Refuse a folder that has unfinished reports.** | No reading counts between the last interval of format 3 and its meter's upgrade. |

`old_reports.rs` looks only at the names of files, so it changes nothing and can run beside the old node. A report log is finished once the totals are there, the write-ahead log is gone, and any stubs that are owed are written.
Asking for just the totals would be 10 to 90 s quicker, but a crash can tear those, and only the old program can make them again. Rounds without reports are replayed by the new program.

Where the cutoff is longer than the interval, some round always holds reports. So operators first shut meters out, which the old program's settings allow. Its rounds then go on, empty.
A node that was down meanwhile cannot ask upgraded peers for totals. Its operator checks that those exist, and moves the reports aside. The write-ahead logs stay, so the node forgets no vote.

## Meters

The outbox now ends with its format. One without it has each reading that may have been signed marked *retired*, a state that nothing leaves. Deleting those readings was simpler, but a home would lose a week of them.
A highest interval of format 3 would silence for years a meter whose clock had once been ahead. A retired reading's receipt cannot be fetched any more, since its id cannot be worked out. If it was saved, it still counts.

## Telling old programs

Format 3 has no notice that says "upgrade", and its programs ignore an unknown one. "Wrong epoch" would send a whole fleet asking for a handover. So a datagram of format 3 gets the hint "malformed", in format 3.
HTTP errors are shown in words, so a gateway's `/v1/relay` and a node's uploads do say to upgrade. An old parcel is longer than any new one, so the gateway's limit had to rise for it to be read at all.

## What was run

`tests/test_stored_files.py` restarts seven nodes from folders of 1bd5d95f. Its first version started six, which waited for ever: with no `RUNTIME_DIRECTORY` from before, each counts as rebooted and needs five peers. Hence "reboot no machine" in the steps.
`tests/data/1bd5d95f/upgrade.sh`, which bee6d361 still has, plays steps 1 to 6 on the real programs, with 52 meters, a node that tries too soon and one that is left behind.
In its one whole run, every receipt agreed with its list, nobody was accused, and 18 intervals of 4 s counted nothing. Readings that were under way at the shut-out were counted, but their meters got no receipts.
Firmware shares the outbox's code, but no flash that an old image wrote has been tried. Nor has an upgrade with several workers.
