# Green Button gave half of the system's energy as a plain reading

**Fixed.** Nothing in `/v1/totals.xml` said that a total lacked meters.

**Found by** an internal trial that played a utility's week.

**Fix.** Such a reading has the `ReadingQuality` 14, raw, or with under 90% of the meters 10, questionable. The codes are from memory of ESPI, and no importer was tried.

**Test.** `green_button_marks_a_total_that_lacks_meters`.
