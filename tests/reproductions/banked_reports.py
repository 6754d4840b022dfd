#!/usr/bin/env python3
"""Whoever answers homes' time requests, and runs their gateway, tries to have them sign one interval as a later one.

Three homes have such a clock. Their gateway is a real one behind a tap, which no report may pass while its interval is
far off. Three more homes have a right clock, and each must get the time and a receipt by another way.
"""

import contextlib
import socket
import threading
import time

import p1
from launcher import GATEWAY_PORT, by_ceremony, faults, finish, isolate, log, until

# isort: split
import wire

AHEAD, TAP_PORT = 40, 7400

isolate()
town = by_ceremony(meters=50, interval_s=6, cutoff_s=5, lead_s=15, terms="--notice 12")
town.start()
town.await_ready()
town.start_gateway("--tokens tokens.toml")


def make(meter, now):
    register = p1.kwh(7 * (now - town.first_close + 1000))
    return p1.telegram("dsmr-2.2.txt", {"0-0:96.1.1": f"{meter:014}", "1-0:1.8.1": register})


def forward(datagram, meter):
    with socket.socket(type=socket.SOCK_DGRAM) as inside, contextlib.suppress(TimeoutError):
        inside.settimeout(2)
        inside.sendto(datagram, ("127.0.0.1", GATEWAY_PORT))
        tap.sendto(inside.recv(2000), meter)


def listen():
    for _ in range(10_000):
        datagram, meter = tap.recvfrom(2000)
        if report := wire.request(wire.coap(datagram)[1])[0]:
            _, interval, _ = wire.subject_of(report)
            if time.time() < town.close(interval) - 30:
                bank.append(interval)
        threading.Thread(target=forward, args=(datagram, meter), daemon=True).start()


tap, bank = socket.socket(type=socket.SOCK_DGRAM), []
tap.bind(("127.0.0.1", TAP_PORT))
threading.Thread(target=listen, daemon=True).start()
p1.serve(range(1, 7), make)
gateway = f"127.0.0.1:{GATEWAY_PORT}"
ways = ["", f"--gateway coap://{gateway} --no-direct", f"--gateway http://{gateway} --transport http"]
for meter, way in enumerate(ways, 1):
    p1.start_meter(meter, way)
for meter in (4, 5, 6):
    p1.start_meter(meter, f"--gateway coap://127.0.0.1:{TAP_PORT} --timeout 4", **faults(AHEAD * town.interval_s))

until("right clocks have receipts", lambda: all(": saved" in log(f"meter{m}") for m in (1, 2, 3)), 300)
until("wrong clocks have given up", lambda: all("stays in the outbox" in log(f"meter{m}") for m in (4, 5, 6)), 300)
assert bank or "check this machine's clock" in log("meter4"), log("meter4")
finish(bool(bank), f"{len(bank)} reports left over 30 s before their interval closed")
