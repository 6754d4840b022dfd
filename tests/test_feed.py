"""`gridsum feed`, as Prometheus, Mosquitto's clients and pymodbus see it. And Python's own way to follow totals."""

import csv
import json
import math
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path

import pytest
import requests
from conftest import PAST_GAP, run_past
from gridsum import Client, Stale
from ports import reserve_port
from programs import GRIDSUM, PROGRAMS, ROOT, attempt, started, until
from pymodbus.client import ModbusTcpClient

PATH = f"{PROGRAMS}:{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin"
STALE, GOOD, PARTIAL, REFUSED = 0, 1, 3, 4
# It would end a label, add a level to a topic, match other topics, and be a formula.
ODD = '=a/b+#"\\'
AREAS = f'district,substation,region\nDistrict 001,Small,All\nDistrict 003,"{ODD.replace(chr(34), 2 * chr(34))}",All\n'
AREAS += "District 002,,Rest\nDistrict 004,,Rest\n"


def is_open(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Room:
    """The programs of a control room. Each appends its output to NAME.out, and writes its log to NAME.log."""

    def __init__(self, folder, stack):
        self.folder, self.stack, self.broker_port = folder, stack, reserve_port()
        self.mqtt = f"--mqtt=mqtt://127.0.0.1:{self.broker_port}"
        (folder / "areas.csv").write_text(AREAS)

    def start(self, name, *command):
        with (self.folder / f"{name}.out").open("a") as out, (self.folder / f"{name}.log").open("w") as log:
            options = {"cwd": self.folder, "stdout": out, "stderr": log, "env": os.environ | {"PATH": PATH}}
            return self.stack.enter_context(started(*command, **options))

    def run(self, *arguments):
        return attempt(GRIDSUM, *arguments, cwd=self.folder)

    def logged(self, pattern, name="feed"):
        return until(lambda: re.search(pattern, (self.folder / f"{name}.log").read_text()))

    def lines(self, name):
        return (self.folder / f"{name}.out").read_text().split("\n")[:-1]

    def feed(self, committee, *options):
        process = self.start("feed", GRIDSUM, "feed", "--committee", committee.file, "--listen=127.0.0.1:0", *options)
        self.url = self.logged(r"serving metrics url=(\S+)\n")[1]
        return process

    def is_ready(self):
        return requests.get(f"{self.url}/readyz", timeout=60).ok

    def points(self, committee, *options):
        made = self.run("feed", "--committee", committee.file, "--points=points.csv", "--write-points", *options)
        assert made.returncode == 0, made.stderr
        rows = csv.DictReader((self.folder / "points.csv").read_text().splitlines())
        return {(row["level"], row["name"].lstrip("'")): int(row["address"]) for row in rows}

    def master(self):
        port = int(self.logged(r"serving Modbus address=\S+:(\d+)\n")[1])
        return self.stack.enter_context(ModbusTcpClient("127.0.0.1", port=port, timeout=60))

    def broker(self, settings="allow_anonymous true"):
        """As root it would become another user, who cannot read this folder."""
        common = f"user root\npersistence true\nlog_type all\nlistener {self.broker_port} 127.0.0.1\n"
        (self.folder / "broker.conf").write_text(f"{common}{settings}\n")
        process = self.start("broker", "mosquitto", "-c", "broker.conf")
        until(lambda: is_open(self.broker_port))
        return process

    def subscribe(self):
        """The broker keeps its session, as for a historian."""
        address = ("-h", "127.0.0.1", "-p", str(self.broker_port))
        historian = self.start(
            "heard", "mosquitto_sub", *address, "-t", "gridsum/#", "-F", "%j", "-q", "1", "-c", "-i", "historian"
        )
        self.logged("SUBACK", "broker")
        return historian

    def heard(self, topic):
        messages = map(json.loads, self.lines("heard"))
        payloads = [each["payload"] for each in messages if each["topic"] == f"gridsum/{topic}"]
        return payloads if topic == "status" else [json.loads(payload) for payload in payloads]

    def retained(self):
        command = ["mosquitto_sub", "-h", "127.0.0.1", "-p", str(self.broker_port), "-t", "gridsum/#", "-v", "-W", "1"]
        return subprocess.run(command, capture_output=True, text=True).stdout.splitlines()


@pytest.fixture
def room(tmp_path):
    with ExitStack() as stack:
        yield Room(tmp_path, stack)


@pytest.fixture
def ticking(tmp_path):
    """Made-up totals, a new interval every two seconds, and their server."""
    with run_past(tmp_path, "--districts=4", "--days=1", "--interval-s=2") as served:
        yield served


def point(master, address):
    """Its kW, quality, coverage, end and interval."""
    words, kinds = master.read_input_registers(address, count=8).registers, master.DATATYPE
    kw = master.convert_from_registers(words[:2], kinds.FLOAT32)
    return kw, words[2], words[3], *master.convert_from_registers(words[4:], kinds.UINT32)


def signed(committee, interval):
    """The Wh of each district, and under None the system's."""
    return {each["district"]: each["outcome"].get("wh") for each in committee.publication(interval)["statements"]}


def test_real_nodes_totals_reach_every_output_as_they_were_signed(room, committee):
    first, client = signed(committee, 0), Client(committee.file)
    schedule = client.committee.terms.schedule
    small, large = (next(name for name, wh in first.items() if (wh is None) == lacks) for lacks in (True, False))
    rows = (f"{name},{'North' if name in (small, large) else 'South'}\n" for name in first if name)
    (room.folder / "areas.csv").write_text("district,substation\n" + "".join(rows))
    points = room.points(committee, "--areas=areas.csv")
    room.broker()
    room.subscribe()
    room.feed(committee, "--areas=areas.csv", room.mqtt, "--json", "--modbus=127.0.0.1:0", "--points=points.csv")

    def kw(interval):
        return signed(committee, interval)[large] * 3600 / schedule.interval_ms

    tables = list(islice(client.follow(areas=room.folder / "areas.csv"), 2))
    assert tables[1].interval[0] == tables[0].interval[0] + 1
    assert all(table.partial_wh[0] == signed(committee, table.interval[0])[large] for table in tables)

    until(lambda: len(room.heard("intervals")) > 1 and len(room.lines("feed")) > 1)
    for whole in (*room.heard("intervals"), *map(json.loads, room.lines("feed"))):
        system, _, _, *districts = whole["figures"]
        assert {None: system["wh"]} | {it["name"]: it["wh"] for it in districts} == signed(committee, whole["interval"])
    north = next(it for it in room.heard("substation/North") if it["quality"] != "stale")
    assert (north["kw"], north["quality"], north["missing"]) == (kw(north["interval"]), "partial", [small])

    master = room.master()
    power, _, _, end, interval = until(
        lambda: (it := point(master, points["substation", "North"]))[1] == PARTIAL and it
    )
    assert power == pytest.approx(kw(interval), rel=1e-6) and end == schedule.start_ms(interval + 1) // 1000
    power, *_ = until(lambda: (it := point(master, points["district", small]))[1] == REFUSED and it)
    assert math.isnan(power)


def test_a_plan_keeps_a_running_committees_roster_and_its_tree_adds_up_the_totals(room, committee):
    roster = room.run("roster", "show", "--committee", committee.file).stdout
    (room.folder / "roster.csv").write_text(roster)
    header, *rows = roster.replace("district", "transformer", 1).splitlines()
    (room.folder / "export.csv").write_text("\n".join([f"{header},feeder,substation", *(f"{row},F,S" for row in rows)]))
    assert room.run("districts", "export.csv", "--out=plan").returncode == 2, "it must be told of the roster"
    assert room.run("districts", "export.csv", "--out=plan", "--roster=roster.csv").returncode == 0
    assert (room.folder / "plan/districts.csv").read_text() == roster
    table = Client(committee.file).totals(areas=room.folder / "plan/areas.csv")
    whole = sum(wh or 0 for name, wh in signed(committee, table.interval[0]).items() if name)
    assert list(table.partial_wh) == [whole, whole]


@pytest.mark.skipif(not shutil.which("prometheus"), reason="needs Prometheus")
def test_prometheus_has_each_figure_under_its_own_name_and_answers_the_dashboard(room, past):
    room.feed(past, "--areas=areas.csv")
    until(room.is_ready)
    text = requests.get(f"{room.url}/metrics", timeout=60).text
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    job = {"job_name": "gridsum-feed", "static_configs": [{"targets": [room.url.removeprefix("http://")]}]}
    rules, port = str(ROOT / "deploy/prometheus/feed-alerts.yml"), reserve_port()
    settings = {"global": {"scrape_interval": "1s"}, "scrape_configs": [job], "rule_files": [rules]}
    (room.folder / "prometheus.yml").write_text(json.dumps(settings))
    options = "--config.file=prometheus.yml", "--storage.tsdb.path=series", f"--web.listen-address=127.0.0.1:{port}"
    room.start("prometheus", "prometheus", *options)
    room.logged("Server is ready", "prometheus")

    def ask(query, **at):
        answer = requests.get(f"http://127.0.0.1:{port}/api/v1/query", params={"query": query, **at}, timeout=60)
        return {each["metric"].get("name"): float(each["value"][1]) for each in answer.json()["data"]["result"]}

    until(lambda: ask("gridsum_feed_interval offset 2s"))
    now = {"time": time.time() - 2}
    totals = signed(past, int(ask("gridsum_feed_interval", **now)[None]))
    loads = {name or "all": wh * 4 / 1000 for name, wh in totals.items() if wh is not None}
    assert ask('gridsum_load_kilowatts{name!="Rest"}', **now) == loads | {ODD: loads["District 003"]}
    assert ask('gridsum_partial_load_kilowatts{name!="Rest"}', **now) == {"All": loads["District 003"]}
    assert ask("gridsum_load_quality", **now).items() >= {"All": PARTIAL, "Small": REFUSED, ODD: GOOD}.items()
    for panel in json.loads((ROOT / "deploy/grafana/load.json").read_text())["panels"]:
        for query in (target["expr"] for target in panel["targets"]):
            level, name = ("region", "All") if "partial" in query else ("district", "District 003")
            query = query.replace("$level", level).replace("$name", name).replace("$parent", ".*")
            days = 7 if "offset 1w" in query else "offset 1d" in query
            assert ask(query, time=now["time"] + days * 86400), query


def test_every_output_has_the_commands_estimate_and_a_margin_only_for_homes(room, past):
    points = room.points(past)
    room.broker()
    room.subscribe()
    room.feed(past, "--homes-only", room.mqtt, "--json", "--modbus=127.0.0.1:0", "--points=points.csv")
    master = room.master()

    def outputs():
        text = requests.get(f"{room.url}/metrics", timeout=60).text
        twin = master.read_input_registers(points["system", "all"], count=8, device_id=129).registers
        present, lines = room.heard("system/all"), [json.loads(line) for line in room.lines("feed")]
        is_whole = present and lines and present[-1]["estimate_margin_wh"] and "margin_kilowatts{" in text
        if is_whole and f"feed_interval {(interval := present[-1]['interval'])}\n" in text:
            is_of_one = lines[-1]["interval"] == point(master, 0)[-1] == interval
            return is_of_one and (text, twin, present[-1], lines[-1]["figures"][0])
        return None

    text, twin, present, line = until(outputs)
    command = "totals", "--committee", past.file, "--homes-only", "--json", f"--interval={present['interval']}"
    row = json.loads(room.run(*command).stdout)["totals"][-1]
    expected = [row[name] * 4 / 1000 for name in ("estimate_wh", "estimate_margin_wh")]
    for figure in (present, line):
        assert [figure["estimate_kw"], figure["estimate_margin_kw"]] == expected and figure["wh"] == row["net_wh"]
    scraped = re.findall(r'estimate(?:d_load|_margin)_kilowatts\{level="system".* (.*)', text)
    assert list(map(float, scraped)) == expected
    *floats, powered = master.convert_from_registers(twin[:6], master.DATATYPE.FLOAT32)
    assert floats == pytest.approx(expected, rel=1e-6) and math.isnan(powered) and twin[6:] == [GOOD, 0]

    room.feed(past, "--state=other")
    until(room.is_ready)
    text = requests.get(f"{room.url}/metrics", timeout=60).text
    assert "estimated_load_kilowatts{" in text and "margin_kilowatts{" not in text


def test_a_running_feed_follows_a_switch_and_keeps_its_areas_through_a_faulty_file(room, ticking):
    committee, _ = ticking
    file, now = room.folder / "areas.csv", f"{datetime.now(UTC):%FT%TZ}"
    file.write_text(first := "district,area,from\nDistrict 001,A,\nDistrict 002,A,\nDistrict 003,B,\nDistrict 004,C,\n")
    room.feed(committee, "--json", "--areas=areas.csv")

    def newest():
        return {it["name"]: it for line in room.lines("feed")[-1:] for it in json.loads(line)["figures"]}

    until(newest)
    file.write_text(second := f"{first}District 004,B,{now}\nDistrict 003,Later,2999-01-01T00:00Z\n")
    until(lambda: newest()["District 004"]["parent"] == "B")
    assert ("area", "Later") in room.points(committee, "--areas=areas.csv")
    file.write_text(f"{second}District 004,C,tomorrow\n")
    room.logged("last version holds: line 8")
    count = len(room.lines("feed"))
    figures = until(lambda: len(room.lines("feed")) > count and newest())
    assert figures["B"]["wh"] == figures["District 003"]["wh"] + figures["District 004"]["wh"]
    assert (figures["C"]["quality"], figures["C"]["kw"], "Later" in figures) == ("refused", None, False)


def test_a_feed_says_so_for_as_long_as_its_areas_have_a_fault(room, ticking):
    room.feed(ticking[0], "--areas=areas.csv")
    until(room.is_ready)
    for more, is_faulty in ("District 004,,Other,tomorrow\n", True), ("", False):
        (room.folder / "areas.csv").write_text(AREAS + more)
        room.logged("has a fault" if is_faulty else "is read again")
        assert f"gridsum_feed_areas_faulty {is_faulty:d}\n" in requests.get(f"{room.url}/metrics", timeout=60).text
        until(lambda is_faulty=is_faulty: room.is_ready() != is_faulty)


def test_an_area_is_partial_beside_a_district_that_is_in_none(room, past):
    (room.folder / "areas.csv").write_text("district,area\nDistrict 001,A\nDistrict 002,A\nDistrict 003,B\n")
    room.feed(past, "--json", "--areas=areas.csv")
    area = next(it for it in json.loads(until(lambda: room.lines("feed"))[0])["figures"] if it["name"] == "B")
    assert (area["quality"], area["missing_districts"], area["missing"]) == ("partial", 1, ["District 004"])


def test_late_totals_are_flagged_in_every_output_and_never_pass_for_fresh_or_zero(room, ticking):
    committee, server = ticking
    address = room.points(committee)["district", "District 003"]
    room.broker()
    room.subscribe()
    room.feed(committee, room.mqtt, "--modbus=127.0.0.1:0", "--points=points.csv")
    master, follower = room.master(), Client(committee.file, timeout_s=2).follow("District 003", patience_s=0)
    until(lambda: room.is_ready() and point(master, address)[1] == GOOD)

    server.send_signal(signal.SIGSTOP)
    until(lambda: room.heard("status")[-1:] == ["stale"])
    last = room.heard("district/District 003")[-1]
    assert (last["kw"], last["wh"], last["quality"]) == (None, None, "stale")
    power, quality, *_ = point(master, address)
    assert math.isnan(power) and quality == STALE and not room.is_ready()
    text = requests.get(f"{room.url}/metrics", timeout=60).text
    assert "kilowatts{" not in text and set(re.findall(r"quality\{.*\} (.*)", text)) == {"0"}
    with pytest.raises(Stale):
        next(follower)

    server.send_signal(signal.SIGCONT)
    until(lambda: room.heard("status")[-1] == "live" and point(master, address)[1] == GOOD)
    assert_no_gap(lambda: room.heard("intervals"), point(master, address)[-1])


def assert_no_gap(messages, last):
    seen = until(lambda: max(seen := {each["interval"] for each in messages()}) >= last and seen)
    assert sorted(seen) == list(range(min(seen), max(seen) + 1)) and len(seen) > 2


def test_neither_a_killed_feed_nor_a_stopped_broker_leaves_a_gap_or_an_old_figure(room, ticking):
    committee, _ = ticking
    broker, options = room.broker(), (room.mqtt, "--json", "--areas=areas.csv")
    room.subscribe()
    feed = room.feed(committee, *options)
    until(lambda: room.heard("intervals") and room.lines("feed") and room.heard('substation/=a%2Fb%2B%23"\\'))

    def let_pass(intervals):
        return int(list(islice(Client(committee.file).follow(scope="system"), intervals + 1))[-1].interval[0])

    feed.kill()
    until(lambda: room.retained() == ["gridsum/status offline"])
    let_pass(1)
    room.feed(committee, *options)
    until(room.is_ready)
    room.logged("catching up")

    broker.terminate()
    broker.wait()
    last = let_pass(3)
    until(lambda: not room.is_ready())
    assert_no_gap(lambda: map(json.loads, room.lines("feed")), last)
    room.broker()
    assert_no_gap(lambda: room.heard("intervals"), last)


def test_an_interval_that_was_never_published_is_passed_over_and_remembered(room, past, caplog):
    feed = room.feed(past, "--json", f"--first-interval={PAST_GAP - 1}")
    until(lambda: len(room.lines("feed")) > 2)
    feed.terminate()
    assert feed.wait() == 0
    assert [json.loads(line)["interval"] for line in room.lines("feed")[:2]] == [PAST_GAP - 1, PAST_GAP + 1]
    state = room.folder / "feed-state/lines.json"
    saved = json.loads(state.read_text())
    assert saved["unpublished"] == [PAST_GAP]

    # Interval 7 stands for one that has been published since.
    state.write_text(json.dumps(saved | {"next": 10**9, "unpublished": [PAST_GAP, 7]}))
    room.feed(past, "--json")
    until(lambda: json.loads(state.read_text())["unpublished"] == [PAST_GAP])
    assert json.loads(room.lines("feed")[-1])["interval"] == 7

    tables = islice(Client(past.file).follow("District 003", after=PAST_GAP - 2), 2)
    assert [table.interval[0] for table in tables] == [PAST_GAP - 1, PAST_GAP + 1]
    assert f"interval {PAST_GAP} is passed over" in caplog.text


def test_a_byte_order_mark_is_no_part_of_the_password(room, past):
    subprocess.run(["mosquitto_passwd", "-c", "-b", room.folder / "users", "grid", "sesame"], check=True)
    (room.folder / "password").write_text("sesame\r\n", encoding="utf-8-sig")
    room.broker("password_file users")
    with room.feed(past, f"--mqtt=mqtt://grid@127.0.0.1:{room.broker_port}", "--mqtt-password-file=password") as feed:
        assert room.logged("publishing to the broker|NotAuthorized")[0] != "NotAuthorized"
        feed.kill()


def test_a_broker_is_reached_by_tls_and_what_it_refuses_is_not_taken_as_delivered(room, past):
    assert room.run("certificate", "--host=127.0.0.1", "--out=tls").returncode == 0
    subprocess.run(["mosquitto_passwd", "-c", "-b", room.folder / "users", "grid@utility", "sesame"], check=True)
    (room.folder / "password").write_text("sesame\n")
    (room.folder / "rights").write_text("user grid@utility\ntopic gridsum/status\n")
    settings = "certfile tls/certificate.pem\nkeyfile tls/key.pem\npassword_file users\nacl_file rights"
    broker = room.broker(settings)
    options = f"--mqtt=mqtts://grid%40utility@127.0.0.1:{room.broker_port}", "--mqtt-password-file=password"
    for wrong, complaint in [(options, "TLS fails"), ((options[0], "--mqtt-ca=tls/ca.pem"), "refuses the connection")]:
        with room.feed(past, *wrong) as feed:
            room.logged(complaint)
            feed.kill()

    def owed():
        return json.loads((room.folder / "feed-state/mqtt.json").read_text())["next"]

    first = owed()
    room.feed(past, *options, "--mqtt-ca=tls/ca.pem")
    room.logged("refuses a message: NotAuthorized")
    assert owed() == first
    (room.folder / "rights").write_text("user grid@utility\ntopic gridsum/#\n")
    broker.send_signal(signal.SIGHUP)
    until(lambda: owed() > first)


def test_a_meter_reads_its_broker_over_tls(room, past):
    assert room.run("certificate", "--host=127.0.0.1", "--out=tls").returncode == 0
    room.broker("certfile tls/certificate.pem\nkeyfile tls/key.pem\nallow_anonymous true")
    assert room.start("init", "gridsum-meter", "init", "--meter=1", "--district=A").wait() == 0
    source = f"--mqtt=mqtts://127.0.0.1:{room.broker_port}", "--mqtt-topic=p1"
    run = "gridsum-meter", "run", "--committee", past.file, "--allow-lab-keys", *source
    with room.start("meter", *run) as meter:
        room.logged("TLS fails", "meter")
        meter.kill()
    room.start("meter", *run, "--mqtt-ca=tls/ca.pem")
    room.logged("SUBACK", "broker")
    address = "-h", "127.0.0.1", "-p", str(room.broker_port), "--cafile", "tls/ca.pem"
    room.start("dongle", "mosquitto_pub", *address, "-t", "p1", "-m", "/ABC5 half\r\n/ABC5 of one\r\n")
    room.logged("cut short", "meter")


def test_modbus_addresses_never_change_and_nothing_can_be_written(room, past):
    before, after = room.points(past), room.points(past, "--areas=areas.csv")
    assert before.items() < after.items() and len(set(after.values())) == len(after) == 9
    room.feed(past, "--modbus=127.0.0.1:0", "--points=points.csv")
    master = room.master()
    until(room.is_ready)
    power, quality, *_ = point(master, after["substation", ODD])
    assert math.isnan(power) and quality == STALE, "this feed has no such area"
    assert len(master.read_holding_registers(3, count=61).registers) == 61
    refused = [
        master.write_register(0, 1),
        master.read_input_registers(68, count=5),
        master.read_input_registers(65535, count=1),
        master.read_input_registers(0, count=1, device_id=9),
    ]
    assert [answer.exception_code for answer in refused] == [1, 2, 2, 2]
    with socket.create_connection(("127.0.0.1", master.comm_params.port)) as other, suppress(OSError):
        other.sendall(b"GET / HTTP/1.1\r\n\r\n" * 1000)
    assert point(master, before["district", "District 003"])[1] == GOOD


def test_a_wrong_setting_stops_the_feed_and_says_what_to_do(room, past, ticking):
    def complaint(*options, committee=past):
        done = room.run("feed", "--committee", committee.file, "--listen=127.0.0.1:0", *options)
        assert done.returncode == 3
        return done.stderr

    assert "--mqtt-password-file" in complaint(f"--mqtt=mqtt://user:sesame@127.0.0.1:{room.broker_port}")
    assert "must be like mqtt://" in complaint("--mqtt=broker")
    assert "no wildcard" in complaint(room.mqtt, "--mqtt-prefix=grid/#")
    assert "--write-points makes it" in complaint("--modbus=127.0.0.1:0", "--points=points.csv")
    (room.folder / "points.csv").write_text("unit,address,level,name\n1,0,system,all\n1,4,district,A\n")
    assert "line 3: an address is a multiple of 8" in complaint("--modbus=127.0.0.1:0", "--points=points.csv")
    with room.feed(past, "--json") as feed:
        until(lambda: room.lines("feed"))
        in_use = complaint("--json")
        feed.kill()
    assert "another feed uses it" in in_use and "for another committee" in complaint("--json", committee=ticking[0])


@pytest.mark.parametrize(
    ("script", "signs"),
    [
        ("feed.sh", ["PARTIAL: District 001", 'kilowatts{level="substation",name="Hill"', '"good"', "with quality 1"]),
        ("districts.sh", ["80 meters and 1 districts are new, and 0 meters move", '"misplaced_meters":0']),
    ],
)
def test_the_examples_run(script, signs):
    env = os.environ | {"PATH": PATH, "PORTS": " ".join(str(reserve_port()) for _ in range(3))}
    done = subprocess.run([ROOT / "examples" / script], env=env, capture_output=True, text=True)
    assert done.returncode == 0 and all(sign in done.stdout for sign in signs), done.stdout + done.stderr
