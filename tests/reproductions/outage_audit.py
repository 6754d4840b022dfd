#!/usr/bin/env python3
"""An interval that is published after a stall loses its stubs, or even its list, the moment that it is published.
Usage: outage_audit.py [INTERVALS]

Every reading of interval 0 is saved. Three nodes then go down before its cutoff, and return so many intervals later:
10 by default, which is two and a half hours in production. With over 192, the inclusion list goes too. Retention is
the default.
"""

import sys

from launcher import ALL, by_ceremony, faults, finish, get, isolate, port, run, until, within
from reports import Reports

isolate()
away = int(sys.argv[1]) if sys.argv[1:] else 10
site = by_ceremony(meters=60, interval_s=3 if away < 50 else 1, cutoff_s=3, lead_s=600)
reports = Reports(site, range(1, 61))
# The ceremony and the reports take as long as they take. Then the clocks are set to 8 s before the first close.
site.set_clocks(site.close(0) - 8)
site.start()
site.await_ready()
site.sleep_until(site.close(0) - 2, must=False)
print("interval 0:", dict(reports.outcomes()))
site.kill([5, 6, 7])
assert site.now() < site.close(0) + site.cutoff_s
site.sleep_until(site.close(away))
site.start([5, 6, 7])
total = until("interval 0 is published", lambda: site.total(0))
published = site.now()
print(f"it is published after {away} intervals: {total[0]} Wh over {total[1]} meters")
path = "/v1/intervals/0/" + ("entries" if away > 192 else "stubs")
is_gone = within(7 * site.interval_s if away < 50 else 100, lambda: all(get(port(o), path)[0] == 410 for o in ALL))
verdict = f"{site.now() - published:.1f} s later, {path} is {'410 at all seven operators' if is_gone else 'served'}"
if is_gone:
    print("meters that ask now are told:", dict(reports.outcomes(seconds=3)))
audit = run("gridsum audit --interval 0", must=False, **faults(site.ahead_s))
print("gridsum audit exits with", audit.returncode, (audit.stdout + audit.stderr).strip()[-300:])
finish(bool(is_gone), verdict)
