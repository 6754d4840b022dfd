# Half of the system passed for its load in Prometheus

**Fixed.** With one of two districts cut off, the other's load was served as the system's `gridsum_load_kilowatts`, which the dashboard plots.

**Found by** an internal trial that played a utility's week.

**Cause.** [An earlier fix](bug-system-good-without-district.md) left the system its series, since one district that is always too small would otherwise empty every dashboard.

**Fix.** It keeps that series only if all that it lacks are districts which no total could cover even if all their meters reported. Otherwise it is in `gridsum_partial_load_kilowatts`.

**Test.** `the_system_is_as_whole_as_ever_without_a_hamlet_and_not_without_a_dark_town`.

**Cost.** The dashboard's system load has a gap while any one district is dark.
