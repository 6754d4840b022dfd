#!/usr/bin/env python3
"""Four kinds of flood at once, with the lab's siege, against one mirror and one gateway.

Meanwhile an auditor with no token audits an interval through that mirror alone. It is run by hand, with the release
programs, and takes about two minutes. ADDRESSES says how many besiege each of the two.
"""

import contextlib
import itertools
import os
import resource
import socket
import threading
import time
from collections import deque

import launcher
from launcher import GATEWAY_PORT, by_lab, finish, isolate, run, start, until
from rawhttp2 import HEADERS, SETTINGS, TRAILERS, Connection, frame, request

isolate()
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)

ADDRESSES, SECONDS = int(os.environ.get("ADDRESSES", "1000")), 75
# The sums of docs/scaling.md for strangers: the pools, and 50 KiB for each connection that may be open.
CONNECTIONS = min(16_384, os.sysconf("SC_OPEN_MAX"))
BOUND_MIB = {"mirror": 192 + CONNECTIONS * 50 // 1024, "gateway": 192 + 768 + 64 + CONNECTIONS * 50 // 1024}
TOWN = "town --committee operator1/committee.toml"
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0)


def source(network, number, addresses):
    return f"127.{network}.{number % addresses // 250}.{1 + number % addresses % 250}"


def trailers(port, number):
    connection = Connection(port, source(101, number, 4))
    connection.finish(connection.open(request("/healthz"), 500, trailers=True))
    return connection.socket


def stalled_sums(port, number):
    connection = Connection(port, source(102, number, 8))
    connection.open(request("/v1/energy?tz=UTC&per=month&from=2020-01-01&allow_gaps=true"), 200, trailers=False)
    return connection.socket


def sending(network, addresses, data):
    def connect(port, number):
        link = socket.create_connection(("127.0.0.1", port), 10, (source(network, number, addresses), 0))
        link.sendall(data)
        return link

    return connect


def flood(attack, port, per_s, held_max, struck):
    began, held = time.monotonic(), deque()
    for number in itertools.takewhile(lambda _: time.monotonic() < began + SECONDS, itertools.count()):
        with contextlib.suppress(OSError):
            held.append(attack(port, number))
            struck[0] += 1
        if len(held) > held_max:
            held.popleft().close()
        time.sleep(max(0, began + number / per_s - time.monotonic()))


def memory_mib(process, field):
    with open(f"/proc/{process.pid}/status") as lines:
        return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024


committee = by_lab(4, "--meters 20000 --districts 200 --intervals 1", interval_s=300, cutoff_s=30, lead_s=20)
# The mirror has a core to itself. Its threads for readers have a low priority, and the besiegers would starve them.
own, *others = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others)
committee.start()
committee.await_ready(90)
for thread in os.listdir(f"/proc/{committee.mirrors[1].pid}/task"):
    os.sched_setaffinity(int(thread), [own])
start("fleet", f"gridsum-lab fleet {TOWN} --state state --operators 4 --out record --batched")
_, counted = until("interval 0 is published", lambda: committee.total(0, district=None), 90)
assert counted, f"there is nothing to audit: {launcher.log('fleet')}"
victims = {"mirror": (committee.mirrors[1], launcher.port(1)), "gateway": (committee.start_gateway(), GATEWAY_PORT)}
calm = {name: memory_mib(process, "VmRSS") for name, (process, _) in victims.items()}

unfinished = sending(103, 3, PREFACE + frame(HEADERS, 0, 1, request("/") + TRAILERS[:2350]))
crowd = sending(104, 4000, b"GET /v1/totals HTTP/1.1\r\nhost: a\r\n\r\n")
attacks = [(trailers, 2, 20), (stalled_sums, 2, 200), (unfinished, 200, 4000), (crowd, 500, 4000)]
tallies = []
for _, port in victims.values():
    start(
        f"siege{port}", f"gridsum-lab lab siege {TOWN} --addresses {ADDRESSES} --seconds {SECONDS} --local-port {port}"
    )
    for attack, per_s, held_max in attacks:
        tallies.append([0])
        threading.Thread(target=flood, args=(attack, port, per_s, held_max, tallies[-1]), daemon=True).start()

audits, end = [], time.monotonic() + SECONDS
while time.monotonic() < end - 10:
    time.sleep(5)
    began = time.monotonic()
    audit = run("gridsum audit --interval 0 --operator 1", must=False)
    audits.append((audit.returncode, round(time.monotonic() - began, 1)))
    if audit.returncode != 0:
        print(audit.stderr)
time.sleep(max(0, end - time.monotonic()))

print(f"{counted} readings. Audits, by exit code and seconds: {audits}")
print("Connections of each flood:", [count for (count,) in tallies])
assert all(count for (count,) in tallies), "a flood did not strike"
is_within = True
for name, (process, _) in victims.items():
    peak = memory_mib(process, "VmHWM")
    print(f"The {name} went from {calm[name]} MiB to {peak} at most. It may grow by {BOUND_MIB[name]}.")
    is_within &= peak - calm[name] <= BOUND_MIB[name]
failed = sum(code != 0 for code, _ in audits)
finish(not is_within or failed > 0, f"memory is {'within' if is_within else 'past'} its bounds; {failed} audits failed")
