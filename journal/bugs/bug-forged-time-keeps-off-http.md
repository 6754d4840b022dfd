# forged-time-keeps-off-http: a forged answer about the time kept a meter from HTTP

**Fixed.** Whoever dropped a meter's datagrams and answered its requests for the time with an empty or old list kept it from its gateway's HTTP, so it signed nothing. And one slow answer in the burst was enough to open a connection.

**How it showed.** It came with [banked-reports](bug-banked-reports.md), and showed on real sockets.

**Cause.** Any list that did not fail to verify was taken to show that datagrams get through. A request for the time had no cutoff, and so got the shortest wait.

**Fix.** While a reading waits, no answer about the time ends the silence. Before a cutoff, HTTP is tried after a third of the time that is left, as for a report.

**Test.** `a_reading_that_waits_for_the_time_goes_to_http_as_a_report_does_whatever_is_forged`. Without the fix, the gateway that is impersonated gets no connection.

**Cost.** None.

**Attack.** Only read. While a reading waits, every answer about the time is doubted, also one with peers' times. One that is believed before that can spoil only the asking ahead.
