# A rounded id on a lone dated line removed a meter at once

**Fixed.** If a spreadsheet rounded the id on a meter's only line, and that line was dated, `roster sync` took the meter for absent and removed it at once. A planned device was enrolled under the rounded number.

**Found by** a reading, and then shown on the command's plan.

**Cause.** A rounded id was known only by the enrolled meter's key, which a planned device or a removal does not have.

**Fix.** A dated line with an unknown, round id is refused whatever its key, if the file lacks an enrolled meter that rounds to it.

**Test.** `an_id_that_a_spreadsheet_has_rounded_takes_no_meter_out` has both lines.
