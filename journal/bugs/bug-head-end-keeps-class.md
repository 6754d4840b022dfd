# A meter behind a head-end did not follow its new class

**Fixed.** After its row was made industrial, such a meter had every reading refused.

**Found by** an independent test of the clients, with 8 of 8.

**Cause.** `response` only printed the refusal.

**Fix.** It [follows the class](../following-the-class.md) as a meter does whose only route is a gateway: from the next reading on, since the first report may have counted.

**Test.** `behind_a_head_end_a_meter_follows_its_new_class` fails without the fix.

**Cost.** The refused reading is lost. A lying head-end can cost a reading, as it can by dropping one.
