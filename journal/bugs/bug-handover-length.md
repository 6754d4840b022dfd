# handover-length: a ceremony could make a handover that firmware cannot follow

**Fixed.** More workers, or two padded cards, could make a handover too long for firmware, which was then never counted again. Nothing warned of it.

**How it showed.** Operators took a plan of six workers each, whose handover had 9,880 bytes. Two padded cards took another from 3,764 to 6,656, and the reference firmware followed 6,144.

**Cause.** The ceremony refused only a card of over twice the median, and only above 8,192 bytes. The host's command did not check at all, and the firmware had a number of its own.

**Fix.** The ceremony and the firmware share `HANDOVER_BYTES_USUAL`, 8,192. The host and each operator refuse a longer plan, unless given `--allow-long-handover`. A rotation keeps the cards, and so the length.

**Test.** `a_handover_that_firmware_cannot_follow_needs_the_hosts_flag_and_each_operators` has the plans of the first reproduction, which the old ceremony took. `test_the_largest_handovers_fit_and_a_liars_do_no_harm` now has
handovers of 7,956 bytes, which the old firmware ignored.

**Cost.** The reference firmware sets aside 14 KB more RAM: 93 KB. With billing it stays at 95 KB. A large committee needs the new flag.

**Attack.** With the check switched off, its test fails. The ceremony [counted too few signatures](bug-handover-signatures-uncounted.md), and the images with billing [had outgrown their RAM](bug-billing-firmware-outgrew-ram.md). Both are fixed.
