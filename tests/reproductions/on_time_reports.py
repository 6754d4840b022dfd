#!/usr/bin/env python3
"""Reports lie in the sockets of all seven nodes across a cutoff. Usage: on_time_reports.py CASE

Half of the meters send datagrams, and half are in an upload. Each report is sent once, and some only after the cutoff.

  start   The nodes are starting, and that takes until after the cutoff.
  pause   The nodes are paused.
  unsaid  The same, but the late upload does not say that it is.
  cut     As `pause`, but the upload's last byte stays with its gateway, as when a socket is full.
  flood   No reports are sent. One node is starting, and must take more junk than any socket holds.
  syncfs  No reports are sent. A sync of their filesystem takes an hour, and the nodes must start all the same.
"""

import os
import signal
import socket
import sys
import time

from launcher import ALL, admin_port, by_ceremony, finish, get, isolate, port, run, until, within
from reports import Reports, wh

CUTOFF_S, HOUR_S = 15, 3600
ON_TIME, LATE = range(1, 53), range(53, 57)


def send(reports, meters, is_late, is_cut=False):
    """Returns the uploads' connections, which must stay open."""
    reports.send(meters[::2])
    return [reports.upload(meters[1::2], operator, is_late, is_cut) for operator in ALL]


def udp_sockets(operator):
    """The kernel's rows for them."""
    with open("/proc/self/net/udp") as four, open("/proc/self/net/udp6") as six:
        return [row.split() for row in [*four, *six] if f":{port(operator):04X} " in row]


def lie_in_sockets(case):
    site = by_ceremony(meters=LATE[-1], interval_s=900, cutoff_s=CUTOFF_S, lead_s=600)
    reports = Reports(site, [*ON_TIME, *LATE])
    site.start()
    site.await_ready()
    site.kill(ALL, with_mirrors=True)
    site.set_clocks(site.close(0) - (0 if case == "start" else 7))
    if case != "start":
        site.start()
        site.await_ready()
        for node in site.nodes.values():
            node.send_signal(signal.SIGSTOP)
    else:
        site.start(syncfs_s=CUTOFF_S + 2)
        until("their sockets are open", lambda: all(udp_sockets(operator) for operator in ALL), 30)
    site.sleep_until(site.close(0), must=False)
    links = send(reports, ON_TIME, is_late=False, is_cut=case == "cut")
    site.sleep_until(site.close(0) + CUTOFF_S, must=case != "cut")
    site.sleep_until(site.now() + 0.5)
    links += send(reports, LATE, is_late=case != "unsaid")
    for node in site.nodes.values():
        node.send_signal(signal.SIGCONT)
    total = until("the total is out", lambda: site.total(0), 120)
    if case == "cut":
        assert total[1] in (len(ON_TIME[::2]), len(ON_TIME) - 1), f"{total[1]} count, so the cut has affected others"
    # The byte that is cut off belongs to one report alone.
    is_wrong = total[1] != len(ON_TIME) - 1 if case == "cut" else total != (sum(map(wh, ON_TIME)), len(ON_TIME))
    finish(is_wrong, f"the total counts {total[1]} meters, and {len(ON_TIME)} were on time")


def start_beside_a_busy_filesystem():
    os.mkdir("site")
    run("mount -t tmpfs site site")
    os.chdir("site")
    by_ceremony(meters=1, interval_s=60, cutoff_s=5, lead_s=600).start(syncfs_s=HOUR_S)
    serve = within(60, lambda: all(get(admin_port(operator), "/v1/status")[0] == 200 for operator in ALL))
    finish(not serve, "the nodes serve" if serve else "the nodes wait for the sync")


def flood_a_starting_node():
    """The junk comes no faster than the node takes it, so that a busy machine loses none."""
    by_ceremony(meters=1, interval_s=60, cutoff_s=5, lead_s=600).start([1], syncfs_s=HOUR_S)
    until("its sockets are open", lambda: udp_sockets(1), 30)
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        # A socket holds 64 MiB at most, and the kernel charges over 1 KB for each datagram.
        for _ in range(1100):
            for _ in range(64):
                stranger.sendto(bytes(300), ("127.0.0.1", port(1)))
            deadline = time.monotonic() + 60
            while any(not row[4].endswith(":00000000") for row in udp_sockets(1)):
                if time.monotonic() > deadline:
                    finish(True, "the node has stopped reading")
                time.sleep(0.001)
    dropped = sum(int(row[-1]) for row in udp_sockets(1))
    finish(dropped > 0, f"its sockets dropped {dropped} datagrams")


isolate()
CASES = {"syncfs": start_beside_a_busy_filesystem, "flood": flood_a_starting_node}
CASES.get(sys.argv[1], lambda: lie_in_sockets(sys.argv[1]))()
