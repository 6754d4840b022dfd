#!/usr/bin/env python3
"""With private lists, a reading from before a rotation must get its signed rejection, also after a restart.

It takes two minutes, so CI does not play it:

    .tools/venv/bin/python tests/reproductions/late_after_a_handover.py
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from launcher import ALL, GATEWAY_PORT, by_ceremony, finish, isolate, run, until

ROUTES = ["", f"--gateway http://127.0.0.1:{GATEWAY_PORT} --no-direct"]


def exit_codes(first_meter: int) -> list[int]:
    submit = "gridsum-meter submit --interval 1 --wh 5 --timeout 15"
    return [
        run(f"{submit} --dir meter{m} {route}", must=False).returncode for m, route in enumerate(ROUTES, first_meter)
    ]


isolate()
site = by_ceremony(meters=10, interval_s=3, cutoff_s=2, lead_s=15, terms="--notice 2")
site.start(GRIDSUM_NODE_ACCESS__ANONYMOUS_READS="false")
site.await_ready()
site.start_gateway("--tokens tokens.toml")
until("there are totals", lambda: site.total(2))
with ThreadPoolExecutor(len(ALL)) as pool:
    list(pool.map(lambda o: run(f"gridsum ceremony rotate --dir operator{o} --wait 90s"), ALL))
until("the old secrets are erased", lambda: not any(Path().glob("operator*/keys/epoch-0-*.key")), 240)
codes = exit_codes(1)
site.kill(ALL)
site.start(GRIDSUM_NODE_ACCESS__ANONYMOUS_READS="false")
site.await_ready()
codes += exit_codes(3)
finish(codes != [1] * 4, f"direct and by a gateway, before and after the restart, `submit` exits with {codes}")
