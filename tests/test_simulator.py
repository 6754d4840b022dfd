"""Seeds of the simulator that are known to fail."""

from known_issues import demand, known_issue
from programs import GRIDSUM_LAB, run


@known_issue("simulator-inherits-no-time")
def test_simulated_processes_that_restart_during_a_jump_of_all_clocks_go_on():
    printed = run(GRIDSUM_LAB, "simulate", "--seeds", "2520000550..2520000551", codes=(0, 1))
    assert "1 seeds played" in printed, printed
    demand("played, 0 failed" in printed, printed)
