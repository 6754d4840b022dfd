"""Whether a gateway whose clock is outside the dates of the operators' certificates passes on readings.

All operators have `https`. With --mixed only three have, and with --control none.
"""

import sys
from pathlib import Path

from launcher import (
    ALL,
    GATEWAY_PORT,
    WORK,
    admin_port,
    by_ceremony,
    faults,
    finish,
    get,
    isolate,
    port,
    run,
    start,
    until,
    upload_port,
)

SLOW_S, FAST_S = 2 * 86_400, 400 * 86_400

isolate()
cards: dict[int, dict[str, str]] = {}
trust: dict[str, str] = {}
if "--control" not in sys.argv:
    secured = [1, 2, 3] if "--mixed" in sys.argv else ALL
    for o in secured:
        run(f"gridsum certificate --host 127.0.0.1 --out tls{o}")
        cards[o] = {
            "--url": f"https://127.0.0.1:{port(o)}",
            "--upload-url": f"https://127.0.0.1:{upload_port(o)}",
            "--authority": f"{WORK}/tls{o}/ca.pem",
        }
    Path("authorities.pem").write_text("".join(Path(f"tls{o}/ca.pem").read_text() for o in secured))
    trust["GRIDSUM_CA"] = str(WORK / "authorities.pem")
committee = by_ceremony(50, 600, 300, 10, cards=cards)
committee.start()
until("the nodes are ready", lambda: all(get(admin_port(o), "/readyz")[0] == 200 for o in ALL))


def is_saved(meter: int, clock_ahead_s: int, timeout_s: int) -> bool:
    """Whether a meter gets a receipt through a gateway of its own, which has such a clock."""
    listen = GATEWAY_PORT + meter
    line = f"gridsum gateway --listen 127.0.0.1:{listen} --tokens tokens.toml"
    start(f"gateway{meter}", line, **trust, **faults(clock_ahead_s))
    until("the gateway is up", lambda: get(listen, "/healthz")[0] == 200)
    committee.sleep_until(committee.close(0), must=False)
    route = f"--gateway coap://127.0.0.1:{listen} --no-direct --timeout {timeout_s}"
    return run(f"gridsum-meter submit --dir meter{meter} --interval 0 --wh 1 {route}", must=False).returncode == 0


assert is_saved(1, 0, 60), "a gateway with a right clock does not work"
is_lost = not (is_saved(2, -SLOW_S, 10) and is_saved(3, FAST_S, 10))
finish(is_lost, f"gateways that are 2 days slow and 400 fast {'lost a reading' if is_lost else 'lost no reading'}")
