# python-liar-fills-memory: one liar took the Python client to 2.1 GB

**Fixed.** It answered with 1.3 million statements of 23 bytes under no signature, and an audit of three meters took 54 s.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** Each statement, and each signature, became an object before anything was verified.

**Fix.** A run's summary is verified before its statements are read, and those become objects only once they lead to its root. Signatures are limited to 255.

**Test.** `test_a_run_that_nobody_signed_is_refused_before_its_items_become_objects` fails without the fix.

**Cost.** A publication of over 8,192 districts is hashed twice in an audit.
