"""Readers that go on for ever: what they do when totals come out of order, and when their areas change."""

import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import requests
from gridsum import Client
from programs import GRIDSUM, started, until
from python.support import Network

EARLY = 1_000


def latest(committee):
    return int(Client(committee.file).totals(scope="system").interval[0])


def keeping_back(interval, is_kept, note=len):
    """A network on which every operator denies one interval while `is_kept()`."""

    def serve(_url, path, request):
        note(path)
        if re.search(rf"/v1/intervals/{interval}(/|$|\?)", path) and is_kept():
            return None
        answer = requests.get(request.url, timeout=60)
        if "/v1/signed-totals" in path and answer.ok and is_kept():
            body = answer.json()
            return json.dumps(body | {"totals": [it for it in body["totals"] if it["interval"] != interval]}).encode()
        return answer.content if answer.ok else None

    return Network(serve)


def test_a_reader_that_resumes_gets_no_interval_before_an_overdue_one(past, caplog):
    gap, kept = latest(past) - 3, [True]
    tables = Client(past.file, session=keeping_back(gap, lambda: kept)).follow(after=gap - 2)
    assert next(tables).interval[0] == gap - 1
    with ThreadPoolExecutor() as pool:
        following = pool.submit(next, tables)
        until(lambda: f"interval {gap}" in caplog.text)
        kept.clear()
        assert [following.result().interval[0], next(tables).interval[0]] == [gap, gap + 1]


def test_a_reader_that_resumes_beyond_a_gap_gets_it_once_it_is_published(past):
    """It is published once the reader has asked for the latest totals."""
    gap, asked = latest(past) - 4, []
    network = keeping_back(gap, lambda: not any("/latest/" in path for path in asked), asked.append)
    tables = Client(past.file, session=network).follow(after=gap + 1)
    assert [table.interval[0] for table in islice(tables, 2)] == [gap, gap + 2]


def write_areas(file, region):
    replace(file, f"district,region\nDistrict 003,{region}\n")


def replace(file, text):
    """It is dated back, since a file that has only just changed may be half written."""
    draft = file.with_name("draft")
    draft.write_text(text)
    os.utime(draft, (EARLY, EARLY))
    draft.replace(file)


def test_python_follows_a_file_of_areas_that_changes(past, tmp_path):
    write_areas(file := tmp_path / "areas.csv", "North")
    tables = Client(past.file).follow(areas=file, after=7)
    before = next(tables).district[0]
    write_areas(file, "South")
    after = next(tables).district[0]
    write_areas(file, "NULL")
    assert [before, after, next(tables).district[0]] == ["North", "South", "South"]


def test_the_command_follows_a_file_of_areas_that_changes(past, tmp_path):
    write_areas(file := tmp_path / "areas.csv", "North")
    command = [GRIDSUM, "totals", "--committee", past.file, "--interval=200", "--follow", "--json", "--areas", file]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        regions = (json.loads(line)["totals"][0]["district"] for line in follower.stdout)
        before = next(regions)
        write_areas(file, "South")
        # The pipe holds some lines from before.
        after = "South" in islice(regions, 1000)
        follower.kill()
    assert (before, after) == ("North", True)


def test_a_district_that_is_not_enrolled_yet_makes_its_area_partial_and_ends_no_reader(past, tmp_path):
    rows = "district,region\nDistrict 001,North\nDistrict 002,North\nDistrict 003,North\nDistrict 004,South\n"
    (file := tmp_path / "areas.csv").write_text(rows)
    command = [GRIDSUM, "totals", "--committee", past.file, "--interval=200", "--follow", "--json", "--areas", file]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        tables, lines = Client(past.file).follow(areas=file, after=199), map(json.loads, follower.stdout)
        assert next(tables).net_wh[1] == next(lines)["totals"][1]["net_wh"]
        replace(file, rows + "New,South\n")
        souths = (line["totals"][1] for line in islice(lines, 1000))
        printed = next((it for it in souths if it["missing"]), None)
        follower.kill()
    south = next(tables).iloc[1]
    assert south.missing == "New" and south.isna().net_wh and south.partial_wh > 0
    assert printed and (printed["net_wh"], printed["missing"]) == (None, "New") and printed["partial_wh"] > 0


def test_areas_from_a_pipe_are_read_once(past, tmp_path):
    os.mkfifo(pipe := tmp_path / "areas.csv")
    command = [GRIDSUM, "totals", "--committee", past.file, "--interval=200", "--follow", "--json", "--areas", pipe]
    with started(*command, stdout=subprocess.PIPE) as follower, ThreadPoolExecutor() as pool:
        pipe.write_text(rows := "district,region\nDistrict 003,North\n")
        assert [json.loads(line)["interval"] for line in islice(follower.stdout, 2)] == [200, 201]
        pool.submit(pipe.write_text, rows)
        tables = islice(Client(past.file).follow(areas=pipe, after=199), 2)
        assert [table.district[0] for table in tables] == ["North"] * 2
