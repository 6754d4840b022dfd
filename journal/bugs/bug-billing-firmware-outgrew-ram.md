# billing-firmware-outgrew-ram: the firmware with billing no longer fitted 96 KB

**Fixed.** Once it followed handovers of 8,192 bytes, the firmware with billing set aside 109 KB of RAM, where its limit is 96.

**How it showed.** Its images could be linked only for 112 KB.

**Cause.** Billing had 16 KB of its own, on top of the peak at which a handover is decoded. Yet the two are never decoded at once.

**Fix.** Billing has 2 KB of its own. A session that holds part of a calendar starts again when a handover's last piece comes. Every image is linked for 96 KB again.

**Test.** The link fails beyond 96 KB. `test_the_longest_calendar_fits_beside_the_largest_handovers` fetches both at once, in both orders, and the heap reaches 72,144 of its 75,776 bytes. It fails if the session does not make room.

**Cost.** A calendar is fetched twice if a handover arrives meanwhile. `GRIDSUM_MEMORY_BILLING_BYTES` is 2,048, and was 16,384.

**Attack.** That test pads its calendar, which so never decodes, and it makes no statement. So the longest period was also answered in the emulator, with five stays, by an industrial meter that had followed two handovers.
With handovers of 7,956 bytes the heap reached 47,245 of the 74,124 bytes that the header asks for, and with 3,084 it reached 23,816 of 40,020. So 2,048 bytes are enough there. A meter that already holds six statements was not run.
