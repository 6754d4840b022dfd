"""The feed and Python's `follow` beside brokers, pipes and networks that fail."""

import json
import os
import select
import signal
import socket
import subprocess
import time
from itertools import islice

import pytest
import requests
import test_feed
from conftest import run_past
from gridsum import Client
from programs import GRIDSUM, ROOT, until
from python.support import Network
from test_feed import assert_no_gap

room, ticking = test_feed.room, test_feed.ticking
FORGETFUL = "allow_anonymous true\npersistence false"


def soon(probe):
    """For what takes a few seconds at most."""
    deadline = time.monotonic() + 60
    until(lambda: probe() or time.monotonic() > deadline)
    assert time.monotonic() <= deadline


def state(room, output):
    return json.loads((room.folder / f"feed-state/{output}.json").read_text())


def test_intervals_wait_for_a_historian_that_the_broker_has_forgotten(room, ticking):
    committee, broker = ticking[0], room.broker(FORGETFUL)
    historian = room.subscribe()
    feed = room.feed(committee, room.mqtt)
    until(lambda: room.heard("intervals") and state(room, "mqtt")["next"] > room.heard("intervals")[0]["interval"])
    # What the broker has taken and not passed on is its own to lose.
    feed.kill()
    feed.wait()
    until(lambda: room.heard("intervals")[-1]["interval"] >= state(room, "mqtt")["next"] - 1)
    for process in (broker, historian):
        process.kill()
        process.wait()
    room.feed(committee, room.mqtt)
    last = int(list(islice(Client(committee.file).follow(scope="system"), 4))[-1].interval[0])
    room.broker(FORGETFUL)
    room.logged("gridsum/intervals", "broker")
    soon(lambda: "cannot catch up" in requests.get(f"{room.url}/readyz", timeout=60).text)
    room.subscribe()
    assert_no_gap(lambda: room.heard("intervals"), last)
    until(room.is_ready)


def test_the_state_of_the_first_format_is_taken_up(room, past):
    with room.feed(past, "--json") as feed:
        until(lambda: room.lines("feed"))
        feed.kill()
    first = {"format": 1, "deployment": state(room, "lines")["deployment"], "next": 10**9, "unpublished": [7]}
    (room.folder / "feed-state/lines.json").write_text(json.dumps(first))
    room.feed(past, "--json")
    soon(lambda: json.loads(room.lines("feed")[-1])["interval"] == 7)


def test_one_look_at_the_topics_leaves_the_status_live_and_the_wait_has_a_metric(room, ticking):
    room.broker()
    address = "-h", "127.0.0.1", "-p", str(room.broker_port)
    room.start("status", "mosquitto_sub", *address, "-t", "gridsum/status")
    look = room.start("look", "mosquitto_sub", *address, "-t", "gridsum/intervals", "-q", "1", "-C", "1")
    room.feed(ticking[0], room.mqtt)
    look.wait(timeout=60)
    soon(lambda: "gridsum_feed_held_up 1" in requests.get(f"{room.url}/metrics", timeout=60).text)
    before = len(room.lines("status")) + 1
    soon(lambda: "live" in room.lines("status")[before:])


def test_intervals_that_the_broker_refuses_wait_on_the_same_connection(room, past):
    rights = "topic read #\n" + "".join(f"topic gridsum/{it}\n" for it in ("status", "district/#", "system/#"))
    (room.folder / "rights").write_text(rights)
    broker = room.broker("allow_anonymous true\nacl_file rights")
    room.subscribe()
    room.feed(past, room.mqtt)
    soon(lambda: len(room.heard("status")) > 2 and room.heard("status")[-1] == "stale" and not room.is_ready())
    (room.folder / "rights").write_text("topic #\n")
    broker.send_signal(signal.SIGHUP)
    soon(lambda: room.heard("intervals"))
    assert "offline" not in room.heard("status")


def test_lines_that_a_sockets_reader_never_took_are_still_owed(room, past):
    command = [GRIDSUM, "feed", "--committee", past.file, "--listen=127.0.0.1:0", "--json", "--first-interval=0"]
    ours, its = socket.socketpair()
    with ours, its, subprocess.Popen(command, cwd=room.folder, stdout=its) as feed:
        ours.settimeout(60)
        ours.recv(1)
        deadline = time.monotonic() + 20
        until(lambda: state(room, "lines")["next"] > 0 or time.monotonic() > deadline)
        feed.kill()
    assert state(room, "lines")["next"] == 0


def test_a_sockets_next_reader_misses_no_line_and_gets_few_twice(room, past):
    def take(lines):
        command = [GRIDSUM, "feed", "--committee", past.file, "--listen=127.0.0.1:0", "--json", "--first-interval=0"]
        ours, its = socket.socketpair()
        with its, subprocess.Popen(command, cwd=room.folder, stdout=its), ours, ours.makefile("rb", 0) as reader:
            ours.settimeout(60)
            taken = [json.loads(reader.readline())["interval"] for _ in range(lines)]
            time.sleep(1)
        return taken

    assert take(40) == list(range(40))
    assert 10 <= take(1)[0] <= 40


def test_a_line_that_a_stop_has_cut_short_in_a_pipe_does_not_spoil_its_repeat(room):
    with run_past(room.folder, "--districts=600", "--days=1") as (committee, _):
        command = [GRIDSUM, "feed", "--committee", committee.file, "--listen=127.0.0.1:0", "--json"]
        ours, its = os.pipe()
        with open(ours, "rb") as reader, open(its, "wb") as writer:
            with subprocess.Popen([*command, "--first-interval=7"], cwd=room.folder, stdout=writer) as feed:
                select.select([reader], [], [], 60)
                feed.kill()
            with subprocess.Popen(command, cwd=room.folder, stdout=writer) as feed:
                torn, repeat = reader.readline(), reader.readline()
                feed.kill()
    assert len(torn) < len(repeat) and json.loads(repeat)["interval"] == 7


@pytest.mark.parametrize("limit", ["max_packet_size 4096", "message_size_limit 12000"], ids=["named", "unnamed"])
def test_parts_keep_to_the_largest_packet_that_the_broker_takes(room, limit):
    with run_past(room.folder, "--districts=400", "--days=1") as (committee, _):
        room.broker(f"allow_anonymous true\n{limit}")
        room.subscribe()
        room.feed(committee, room.mqtt)
        soon(lambda: any(it["part"] == it["parts"] for it in room.heard("intervals")))
        parts = room.heard("intervals")
        assert sum(len(it["figures"]) for it in parts[: parts[0]["parts"]]) == 401


def test_another_feeds_last_will_does_not_outlast_a_live_status(room, past):
    room.broker()
    room.subscribe()
    other = room.feed(past, room.mqtt, "--state=other")
    until(room.is_ready)
    (room.folder / "feed.log").unlink()
    room.feed(past, room.mqtt)
    until(room.is_ready)
    other.kill()
    until(lambda: "offline" in room.heard("status"))
    soon(lambda: room.heard("status")[-1] == "live")


def test_live_ends_with_the_figures_and_a_feed_without_totals_says_stale(room, ticking):
    committee, server = ticking
    room.broker()
    properties = "-V", "5", "-F", "%p %E", "-t", "gridsum/status"
    room.start("status", "mosquitto_sub", "-h", "127.0.0.1", "-p", str(room.broker_port), *properties)
    feed = room.feed(committee, room.mqtt)
    live = until(lambda: [line for line in room.lines("status") if line.startswith("live")])[0]
    assert live.split()[1:] and int(live.split()[1]) <= 10
    server.send_signal(signal.SIGSTOP)
    feed.kill()
    until(lambda: room.lines("status")[-1].startswith("offline"))
    room.feed(committee, room.mqtt)
    soon(lambda: room.lines("status")[-1].startswith("stale"))


def test_a_name_that_the_broker_refuses_is_not_live(room, past):
    (room.folder / "rights").write_text("topic deny gridsum/district/District 003\ntopic #\n")
    room.broker("allow_anonymous true\nacl_file rights")
    room.subscribe()
    room.feed(past, room.mqtt)
    until(lambda: room.heard("district/District 004") and len(room.heard("status")) > 2)
    assert not room.heard("district/District 003")
    assert "live" not in room.heard("status")


def test_a_level_that_the_broker_refuses_is_not_live_and_holds_up_no_interval(room, past):
    rights = "topic read #\n" + "".join(f"topic gridsum/{it}\n" for it in ("status", "intervals", "system/#"))
    (room.folder / "rights").write_text(rights)
    broker = room.broker("allow_anonymous true\nacl_file rights")
    room.subscribe()
    room.feed(past, room.mqtt)
    until(lambda: room.heard("intervals") and room.heard("system/all") and room.heard("status"))
    assert set(room.heard("status")) == {"stale"}
    room.logged("district/District 001: it refuses a message")
    soon(lambda: not room.is_ready())
    (room.folder / "rights").write_text("topic #\n")
    broker.send_signal(signal.SIGHUP)
    soon(lambda: room.is_ready() and room.heard("district/District 003"))


def test_lines_that_a_pipes_reader_never_took_come_again(room, past):
    def take(lines):
        command = [GRIDSUM, "feed", "--committee", past.file, "--listen=127.0.0.1:0", "--json", "--first-interval=0"]
        with subprocess.Popen(command, cwd=room.folder, stdout=subprocess.PIPE, bufsize=0) as feed:
            taken = [json.loads(feed.stdout.readline())["interval"] for _ in range(lines)]
            # The next line has been written, and its reader dies in the middle of it.
            feed.stdout.read(1)
            time.sleep(1)
        return taken

    assert take(3) + take(2) == [0, 1, 2, 3, 4]


def test_a_line_that_a_full_disk_has_cut_short_does_not_spoil_its_repeat(room, past):
    (room.folder / "feed.out").write_text('{"interval":7,"start')
    room.feed(past, "--json", "--first-interval=7")
    until(lambda: len(room.lines("feed")) > 1)
    assert json.loads(room.lines("feed")[1])["interval"] == 7


def test_the_system_names_the_district_that_its_total_lacks(room, past):
    room.feed(past, "--json", "--first-interval=7")
    system = json.loads(until(lambda: room.lines("feed"))[0])["figures"][0]
    assert (system["name"], system["quality"], system["missing"]) == ("all", "good", ["District 001"])


def test_an_outage_makes_the_system_partial_and_only_a_series_of_its_own_assumes_power(room, past):
    # The second district is dark from noon to two on every third day.
    today = Client(past.file).totals(scope="system").interval[0] // 96
    noon = 96 * ((today - 1) // 3 * 3) + 48
    options = "--json", "--areas=areas.csv", "--assume-power-on", f"--first-interval={noon - 200}"
    room.feed(past, *options)
    lines = until(lambda: len(lines := room.lines("feed")) > 216 and lines)
    figures = [{it["name"]: it for it in json.loads(line)["figures"]} for line in lines[192:216]]
    before, during = figures[7:9]
    names = "all", "Rest", "District 002"
    assert [(before[it]["quality"], before[it]["if_powered_kw"]) for it in names] == [("good", None)] * 3
    assert [during[it]["quality"] for it in names] == ["partial", "partial", "refused"]
    assert during["all"]["missing"] == ["District 001", "District 002"] and during["all"]["dark_districts"] == 1
    for name in names:
        # Each made-up total is up to 10% off its curve, so two hours are held against those around them.
        around = sum(it[name]["estimate_kw"] for it in figures[:8] + figures[16:]) / 2
        assert sum(it[name]["if_powered_kw"] for it in figures[8:16]) == pytest.approx(around, rel=0.15)
        assert (during[name]["estimate_kw"] or 0) <= 1.02 * (during[name]["kw"] or 0)


@pytest.mark.parametrize("by_proxy", [False, True])
def test_python_passes_over_no_interval_for_a_fault_of_the_network(past, by_proxy):
    outage = []

    def serve(_url, path, request):
        if path.endswith("/v1/intervals/11") and not outage:
            outage.append(time.monotonic() + 0.5)
        if outage and time.monotonic() < outage[0]:
            if by_proxy:
                return 404, b"<h1>Not Found</h1>"
            raise requests.ConnectionError
        answer = requests.get(request.url, timeout=60)
        return answer.content if answer.ok else None

    tables = islice(Client(past.file, session=Network(serve)).follow(after=9), 3)
    assert [table.interval[0] for table in tables] == [10, 11, 12]


@pytest.mark.parametrize("end", ["terminate", "kill"])
def test_a_feed_that_is_stopped_takes_its_figures_back_for_those_who_know_no_expiry(room, past, end):
    """One that is killed cannot, and its figure says how long it holds.

    Pins a limit: journal/bugs/bug-killed-feed-leaves-figure.md.
    """
    room.broker()
    room.subscribe()
    feed = room.feed(past, room.mqtt)
    until(lambda: room.heard("district/District 003"))
    getattr(feed, end)()
    feed.wait(60)
    until(lambda: room.heard("status")[-1:] == ["offline"])
    hear_the_rest(room)
    last = room.heard("district/District 003")[-1]
    assert (last["kw"] is None) == (end == "terminate") and last["valid_until_utc"] > last["end_utc"]


def test_a_feed_that_is_stopped_leaves_the_figures_of_another(room, past):
    room.broker()
    room.subscribe()
    stopped = room.feed(past, room.mqtt, "--state=stopped")
    until(room.is_ready)
    (room.folder / "feed.log").unlink()
    room.feed(past, room.mqtt)
    until(room.is_ready)
    stopped.terminate()
    assert stopped.wait(60) == 0
    hear_the_rest(room)
    assert room.heard("district/District 003")[-1]["kw"] is not None


def test_a_feed_that_is_cut_off_leaves_the_figures_of_another_while_that_lives(room, past, ticking):
    """The second committee stands for the same one, as a feed that is cut off sees it."""
    committee, server = ticking
    room.broker()
    room.subscribe()
    healthy = room.feed(past, room.mqtt, "--state=healthy")
    until(room.is_ready)
    (room.folder / "feed.log").unlink()
    room.feed(committee, room.mqtt)
    until(room.is_ready)
    hear_the_rest(room)
    before = len(room.heard("status"))
    server.send_signal(signal.SIGSTOP)
    until(lambda: not room.is_ready())
    since = len(room.heard("status"))
    until(lambda: len(room.heard("status")) > since + 2)
    assert set(room.heard("status")[before:]) == {"live"} and room.heard("system/all")[-1]["quality"] != "stale"
    healthy.kill()
    until(lambda: room.heard("system/all")[-1]["quality"] == "stale")


def hear_the_rest(room):
    room.start("mark", "mosquitto_pub", "-h", "127.0.0.1", "-p", str(room.broker_port), "-t", "gridsum/end", "-m", "{}")
    until(lambda: room.heard("end"))


def test_no_name_puts_a_dot_in_a_topic(room, past):
    (room.folder / "areas.csv").write_text("district,substation\nDistrict 003,St. Anne\n")
    room.broker()
    room.subscribe()
    room.feed(past, room.mqtt, "--areas=areas.csv")
    until(lambda: room.heard("district/District 004"))
    [topic] = {it["topic"] for it in map(json.loads, room.lines("heard")) if "/substation/" in it["topic"]}
    assert topic == "gridsum/substation/St%2E Anne", "RabbitMQ would make two levels of a dot"


def test_new_points_leave_the_control_rooms_own_columns(room, past):
    (room.folder / "points.csv").write_text("unit,address,level,name,tag\n1,0,system,all,P_TOTAL\n")
    assert len(room.points(past)) == 5
    rows = (room.folder / "points.csv").read_text().splitlines()
    assert rows[:3] == ["unit,address,level,name,tag", "1,0,system,all,P_TOTAL", "1,8,district,District 001,"]


def test_a_point_that_names_no_figure_is_logged(room, ticking):
    (room.folder / "points.csv").write_text("unit,address,level,name\n1,0,district,Nowhere\n")
    room.feed(ticking[0], "--modbus=127.0.0.1:0", "--points=points.csv")
    room.logged("(?s)verified.*verified")
    assert (room.folder / "feed.log").read_text().count("Nowhere") == 1


def test_the_dashboard_matches_each_name_as_the_pattern_that_grafana_makes_of_it():
    """Grafana puts backslashes before any apostrophe, but escapes the rest only for a variable of several values."""
    dashboard = json.loads((ROOT / "deploy/grafana/load.json").read_text())
    queries = " ".join(target["expr"] for panel in dashboard["panels"] for target in panel["targets"])
    for label in "name", "parent":
        assert queries.count(f'{label}=~"${label}"') == queries.count(f"${label}") > 0
        assert next(it for it in dashboard["templating"]["list"] if it["name"] == label)["multi"]
