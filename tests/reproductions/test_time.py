from known_issues import known_issue, reproduce


def test_no_report_leaves_a_meter_whose_clock_is_ahead():
    reproduce("banked_reports.py")


@known_issue("gateway-clock-fails-tls")
def test_a_gateway_that_is_days_slow_reaches_operators_that_have_https():
    reproduce("gateway_clock.py")
