# The guides still named a gateway's tokens by number

**Fixed.** [tokens-by-number-miss-newcomers](bug-tokens-by-number-miss-newcomers.md) was recorded as fixed in the guides, but only the option's help had changed.

**Found by** an independent test of the fixes to gateways and the roster.

**Cause.** The commit lacked the edit of both guides, and no test read them.

**Fix.** Both now name each token by its operator's key, from `gridsum history`.

**Test.** `test_the_guides_name_tokens_by_key`.

**Cost.** None.

**Rerun.** The case that first showed it passes.
