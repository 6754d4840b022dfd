# check-passes-without-secrets: the check passes a node that lacks its epoch's secrets

**Fixed.** `node --check` passed a key folder that was restored from before the last rotation.

**How it showed.** In a pilot it printed only `ok`, while the node said that it lacked its keys.

**Cause.** It looked only at the files that were there.

**Fix.** It demands the secrets of the newest adopted committee, and of any later one that is approved. A restored folder knows of neither, so it also asks the operators whether a later epoch is adopted, and believes three of seven. It asks by datagram, as a meter does, since it has no other operator's certificate authority.

**Test.** `the_check_fails_for_keys_that_were_backed_up_before_the_last_handover`.

**Cost.** Up to 5 s if an operator does not answer. If fewer than three answer at the addresses that the backup knows, it goes by the folder alone.
