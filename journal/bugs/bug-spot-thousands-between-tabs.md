# Between tabs, a price of `1.234` was read as one

**Fixed.** A number like `1.234` or `1,234` is taken only if its file shows that mark to be the decimal one, and no other number in it says otherwise.

**Found by** an independent test that played the leads of the others.

**How it showed.** Beside prices like `80,25`, the two dearest evenings went into the cheapest band of a signed calendar.

**Cause.** Only one mark was doubted for each separator, and tabs go with either.

**Fix.** The office's tables and the prices share this rule. A meter's rows are read one at a time, so between tabs it refuses both.

| separator | `1.234` | `1,234` |
|---|---|---|
| comma | taken, unless a number has a decimal comma | refused |
| semicolon | refused | taken, unless a number has a decimal point |
| tab | taken if a number has a decimal point, and none a comma | refused |

**Test.** `a_price_that_may_be_in_thousands_or_is_no_value_is_refused_with_its_line`. The script now stops at `propose`, which names the line.

**Cost.** A file between tabs whose every number has three decimals needs a fourth on one.
