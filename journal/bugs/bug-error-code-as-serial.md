# error-code-as-serial: a swap was unseen behind an error code

**Fixed.** Iskra meters send `96.1.0(ER23)`, and their id under `42.0.0`. A swap for a meter that stood a little higher was taken for energy.

**How it showed.** A made-up recording gave 330, 1,230 and 330 Wh. The second should have no reading.

**Cause.** Only the first code that had a value was compared.

**Fix.** All ids are compared, but for zeros, error codes, and one that only repeats another's last six characters ([why](../real-inputs.md#a-meters-ids)).

**Test.** `a_swap_shows_in_whichever_id_changes`.

**Cost.** A meter whose first id was a placeholder, or which sends two unrelated ones, seems to be swapped once, at the upgrade.
