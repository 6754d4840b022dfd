# A byte order mark spoilt a password, a token or a file for Python

**Fixed.** The feed sent a password file's byte order mark as part of the password, and Python refused a receipt or a committee file that had one.

**Found by** an independent test of the clients, on real processes.

**How it showed.** The feed logged only `NotAuthorized`. The command read the same receipt and committee file.

**Cause.** Those files were read as plain UTF-8. So were the meter's MQTT password, Home Assistant's token and a gateway's token for the office.

**Fix.** All four secrets are read like receipts and invoices: as UTF-8 with or without a mark, or UTF-16 with one. Python reads a receipt so too, and a committee file as UTF-8 with or without a mark.

**Test.** `test_a_byte_order_mark_is_no_part_of_the_password`, `a_byte_order_mark_is_no_part_of_the_token` and `test_python_reads_files_with_a_byte_order_mark`. The meter's password and the gateway's token use the same function, and have no test of their own.

**Cost.** None.
