#!/usr/bin/env python3
"""Reports lie in the sockets of all seven nodes across a cutoff. Usage: on_time_reports.py CASE

Half of the meters send datagrams, and half are in an upload. Each report is sent once, and some only after the cutoff.

  start   The nodes are starting, and that takes until after the cutoff.
  pause   The nodes are paused.
  cut     The same, but the upload's last byte stays with its gateway, as when a socket is full.
  flood   No reports are sent. One node is starting, and must take more junk than any socket holds.
  syncfs  No reports are sent. A sync of their filesystem takes an hour, and the nodes must start all the same.
"""

import os
import re
import signal
import socket
import struct
import subprocess
import sys
import time

from harness import ALL, WORK, Site, main, shim, until, wh

CUTOFF_S = 15
ON_TIME, LATE = range(1, 53), range(53, 57)
REPORT_BYTES, TICKET_BYTES = 680, 8


def upload(site, meters, operator, is_late, is_cut):
    parcels = [site.parcels[0, meter] for meter in meters]
    tickets = -REPORT_BYTES - TICKET_BYTES * (len(ALL) + 1 - operator)
    body = parcels[0][:1] + struct.pack("<Q?H", 0, is_late, len(parcels))
    body += b"".join(struct.pack("<H", REPORT_BYTES) + parcel[-REPORT_BYTES:] for parcel in parcels)
    body += b"".join(parcel[tickets:][:TICKET_BYTES] for parcel in parcels)
    with open(f"{site.dir}/token{operator}") as file:
        token = file.read().strip()
    port = re.findall(r"uploads=\"?http://[^:]+:(\d+)", site.log(operator))[-1]
    link = socket.create_connection(("127.0.0.1", int(port)))
    head = f"POST /v1/reports HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {token}\r\ncontent-length: {len(body)}\r\n"
    link.sendall(f"{head}\r\n".encode() + (body[:-1] if is_cut else body))
    return link


def send(site, meters, is_late, is_cut=False):
    """Returns the uploads' connections, which must stay open."""
    site.send(0, meters[::2], ALL)
    return [upload(site, meters[1::2], operator, is_late, is_cut) for operator in ALL]


def udp_sockets(site, operator):
    """The kernel's rows for them."""
    with open("/proc/self/net/udp") as four, open("/proc/self/net/udp6") as six:
        return [row.split() for row in [*four, *six] if f":{site.port(operator):04X} " in row]


def lie_in_sockets(case):
    site = Site(meters=LATE[-1], interval=900, cutoff=CUTOFF_S, lead=600)
    for operator in ALL:
        with open(f"{site.dir}/{site.config(operator)}", "a") as settings:
            settings.write(site.run(f"token gateway --may-upload --out token{operator}").stdout)
    site.prepare(0)
    site.start(ALL)
    site.ready(ALL)
    site.stop()
    site.ahead = site.close(0) - (0 if case == "start" else 7) - site.now()
    if case != "start":
        site.start(ALL)
        site.ready(ALL)
        for node in site.nodes.values():
            node.send_signal(signal.SIGSTOP)
    else:
        site.start(ALL, SLOW_SYNCFS_MS=str((CUTOFF_S + 2) * 1000))
        until("their sockets are open", lambda: all(udp_sockets(site, operator) for operator in ALL))
    site.sleep_until(site.close(0), must=False)
    links = send(site, ON_TIME, is_late=False, is_cut=case == "cut")
    site.sleep_until(site.close(0) + CUTOFF_S, must=case != "cut")
    site.sleep_until(site.now() + 0.5)
    links += send(site, LATE, is_late=True)
    for node in site.nodes.values():
        node.send_signal(signal.SIGCONT)
    total = until("the total is out", lambda: site.total(1, 0), 120)
    print(f"the total counts {total[1]} meters, and {len(ON_TIME)} were on time")
    if case == "cut":
        # Only the datagrams are whole, and they are too few for a total.
        return total[1] != len(ON_TIME[::2])
    return total[:2] != (sum(wh(meter, 0) for meter in ON_TIME), len(ON_TIME))


def start_beside_a_busy_filesystem():
    os.mkdir(f"{WORK}/site")
    subprocess.run(["mount", "-t", "tmpfs", "site", f"{WORK}/site"], check=True)
    site = Site(meters=1, lead=600)
    for operator in ALL:
        os.mkdir(f"{WORK}/run{operator}")
        site.start([operator], LD_PRELOAD=shim(), SLOW_SYNCFS_MS="3600000", RUNTIME_DIRECTORY=f"{WORK}/run{operator}")
    return not until("they serve", lambda: all(site.status(operator) for operator in ALL), 60, must=False)


def flood_a_starting_node():
    """The junk comes no faster than the node takes it, so that a busy machine loses none."""
    site = Site(meters=1, lead=600)
    site.start([1], LD_PRELOAD=shim(), SLOW_SYNCFS_MS="3600000")
    until("its sockets are open", lambda: udp_sockets(site, 1))
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        # A socket holds 64 MiB at most, and the kernel charges over 1 KB for each datagram.
        for _ in range(1100):
            for _ in range(64):
                stranger.sendto(bytes(300), ("127.0.0.1", site.port(1)))
            deadline = time.monotonic() + 60
            while any(not row[4].endswith(":00000000") for row in udp_sockets(site, 1)):
                if time.monotonic() > deadline:
                    return True
                time.sleep(0.001)
    return any(row[-1] != "0" for row in udp_sockets(site, 1))


CASES = {"syncfs": start_beside_a_busy_filesystem, "flood": flood_a_starting_node}
main(CASES.get(sys.argv[1], lambda: lie_in_sockets(sys.argv[1])))
