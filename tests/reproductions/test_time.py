from known_issues import reproduce


def test_no_report_leaves_a_meter_whose_clock_is_ahead():
    reproduce("banked_reports.py")


def test_a_gateway_that_is_days_slow_reaches_operators_that_have_https():
    reproduce("gateway_clock.py")


def test_it_does_so_too_if_only_three_of_them_have():
    reproduce("gateway_clock.py", "--mixed")


def test_an_auditor_that_starts_with_a_fast_clock_audits_once_that_is_mended():
    reproduce("auditor_clock.py")
