"""A live node's HTTP API, judged by tools that share no code with it."""

import csv
import json
import subprocess
import sys
from datetime import datetime
from pathlib import Path

import pytest
import requests
from lxml import etree
from samples import ESPI_SCHEMA, needs_samples

NAMESPACES = {"atom": "http://www.w3.org/2005/Atom", "espi": "http://naesb.org/espi"}


@pytest.fixture
def get(committee):
    def get(path, stream=False, **parameters):
        response = requests.get(committee.urls[0] + path, params=parameters, stream=stream, timeout=120)
        response.raise_for_status()
        return response

    return get


@pytest.fixture
def span(committee, get):
    """The query for intervals 0 and 1, which does not change as more are published."""
    committee.publication(1)
    rows = get("/v1/totals", scope="system", last=1000).json()["totals"]
    return {"from": rows[0]["start_utc"], "to": rows[1]["end_utc"]}


def test_events_bring_each_new_interval(committee, get):
    with get("/v1/events", stream=True) as stream:
        lines = stream.iter_lines(chunk_size=None)
        rows = (json.loads(line.removeprefix(b"data:")) for line in lines if line.startswith(b"data:"))
        first, second = next(rows), next(rows)
    assert second["interval"] == first["interval"] + 1
    assert second["net_wh"] == committee.publication(second["interval"])["statements"][-1]["outcome"]["wh"]


def test_json_and_csv_give_the_signed_totals(committee, get, span):
    rows = get("/v1/totals", **span).json()["totals"]
    statements = [(k, statement) for k in (0, 1) for statement in committee.publication(k)["statements"]]
    signed = [(k, s["district"], s["outcome"].get("wh"), s["counted"]) for k, s in statements]
    assert [(r["interval"], r["district"], r["net_wh"], r["counted_meters"]) for r in rows] == signed

    as_text = [{name: "" if value is None else str(value) for name, value in row.items()} for row in rows]
    assert list(csv.DictReader(get("/v1/totals.csv", **span).text.splitlines())) == as_text


def test_green_button_links_lead_to_each_districts_totals(get, span):
    feed = etree.fromstring(get("/v1/totals.xml", **span).content)

    def related(entry, kind):
        links = "atom:link[@rel='self' or @rel='up']/@href"
        targets = set(entry.xpath("atom:link[@rel='related']/@href", namespaces=NAMESPACES))
        (found,) = [other for other in entries(feed, kind) if targets & set(other.xpath(links, namespaces=NAMESPACES))]
        return found

    found = set()
    for point in entries(feed, "UsagePoint"):
        reading = related(point, "MeterReading")
        kind = related(reading, "ReadingType")
        assert [number(kind, name) for name in ("flowDirection", "uom", "powerOfTenMultiplier")] == [4, 72, 0]
        title = point.findtext("atom:title", namespaces=NAMESPACES)
        for value in related(reading, "IntervalBlock").iterfind(".//espi:IntervalReading", NAMESPACES):
            found.add((title, number(value, "start"), number(value, "value")))

    rows = [row for row in get("/v1/totals", **span).json()["totals"] if row["net_wh"] is not None]
    assert rows and found == {
        (row["district"] or "System", int(datetime.fromisoformat(row["start_utc"]).timestamp()), row["net_wh"])
        for row in rows
    }


@needs_samples
def test_green_button_is_valid_espi(get, span):
    schema = etree.XMLSchema(etree.parse(ESPI_SCHEMA))
    resources = etree.fromstring(get("/v1/totals.xml", **span).content).findall(".//atom:content/*", NAMESPACES)
    assert len(resources) > 5
    for resource in resources:
        schema.assertValid(resource)


def test_schemathesis_finds_nothing(committee, get, tmp_path):
    """No server error, and every answer as documented. Real names are mixed in, or nearly all would be 404."""
    district = committee.publication(0)["statements"][0]["district"]
    real = {
        "district": district,
        "meter": get("/v1/intervals/0/list", district=district).json()["entries"][0]["meter"],
        "digest": committee.publication(0)["signed"]["summary"]["roster"],
    }
    checks = "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance"
    command = [
        Path(sys.executable).with_name("schemathesis"),
        *("run", committee.urls[0] + "/openapi.json", "--checks", checks + ",unsupported_method"),
        *("--phases", "examples,coverage,fuzzing", "--max-examples", "40", "--seed", "1", "--request-timeout", "60"),
    ]
    # A wait only takes time, and the event stream never ends.
    config = '[[operations]]\ninclude-path = "/v1/events"\nenabled = false\n[parameters]\nwait_ms = 0\n'
    for fixed in ({}, real):
        lines = (f"{name} = {json.dumps(value)}\n" for name, value in fixed.items())
        (tmp_path / "schemathesis.toml").write_text(config + "".join(lines))
        run = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        print(run.stdout, run.stderr)
        assert run.returncode == 0


def entries(feed, kind):
    return feed.xpath(f"atom:entry[atom:content/espi:{kind}]", namespaces=NAMESPACES)


def number(element, name):
    return int(element.findtext(f".//espi:{name}", namespaces=NAMESPACES))
