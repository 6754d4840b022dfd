# By the guide, a new gateway bound newcomers' tokens to the operators that they had replaced

**Fixed.** The guides now name each token by its operator's key.

**How it showed.** An independent test of the operators' tools found it. After three operators were replaced, a gateway that was set up by the guide got 401 from them, and no reading had a receipt.

**Cause.** The guide took the numbers from `gridsum status`, which gives the present committee's. The gateway takes them from its committee file, so that a successor is never shown its predecessor's token.

**Fix.** The guides and the option's help give the keys, from `gridsum history`. The program is unchanged, since it cannot tell whose token a number was meant for.

**Test.** None fails without the fix. `examples/seven-operators.sh` names tokens by key, across a change of members.

**Cost.** None.
