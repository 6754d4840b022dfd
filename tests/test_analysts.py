"""The API, the command and Python over a year of totals. Each must give the same answer, and none a short one."""

import io
import json
import re
from datetime import UTC, date, datetime, timedelta
from importlib.resources import files
from urllib.error import HTTPError
from urllib.parse import urlencode
from zoneinfo import ZoneInfo, reset_tzpath

import pandas as pd
import pytest
import requests
from conftest import PAST_GAP
from gridsum import Areas, Client, Unavailable, UnknownDistrict, meter_id, meter_number
from known_issues import demand, known_issue
from programs import GRIDSUM, attempt
from python.support import Network, vector

TZ = "Europe/Amsterdam"
SMALL, DARK, WELL = "District 001", "District 002", "District 003"
TODAY = datetime.now(UTC).date()


def day(offset, base=TODAY):
    return str(base + timedelta(days=offset))


def last_change_of_clocks(month):
    sundays = (date(year, month, 31) for year in (TODAY.year, TODAY.year - 1, TODAY.year - 2))
    sundays = (last - timedelta(days=last.isoweekday() % 7) for last in sundays)
    return next(sunday for sunday in sundays if sunday < TODAY - timedelta(days=5))


def from_api(past, path, districts=(), **query):
    return pd.read_csv(f"{past.page}{path}?{urlencode(query | {'district': districts}, doseq=True)}", dtype=str)


def run(past, *arguments):
    return attempt(GRIDSUM, "totals", "--committee", past.file, *arguments)


def everywhere(past, per, start, end, districts=(), tz=TZ, homes_only=False):
    """Python's table, once the API and the command have given the same."""
    client, query = Client(past.file), {"from": start, "to": end, "tz": tz} | ({"per": per} if per else {})
    options = {"start": start, "end": end, "tz": tz}
    options |= {"per": per} if per else {"estimates": True, "homes_only": homes_only}
    read = client.energy if per else client.totals
    table = read(districts or None, **options)
    arguments = [f"--{name}={value}" for name, value in (*query.items(), *(("district", each) for each in districts))]
    if homes_only:
        arguments, query = [*arguments, "--homes-only"], query | {"homes_only": "true"}
    printed = pd.read_csv(io.StringIO(run(past, "--csv", *arguments).stdout), dtype=str)
    for other in (printed, from_api(past, "/v1/energy.csv" if per else "/v1/totals.csv", districts, **query)):
        pd.testing.assert_frame_equal(table, other.astype(table.dtypes), check_exact=True)
    return table


def test_an_estimate_is_the_same_everywhere_and_never_stands_for_a_refusal(past):
    table = everywhere(past, None, day(-19), day(-5), homes_only=True)
    scaled = table[table.estimate_wh > table.net_wh]
    assert scaled.district.isna().any() and (scaled.district == WELL).any() and (scaled.estimate_margin_wh > 0).all()
    assert table[table.net_wh.isna()].estimate_wh.isna().all()
    assert "estimate, not signed" in run(past).stdout


def test_no_margin_is_stated_unless_the_reader_knows_that_no_meter_is_industrial(past):
    table = everywhere(past, None, day(-6), day(-5))
    scaled = table[table.estimate_wh > table.net_wh]
    assert scaled.district.isna().any() and (scaled.district == WELL).any() and scaled.estimate_margin_wh.isna().all()
    assert "± unknown" in run(past).stdout and "± unknown" not in run(past, "--homes-only").stdout

    def margins(**query):
        signed = requests.get(f"{past.page}/v1/signed-totals", params=query, timeout=60).json()["totals"][0]
        with requests.get(f"{past.page}/v1/events", params=query, stream=True, timeout=60) as stream:
            event = next(json.loads(line[5:]) for line in stream.iter_lines() if line.startswith(b"data:"))
        return [row["estimate_margin_wh"] for row in (signed, event)]

    assert margins(district=WELL) == [None, None] and all(margins(district=WELL, homes_only="true"))


def test_an_area_is_the_sum_of_its_districts_and_is_refused_with_any_of_them(past, tmp_path):
    file, span = tmp_path / "areas.csv", (f"--from={day(-19)}", f"--to={day(-5)}", f"--tz={TZ}")
    file.write_text(f"district,area\n{DARK},North\n{WELL},North\n{SMALL},Other\nDistrict 004,Other\n")
    for per in (None, "day"):
        parts = everywhere(past, per, day(-19), day(-5), [DARK, WELL]).groupby("start_utc").net_wh.sum(min_count=2)
        printed = run(past, "--csv", "--areas", file, *span, *([f"--per={per}"] if per else [])).stdout
        area = pd.read_csv(io.StringIO(printed), dtype={"net_wh": "Int64"})
        assert set(area.district) == {"North", "Other"} and parts.isna().any()
        assert area[area.district == "North"].net_wh.reset_index(drop=True).equals(parts.reset_index(drop=True))
    dark = everywhere(past, None, day(-19), day(-5), [DARK])
    refused = "--interval", str(dark[dark.net_wh.isna()].interval.iloc[0])
    said = run(past, "--areas", file, *refused).stdout
    assert f"{DARK} is refused, with " in said and WELL not in said
    areas, districts = (
        pd.read_csv(io.StringIO(run(past, "--csv", *refused, *it).stdout)) for it in (["--areas", file], [])
    )
    counted = pd.concat([areas, districts]).set_index("district").counted_meters
    assert counted["Other"] == counted["District 004"] and counted[SMALL] > 0
    for row, complaint in [("Distrct 004,North", 'is it "District 004"'), (f"{WELL},South", "line 3")]:
        file.write_text(f"district,area\n{WELL},North\n{row}\n")
        assert complaint in run(past, "--areas", file).stderr


@pytest.mark.parametrize("per", [None, "day"])
def test_a_tree_of_areas_gives_the_same_partial_sums_in_the_command_and_in_python(past, tmp_path, per):
    file, span = tmp_path / "areas.csv", {"start": day(-9), "end": day(-5), "tz": TZ}
    rows = [
        f"{SMALL};'=F1;North;North",
        f"{DARK};F2;North;North",
        f"{WELL};F2;North;North",
        "District 004;;South;North",
    ]
    file.write_text("\r\n".join(["District;Feeder;Substation;Region", *rows]), encoding="utf-8-sig")
    client = Client(past.file)
    read = (lambda **options: client.energy(per=per, **options)) if per else client.totals
    table = read(areas=file, **span)
    options = [
        f"--from={day(-9)}",
        f"--to={day(-5)}",
        f"--tz={TZ}",
        "--areas",
        file,
        *([f"--per={per}"] if per else []),
    ]
    printed = pd.read_csv(io.StringIO(run(past, "--csv", *options).stdout.replace("'=F1", "=F1")), dtype=str)
    pd.testing.assert_frame_equal(table, printed[table.columns].astype(table.dtypes), check_exact=True)
    objects = [row for line in run(past, "--json", *options).stdout.splitlines() for row in json.loads(line)["totals"]]
    pd.testing.assert_frame_equal(table, pd.DataFrame(objects)[table.columns].astype(table.dtypes), check_exact=True)

    parts = read(scope="districts", **span).groupby("start_utc")["partial_wh" if per else "net_wh"].sum()
    region, feeder = table[table.level == "region"], table[table.district == "F2"]
    assert list(region.partial_wh) == list(parts) and region.net_wh.isna().all()
    assert set(region.missing) == {SMALL, f"{SMALL}; {DARK}"}
    assert feeder.net_wh.isna().equals(feeder.missing.notna()) and set(feeder.parent) == {"North"}
    assert table[table.district == "=F1"].partial_wh.isna().all()
    assert (f"lack some of {SMALL}" if per else f"PARTIAL: {SMALL} is refused") in run(past, *options).stdout

    assert table[table.district == "South"].missing.isna().all()


@pytest.mark.parametrize("per", [None, "day"])
def test_a_switch_changes_no_earlier_total_in_the_command_or_in_python(past, tmp_path, per):
    file, client, span = tmp_path / "areas.csv", Client(past.file), {"start": day(-9), "end": day(-5), "tz": "UTC"}
    first = (
        f"district,feeder,substation,from\n{SMALL},F0,Mill,\n{DARK},F0,Mill,\n{WELL},F1,Quay,\nDistrict 004,F2,Quay,\n"
    )
    there, back = f"{day(-8)}T13:05+01:00", f"{day(-6)}T00:00Z"

    def read(rows):
        file.write_text(first + rows)
        table = client.energy(areas=file, per=per, **span) if per else client.totals(areas=file, **span)
        options = (
            f"--from={day(-9)}",
            f"--to={day(-5)}",
            "--tz=UTC",
            "--areas",
            file,
            *([f"--per={per}"] if per else []),
        )
        printed = pd.read_csv(io.StringIO(run(past, "--csv", *options).stdout), dtype=str)
        pd.testing.assert_frame_equal(table, printed[table.columns].astype(table.dtypes), check_exact=True)
        return table

    rows = [f"District 004,F2,Quay,{back}", f"District 004,F1,Hill,{there}", f"{WELL},F1,Hill,{there}"]
    rows += [f"{WELL},F1,Quay,{back}", f"Not built,F9,Hill,{day(9)}T00:00Z"]
    plain, switched = read(""), read("\n".join(rows))
    for outside in (f"end_utc <= '{day(-8)}T12:15Z'", f"start_utc >= '{back}'"):
        pd.testing.assert_frame_equal(*(it.query(outside).reset_index(drop=True) for it in (plain, switched)))
    within = f"'{day(-8)}T12:15Z' <= start_utc < '{back}'"
    hill, quay = switched.query(f"{within} and district == 'Hill'"), plain.query(f"{within} and district == 'Quay'")
    assert list(hill.net_wh) == list(quay.net_wh) and len(hill) == (1 if per else 143)
    assert set(switched.query(within).district) == {"Hill", "Mill", "F0", "F1"}

    for row, why in [
        (rows[1], "same `from`"),
        (f"{WELL},F2,Quay,{day(0)}", "with an offset"),
        (f"{WELL},F2,Quay,", "already"),
    ]:
        file.write_text(first + row)
        with pytest.raises(ValueError, match=f"line 6.*{why}"):
            Areas(file)
        assert re.search(f"line 6.*{why}", run(past, "--areas", file).stderr)


@pytest.mark.parametrize("per", [None, "day"])
def test_no_area_is_whole_beside_a_district_that_the_tree_lacks(past, tmp_path, per):
    file, span = tmp_path / "areas.csv", {"start": day(-7), "end": day(-5), "tz": TZ}
    file.write_text(f"district,area\n{SMALL},North\n{DARK},North\n{WELL},South\n")
    client = Client(past.file)
    table = client.energy(areas=file, per=per, **span) if per else client.totals(areas=file, **span)
    options = f"--from={day(-7)}", f"--to={day(-5)}", f"--tz={TZ}", "--areas", file, *([f"--per={per}"] if per else [])
    printed = pd.read_csv(io.StringIO(run(past, "--csv", *options).stdout), dtype=str)
    pd.testing.assert_frame_equal(table, printed[table.columns].astype(table.dtypes), check_exact=True)
    south = table[table.district == "South"]
    assert table.net_wh.isna().all() and south.partial_wh.notna().all() and set(south.missing) == {"District 004"}
    assert ("lack some of District 004" if per else "District 004 is in no area") in run(past, *options).stdout


def test_each_interval_of_a_range_is_judged_by_its_own_districts(past, tmp_path):
    """District 004 became District 005 in the second interval, and the tree has only the new name."""
    file = tmp_path / "areas.csv"
    file.write_text(f"district,area\n{SMALL},North\n{DARK},North\n{WELL},South\nDistrict 005,South\n")
    districts = Client(past.file).totals(scope="districts", last=2)
    districts.loc[7, "district"] = "District 005"
    south = Areas(file).totals(districts).query("district == 'South'")
    assert south.net_wh.isna().tolist() == [True, False] and south.missing.iloc[0] == "District 004"


@pytest.mark.parametrize(
    ("rows", "complaint"),
    [
        (f"{WELL},F1,North\n{DARK},F1,South", "line 3: feeder"),
        (f"{WELL},F1,North\n{WELL},F2,North", "has an area already"),
        (f"{WELL},F1,North\n{DARK},F2,north", "differ only by case"),
        (f"{WELL},F1,North,West", "line 2: the row has 4 values"),
        (f"{WELL},,", "give a district and an area"),
        ("Distrct 003,F1,North", "there is no district"),
    ],
)
def test_the_command_and_python_refuse_the_same_trees(past, tmp_path, rows, complaint):
    file = tmp_path / "areas.csv"
    file.write_text(f"district,feeder,substation\n{rows}\n")
    assert complaint in run(past, "--areas", file).stderr
    with pytest.raises(ValueError, match=complaint):
        Client(past.file).totals(areas=file)


@pytest.mark.parametrize(
    ("per", "start", "end", "periods"), [("day", "T23:50Z", "T23:55Z", 1), ("hour", "T12:50Z", "T13:10Z", 2)]
)
def test_a_range_is_widened_to_whole_periods_even_if_no_interval_starts_in_its_first(past, per, start, end, periods):
    assert len(everywhere(past, per, day(-9) + start, day(-9) + end, [WELL], tz="UTC")) == periods


def test_read_csv_gets_more_than_any_page(past):
    table = from_api(past, "/v1/totals.csv", **{"from": day(-45), "to": day(-5), "tz": "UTC"})
    assert (len(table), table.interval.nunique()) == (40 * 96 * 5, 40 * 96)


@pytest.mark.parametrize(("month", "hours"), [(3, 23), (10, 25)])
def test_a_day_follows_the_clocks(past, month, hours):
    sunday = last_change_of_clocks(month)
    span = day(-1, sunday), day(2, sunday)
    days = everywhere(past, "day", *span, [WELL])
    assert list(days.intervals) == [96, 4 * hours, 96]
    assert list(days.period) == [day(offset, sunday) for offset in (-1, 0, 1)]

    rows = everywhere(past, None, *span, [WELL])
    assert list(days.net_wh) == list(rows.groupby(rows.start_utc.dt.tz_convert(ZoneInfo(TZ)).dt.date).net_wh.sum())
    by_hour = everywhere(past, "hour", *span, [WELL])
    assert by_hour.period.nunique() == len(by_hour) == 48 + hours and by_hour.net_wh.sum() == days.net_wh.sum()


@pytest.mark.parametrize("tz", ["Australia/Lord_Howe", "pacific/chatham"])
def test_a_change_of_the_clocks_within_an_hour_cuts_it_short(past, tz):
    sunday = last_change_of_clocks(3) + timedelta(days=7)
    if sunday >= TODAY - timedelta(days=5):
        sunday -= timedelta(weeks=52)
    span = day(-8, sunday), day(2, sunday)
    hours = everywhere(past, "hour", *span, [WELL], tz=tz)
    assert 0 < (hours.intervals < 4).sum() <= 2 and list(hours.start_utc[1:]) == list(hours.end_utc[:-1])
    assert hours.net_wh.notna().all()
    assert hours.net_wh.sum() == everywhere(past, "day", *span, [WELL], tz=tz).net_wh.sum()


def takes_areas(past, file, name):
    """Whether the command does, and whether Python does."""
    file.write_text(f"district,feeder\n{WELL},{name}\n")
    by_command = run(past, "--areas", file).returncode == 0
    try:
        return by_command, bool(Areas(file))
    except ValueError:
        return by_command, False


def test_an_areas_name_has_one_limit_everywhere(past, tmp_path):
    assert takes_areas(past, tmp_path / "areas.csv", "é" * 128) == (True, True)
    assert takes_areas(past, tmp_path / "areas.csv", "é" * 129) == (False, False)


@pytest.mark.parametrize(
    ("cell", "is_taken"),
    [('"F1" ', True), (' "F1"', True), ('"F,1"', True), (' "F,1"', False), ('"F1', False), ('"F1\nB,F2"', False)],
)
def test_the_command_and_python_take_the_same_quotation_marks(past, tmp_path, cell, is_taken):
    assert takes_areas(past, tmp_path / "areas.csv", cell) == (is_taken, is_taken)


@pytest.mark.parametrize(
    "clock",
    ["", " 09", "t0915", "T09:14:60", "T09:15:00,5z", "T091500.000000001Z", "T09:00+0530", "T09-02"]
    + ["T09:00+01:00:30", "T09:00+02:00[Europe/Amsterdam]"],
)
def test_a_time_means_the_same_everywhere(past, clock):
    assert len(everywhere(past, None, day(-6) + clock, day(-5).replace("-", ""), [WELL])) > 0


@pytest.mark.parametrize(
    "text",
    ["{:%Y}", "{:%Y-%m}", " {}", "{}T9:00", "{}T09:00 UTC", "{}T09:00 Z", "{}T09:00+2", "{}T09:0000", "{}T24:00"]
    + ["{}T09:00[Europe/Amsterdam]"],
)
def test_another_spelling_of_a_time_is_refused_everywhere(past, text):
    query = {"from": text.format(TODAY - timedelta(days=6)), "to": day(-5), "tz": TZ}
    assert run(past, *(f"--{name}={value}" for name, value in query.items())).returncode == 2
    assert requests.get(f"{past.page}/v1/totals", params=query, timeout=60).status_code == 400
    with pytest.raises(ValueError):
        Client(past.file).totals(WELL, start=query["from"], end=query["to"], tz=TZ)


def test_the_command_does_not_take_an_unknown_zone_for_utc(past):
    assert "no zone's name" in run(past, "--per=day", "--tz=Etc/Unknown").stderr


@known_issue("clients-accept-unlike-input")
def test_a_range_with_no_interval_gives_the_same_in_the_command_and_in_python(past):
    assert Client(past.file).totals(start="2001-01-01", end="2001-01-02", tz=TZ).empty
    printed = run(past, "--csv", "--from=2001-01-01", "--to=2001-01-02", f"--tz={TZ}")
    demand(printed.returncode == 0, printed.stderr)


def test_a_refusal_is_never_zero_nor_hidden_in_a_sum(past):
    table = everywhere(past, "day", day(-9), day(-6))
    small, dark = (table[table.district == name] for name in (SMALL, DARK))
    assert small.net_wh.isna().all() and small.partial_wh.isna().all() and (small.coverage == 0).all()
    [outage] = dark[dark.refused_intervals > 0].itertuples()
    assert outage.net_wh is pd.NA and outage.partial_wh > 0 and outage.refused_intervals == 8
    assert 0.99 * 88 / 96 <= outage.coverage <= 88 / 96
    assert dark.net_wh.notna().sum() == 2 and table.district.isna().sum() == 3

    printed = run(past, "--per=day", f"--from={day(-9)}", f"--to={day(-6)}", f"--tz={TZ}").stdout
    assert printed.count("incomplete") == 1 and "in 88 of 96 intervals; 8 refused" in printed


def test_several_districts_and_whole_periods(past):
    table = everywhere(past, "hour", f"{day(-9)}T10:20", f"{day(-9)}T11:05", [WELL, DARK], tz="Asia/Kolkata")
    assert list(table.period) == [f"{day(-9)}T{hour}:00+05:30" for hour in (10, 10, 11, 11)]
    assert list(table.district) == [DARK, WELL] * 2 and (table.published_intervals + table.refused_intervals == 4).all()
    [month] = everywhere(past, "month", day(-70), day(-69), [WELL]).itertuples()
    assert month.period == day(-70)[:7] and month.intervals == month.published_intervals > 27 * 96


def test_a_gap_is_an_error_unless_it_is_allowed(past):
    client = Client(past.file)
    gap = datetime.fromtimestamp(client.committee.terms.schedule.start_ms(PAST_GAP) / 1000, UTC).date()
    query = {"from": day(0, gap), "to": day(1, gap), "tz": "UTC"}
    for path in ("/v1/totals.csv", "/v1/energy.csv"):
        with pytest.raises(HTTPError, match="404"):
            from_api(past, path, **query)
    arguments = [f"--{name}={value}" for name, value in query.items()]
    printed = run(past, "--csv", *arguments)
    assert (printed.returncode, printed.stdout) == (3, "") and "--allow-gaps" in printed.stderr
    with pytest.raises(Unavailable):
        client.energy(start=gap, end=query["to"], tz="UTC")

    table = client.energy(start=gap, end=query["to"], tz="UTC", allow_gaps=True)
    assert table.net_wh.isna().all() and (table.published_intervals + table.refused_intervals == 95).all()
    printed = pd.read_csv(io.StringIO(run(past, "--csv", "--per=day", "--allow-gaps", *arguments).stdout), dtype=str)
    for other in (printed, from_api(past, "/v1/energy.csv", **query, allow_gaps="true")):
        pd.testing.assert_frame_equal(table, other.astype(table.dtypes))


@pytest.mark.parametrize("districts", ["district 03", ["district 03", DARK]])
def test_a_mistyped_district_is_not_an_outage(past, districts):
    with pytest.raises(UnknownDistrict, match=f"is it '{WELL}'"):
        Client(past.file).totals(districts, start=day(-9), end=day(-8), tz=TZ, allow_gaps=True)
    for arguments in ([], ["--per=hour"]):
        assert f'is it "{WELL}"?' in run(past, "--district=district 03", *arguments).stderr
    problem = requests.get(f"{past.page}/v1/energy", params={"district": districts, "tz": TZ}, timeout=60).json()
    assert f'is it "{WELL}"?' in problem["detail"]


@pytest.mark.parametrize("damage", [1, 120, 200, -1, -40, -70, -80, "cut", "skip"])
def test_a_damaged_run_of_totals_changes_nothing(past, caplog, damage):
    def serve(origin, path, request):
        url = request.url.replace("first=", "first=1") if damage == "skip" else request.url
        response = requests.get(url, timeout=60)
        body = bytearray(response.content)
        if path == "/v1/publications" and damage == "cut":
            del body[-1]
        elif path == "/v1/publications" and damage != "skip":
            body[damage] ^= 1
        return bytes(body) if response.ok else None

    span = {"start": f"{day(-9)}T10:00Z", "end": f"{day(-9)}T11:00Z"}
    table = Client(past.file, session=Network(serve)).totals(**span)
    pd.testing.assert_frame_equal(table, Client(past.file).totals(**span))
    assert damage == "skip" or "wrong answer to /v1/publications" in caplog.text


def test_a_range_does_not_take_a_request_for_each_interval(past):
    asked = []

    def serve(origin, path, request):
        asked.append(path)
        response = requests.get(request.url, timeout=60)
        return response.content if response.ok else None

    Client(past.file, session=Network(serve)).totals(start=day(-9), end=day(-8), tz=TZ)
    assert {path for path in asked if "epochs" not in path} == {"/v1/publications"} and len(asked) < 30


def test_meter_ids_are_the_vectors():
    vectors = vector("meter-ids")
    for meter, number in vectors["numbers"].items():
        assert (meter_number(meter.lower()), meter_id(int(number))) == (int(number), meter)
    for refused in vectors["refused"]:
        with pytest.raises(ValueError):
            meter_number(refused)


def test_the_machines_own_rules_for_a_zone_part_python_from_no_program(past, tmp_path):
    (tmp_path / "America").mkdir()
    (tmp_path / "America/Vancouver").write_bytes((files("tzdata") / "zoneinfo/UTC").read_bytes())
    reset_tzpath([str(tmp_path)])
    try:
        for tz in ("America/Vancouver", "America/Havana", "Africa/Casablanca"):
            everywhere(past, "day", day(-9), day(-6), [WELL], tz=tz)
    finally:
        reset_tzpath()


@pytest.mark.parametrize("form", ["%d.%m.%Y", "01/%m/%Y", "%Y-%m-%d 00:00 UTC+02:00", "%Y-%m-%dT00:00[Asia/Tokyo]"])
def test_a_time_that_could_be_misread_is_refused_everywhere(past, form):
    start = (TODAY - timedelta(days=1)).strftime(form)
    with pytest.raises(ValueError, match="a date like"):
        Client(past.file).totals(scope="system", start=start, tz=TZ)
    assert "a date like" in run(past, f"--from={start}", f"--tz={TZ}").stderr
    assert requests.get(f"{past.page}/v1/totals", {"from": start, "tz": TZ}, timeout=60).status_code == 400
