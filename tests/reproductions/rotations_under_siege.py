#!/usr/bin/env python3
"""Seven real nodes rotate twice, beside a stranger's flood, a hostile card, and meters with a round trip of 7 s.

Every meter must be in every total, from before the first rotation until after the second. It takes eleven minutes,
wants three cores that are not overloaded, and needs `cc`. So CI does not play it:

    .tools/venv/bin/python tests/reproductions/rotations_under_siege.py
"""

import asyncio
import json
import re
import socket
import threading
import time
from collections import Counter
from pathlib import Path

import p1
from launcher import ALL, GATEWAY_PORT, WORK, by_ceremony, finish, isolate, log, port, run, start, upload_port

# isort: split
import wire

METERS = range(1, 57)
SLOW_DIRECT, SLOW_BY_GATEWAY, BY_GATEWAY = range(1, 7), range(7, 11), range(11, 21)
ROUND_TRIP_S, DETOUR, TARPIT_PORT = 7, 10_000, 7999
WH = 101

# Requests for the next handovers: 600 short ones and 20 whole ones in each tenth of a second, for 20 minutes at most.
FLOOD = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(int count, char **arguments) {
    static unsigned char request[17 + 1024] = {0x50, 2, 0, 0, 0xb1, 'r', 0xff, 0, 4}, answer[2048];
    request[7] = atoi(arguments[1]);
    struct sockaddr_in to = {AF_INET, htons(atoi(arguments[2])), {htonl(INADDR_LOOPBACK)}};
    int port = socket(AF_INET, SOCK_DGRAM, 0);
    connect(port, (struct sockaddr *)&to, sizeof to);
    struct iovec brief = {request, 17}, whole = {request, sizeof request};
    static struct mmsghdr batch[620];
    for (int i = 0; i < 620; i++)
        batch[i].msg_hdr = (struct msghdr){.msg_iov = i % 31 ? &brief : &whole, .msg_iovlen = 1};
    long sent = 0, answered = 0;
    for (int tenth = 0; tenth < 12000; tenth++) {
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        usleep(101000 - now.tv_nsec / 1000 % 100000);
        while (recv(port, answer, sizeof answer, MSG_DONTWAIT) > 0) answered++;
        request[9] = 1 + tenth % 2;
        sent += sendmmsg(port, batch, 620, 0);
        if (tenth % 50 == 0) printf("%ld %ld\n", sent, answered), fflush(stdout);
    }
}
"""

# A slow meter's datagrams go to a port that is DETOUR higher, where `Detour` holds them up.
SLOW_LINK = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
int connect(int port, const struct sockaddr *to, socklen_t length) {
    int (*real)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect"), kind;
    getsockopt(port, SOL_SOCKET, SO_TYPE, &kind, &(socklen_t){sizeof kind});
    if (kind != SOCK_DGRAM || to->sa_family != AF_INET) return real(port, to, length);
    struct sockaddr_in detour = *(const struct sockaddr_in *)to;
    detour.sin_port = htons(ntohs(detour.sin_port) + DETOUR);
    return real(port, (struct sockaddr *)&detour, sizeof detour);
}
"""
delayed = Counter()


class Detour:
    """Passes datagrams on to a port, and its answers back, each after half the round trip."""

    def __init__(self, loop, port):
        self.loop, self.port, self.inner = loop, port, {}
        self.outer = socket.socket(type=socket.SOCK_DGRAM)
        self.outer.bind(("127.0.0.1", port + DETOUR))
        loop.add_reader(self.outer, self.forward)

    def forward(self):
        datagram, meter = self.outer.recvfrom(2048)
        if meter not in self.inner:
            self.inner[meter] = socket.socket(type=socket.SOCK_DGRAM)
            self.loop.add_reader(self.inner[meter], self.answer, meter)
        self.loop.call_later(ROUND_TRIP_S / 2, self.inner[meter].sendto, datagram, ("127.0.0.1", self.port))

    def answer(self, meter):
        delayed[self.port] += 1
        self.loop.call_later(ROUND_TRIP_S / 2, self.outer.sendto, self.inner[meter].recv(2048), meter)


# A ceremony allows it. Its name is long and redraws a screen, and its upload URL is odd and never answers.
HOSTILE_CARD = {
    "--name": "Operator7\x1b[2J\u202e" + "x" * 60,
    "--upload-url": f"http://127.0.0.1:{TARPIT_PORT}/]:[/../~",
}


def make(m, now):
    # One Wh comes a second before the rest, or this would be a register with coarse steps.
    since = now - town.interval_s / 2
    wh = 10**6 + (WH - 1) * town.under_way(since) + town.under_way(since + 1) + 7
    values = {"0-0:96.1.1": f"{m:032}", "0-0:1.0.0": p1.timestamp(now), "1-0:1.8.1": p1.kwh(wh)}
    return p1.telegram("dsmr-5.0.txt", values)


def rotate(epoch):
    commands = [start(f"rotate{o}", f"gridsum ceremony rotate --dir operator{o} --wait 2m") for o in ALL]
    assert not any(command.wait() for command in commands), log("rotate1")
    committee = next(Path("operator1/keys").glob(f"epoch-{epoch}-*.toml"))
    holds_from = json.loads(run(f"gridsum epoch wait {committee} --wait 180 --json").stdout)["holds_from"]
    print(f"epoch {epoch} is adopted, and holds from interval {holds_from}")
    return holds_from


def total(interval):
    """The district's verified total, as its Wh and its count of meters. The Wh are None if it was refused."""
    text = run(f"gridsum totals --interval {interval} --wait 120 --district Harbour --json", must=False).stdout
    wh = re.search(r'"net_wh": ?(-?\d+)', text)
    return wh and int(wh[1]), int(re.search(r'"counted_meters": ?(\d+)', text)[1])


def count(intervals):
    for k in intervals:
        town.sleep_until(town.close(k) + town.cutoff_s, must=False)
        totals[k] = total(k)
        epochs = Counter(log(f"meter{m}").count("learned of a new committee") for m in METERS)
        print(f"interval {k}: {totals[k][0]} Wh over {totals[k][1]} meters; meters by newest epoch: {dict(epochs)}")


isolate()
tarpit = socket.create_server(("127.0.0.1", TARPIT_PORT))
town = by_ceremony(len(METERS), interval_s=24, cutoff_s=22, lead_s=15, terms="--notice 10", cards={7: HOSTILE_CARD})
town.start(ALL[:6])
town.start([7], GRIDSUM_NODE_UPLOAD_LISTEN=f"127.0.0.1:{upload_port(7)}", GRIDSUM_NODE_FORWARDED="true")
town.await_ready()
town.start_gateway("--tokens tokens.toml")
ports = [GATEWAY_PORT, *map(port, ALL)]
loop = asyncio.new_event_loop()
detours = [Detour(loop, port) for port in ports]
threading.Thread(target=loop.run_forever, daemon=True).start()

Path("flood.c").write_text(FLOOD)
Path("slow.c").write_text(SLOW_LINK)
run("cc -O2 -o flood flood.c")
run(f"cc -O2 -shared -fPIC -DDETOUR={DETOUR} -o slow.so slow.c -ldl")
floods = [start(f"flood{port}", f"./flood {wire.VERSION} {port}") for port in ports]

p1.serve(METERS, make, seconds=1200)
for m in METERS:
    route = f"--gateway coap://127.0.0.1:{GATEWAY_PORT}" * (m in SLOW_BY_GATEWAY or m in BY_GATEWAY)
    route += " --no-direct" * (m in SLOW_BY_GATEWAY or m in BY_GATEWAY[::2])
    link = {"LD_PRELOAD": f"{WORK}/slow.so"} if m in SLOW_DIRECT or m in SLOW_BY_GATEWAY else {}
    p1.start_meter(m, route, **link)

totals, first = {}, town.under_way(time.time() + 3) + 2
count([first])
for epoch in (1, 2):
    holds_from = rotate(epoch)
    count(range(max(totals) + 1, holds_from + epoch))

sent, answered = zip(*(map(int, log(f"flood{port}").splitlines()[-1].split()) for port in ports), strict=True)
print(f"the stranger sent {sum(sent)} requests and read {sum(answered)} answers; {delayed.total()} answers were slow")
assert all(flood.poll() is None for flood in floods) and all(answered), "the flood did not strike"
assert all(delayed[port] for port in ports), "the slow link did not strike"
assert tarpit.accept(), "the gateway never tried the hostile card"
short = {k: it for k, it in totals.items() if it != (WH * len(METERS), len(METERS))}
finish(bool(short), f"{len(totals) - len(short)} of {len(totals)} totals count every meter; the others are {short}")
