"""A report that reached the machines on time counts, whatever the nodes were doing."""

from known_issues import reproduce


def test_reports_that_lie_in_the_sockets_of_starting_nodes_count_and_late_ones_do_not():
    reproduce("on_time_reports.py", "start")


def test_reports_that_lie_in_the_sockets_of_paused_nodes_count_and_late_ones_do_not():
    reproduce("on_time_reports.py", "pause")


def test_nor_does_a_late_upload_that_does_not_say_so_if_its_connection_is_late_too():
    reproduce("on_time_reports.py", "unsaid")


def test_the_whole_reports_of_an_upload_that_a_pause_cuts_short_count():
    reproduce("on_time_reports.py", "cut")


def test_a_start_does_not_wait_for_the_rest_of_the_filesystem():
    reproduce("on_time_reports.py", "syncfs")


def test_a_flood_does_not_overflow_the_socket_of_a_starting_node():
    reproduce("on_time_reports.py", "flood")
