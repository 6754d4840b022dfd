# Districts shared numbers

**Fixed.** A register with over 65,536 districts confirmed a meter in a district that was not its own. `audit --flapping` named the wrong district for such meters.

It was found by reading. Both numbered districts in 16 bits, which was enough until [the limit became 131,072](../many-districts.md). The register's numbers wrapped, so it took its first district and its 65,537th for one. The audit gave all later districts the last number.

Both now use 32 bits, which costs the audit two more bytes a meter. `a_register_tells_the_most_districts_apart` and `a_meter_is_named_in_its_own_district_among_the_most` failed without that.

**Rerun.** The case that first showed it passes.
