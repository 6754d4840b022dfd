# Up to six days between two calendars were on no bill, and nothing said so

**Fixed.** `calendar propose` refuses a calendar that would leave such days on either side, unless `--give-up` names one of them. The office names any that exist, until `office give-up` is run.

**Found by** an independent test of the billing office.

**How it showed.** A new standing file began five days after the old one's last calendar. A home took 380 kWh and was billed 280, on two exact invoices.

**Cause.** `propose` never looked at a calendar's neighbours, and the office dropped each hole that had no room for a calendar.

**Fix.** Both now use one definition of a hole.

| option | why not, or why |
|---|---|
| A short calendar or statement for the hole | It shows single days of a home's use. |
| Meters wait, as before a long hole | No calendar can come, and after 68 days they would forget the later periods too. |
| A plain flag | It would stay in the timer's command, and give up every later hole. |
| **Refuse, unless a day is named** | The slip can still be mended then. |

**Test.** `a_calendar_that_would_leave_a_few_days_on_no_bill_is_proposed_only_if_they_are_given_up`, with real nodes, and `days_that_are_too_few_for_a_calendar_are_named_until_they_are_given_up` fail on the earlier program. The script now stops at `propose`. A copy with `--give-up` passes.

**Cost.** A hole that exists already fires the alert for a missing calendar until it is given up.
