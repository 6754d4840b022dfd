from known_issues import reproduce


def test_an_interval_can_be_audited_after_a_stall():
    reproduce("outage_audit.py")
