# liars-pass-hides-lone-report: one liar could make a slow holder check its lone report last

**Fixed.** If a reading reached only a liar and one operator that was far behind with its checks, and its meter sent no more, the liar could have it left out.

**How it showed.** In an attack on [slower-lone-holder](bug-slower-lone-holder.md). The liar showed the holder a pass of the report, and served it to nobody. 2,560 of 2,561 meters were counted.

**Cause.** Only reports with no pass at all went first.

**Fix.** Those with at most two passes do, since both may be liars'. With three, an honest peer has the report.

**Test.** `a_liars_pass_does_not_keep_a_slow_holder_from_checking_a_report_first` is the first reproduction, and fails without the fix.

**Cost.** Once five lanes have ended, a lagging operator may check the proof of a report whose third pass was about to come, and such reports share the front of its queue with those that only it has. Nobody else has attacked this fix.
