from known_issues import reproduce


def test_no_report_leaves_a_meter_whose_clock_is_ahead():
    reproduce("banked_reports.py")
