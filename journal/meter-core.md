# One core for every meter

**Partly replaced.** The core, and its record of what was signed, stand. There are no longer two senders, but [one for every meter](one-device.md).

**Problem.** A meter needed Linux. What it decided was spread over three crates, between files, threads and sockets, so a vendor would
have had to write it all again in C, and with it the rule that matters most: never two readings for one interval. It also kept
each reading in the clear for ever, because that file was what stopped a second one.

## Where to cut

| option | for | against |
|---|---|---|
| Share only the dealer and the exchanges | They already did no I/O. | The outbox, the ledger and the following of handovers would exist twice. |
| One machine that also runs HTTP | One scheduler. | Firmware would carry a fallback that it cannot use, and the reasons that Linux prints. |
| **A `Meter` that decides, and two senders** | Every rule about readings is in one place. | The order of routes is coded twice, in about 30 lines. Both take their timing from one function. |

`Meter` takes samples and says what is due. `Device` sends it over one socket, and the Linux program over sockets with HTTP
behind them. The lab's fleet uses the layer beneath, since two million meters need no storage.

## Remembering what was signed, without remembering readings

| option | why not |
|---|---|
| A file for each interval, as before | It grows for ever, and a lost file looks like an interval that was never signed. |
| The highest interval signed | Eight bytes. But a clock that is once ten years ahead silences the meter for ten years. |
| The same, raised only as readings are pruned | The same, if the clock stays wrong until the outbox has turned over. |
| **Up to eight runs of intervals; the shortest gap closes first** | Chosen. 37 bytes for a meter that has never missed one, and 149 at most. |

A flash file system that finds its last commit damaged may quietly serve the one before, and a checksum cannot notice that. So the runs
are written twice, and nothing is signed until both writes have returned. On reading, the two are united. That costs a third write in
each interval, of 37 bytes beside two of about 110. In return, one damaged record is repaired with no need to trust the clock.
If both go back together, a second signature is possible. Only a counter in hardware could prevent that.

The boundary's registers used to be a file of their own, written after the reading. A power cut between the two moved the boundary to a
later sample, and the watt-hours between were in neither interval. They are now in the reading's record.

**Reports are no longer stored.** They were, in case another version of the program made other bytes. But the test vectors pin those
bytes, so that would be a change of format. Storing them would have cost some 600 bytes of wear in each interval, and left the
hidden part on the disk. The price is one more report to make after a reboot.

**Receipts are pruned with their readings.** We first meant to keep them, since they reveal nothing to a stranger. But a report
follows from the key and the reading, so whoever has the folder can try all 65,536 readings against the id in a receipt.

## Handovers in datagrams

A handover is about 3 kB. CoAP's block-wise transfer answers a short request with a long block, so a forged sender would amplify it
some fifty times, unless servers first check addresses. Instead a request is padded to the piece that it wants, as polls already are. The usual
question, whether there is a next epoch, wants no bytes: 21 out and 19 back, with CoAP's header. A handover costs twice its size, once in an epoch.

The meter keeps the last two committees under its keyed checksum, and not the chain, which would grow by 3 kB an epoch.

## What a small heap changed

Two libraries allocate by what a sender claims. Borsh reserves up to 4 KiB for each list and 1 MiB for a string before it has read
them, and the CoAP library allocates for each of a datagram's options, of which there can be a thousand. Either would have let one
server stop a meter. The messages that a meter reads now have their own list reader, and its half of CoAP is 30 lines of ours.

On Linux a hint is held against the address that it came from. A device is not told addresses, so there one operator could hint in
all the others' names. Hints therefore never end a direct sending; they only make the device ask for a handover. A meter that
is not enrolled pays for that by sending until its patience ends.

## MQTT

Dongles publish either raw telegrams or fields of their own naming. Only the first are taken: they carry the checksum and
the serial number, and go through the parser that is already tested. A retained message is ignored, since by the host's clock a day-old
telegram would pass for a new one.
