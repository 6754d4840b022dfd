"""`gridsum districts` on exports as databases write them."""

import csv
import re
import subprocess
from contextlib import nullcontext

import pytest
from gridsum import Areas
from programs import GRIDSUM


def plan(folder, rows, *options, more_columns=""):
    """The rows of the plan's roster and of its tree. An export that is refused gives none."""
    lines = (f"{meter},{row}\n" for meter, row in enumerate(rows, 1))
    (folder / "export.csv").write_text(f"meter,transformer,feeder,substation{more_columns}\n{''.join(lines)}")
    done = subprocess.run([GRIDSUM, "districts", "export.csv", "--out=plan", *options], cwd=folder, check=False)
    assert done.returncode in (0, 3)
    files = (folder / "plan" / name for name in ("districts.csv", "areas.csv"))
    return [[] if done.returncode else list(csv.DictReader(file.read_text().splitlines())) for file in files]


def test_removed_meters_fill_no_district(tmp_path):
    rows = [f"{name},F1,Quay,{status}" for name in ("T1", "T2") for status in ["installed"] * 45 + ["removed"] * 20]
    roster, tree = plan(tmp_path, [*rows, "T1,F1,Quay,planned", "NULL,,,removed"], "--first", more_columns=",status")
    assert (len(roster), len(tree)) == (90, 1)
    assert plan(tmp_path, rows, "--first", more_columns=",state") == [[], []]
    assert plan(tmp_path, [*rows, "T1,F1,Quay,scrapped"], "--first", more_columns=",status") == [[], []]


@pytest.mark.parametrize("word", ["NULL", "NA", "#N/A", "\\N", "None", "-"])
def test_a_word_for_no_value_names_no_substation(tmp_path, capfd, word):
    assert plan(tmp_path, ["T1,F1,Quay"] * 70 + [f"T2,F2,{word}"] * 70, "--first") == [[], []]
    assert re.search("line 72.*stands for no value", capfd.readouterr().err)
    (tmp_path / "areas.csv").write_text(f"district,substation\nT1,Quay\nT2,{word}\n")
    with pytest.raises(ValueError, match=r"line 3.*stands for no value"):
        Areas(tmp_path / "areas.csv")
    assert subprocess.run([GRIDSUM, "totals", "--areas=areas.csv"], cwd=tmp_path, check=False).returncode
    assert re.search("line 3.*stands for no value", capfd.readouterr().err)


def replan(folder, rows, *options):
    (folder / "plan/districts.csv").rename(folder / "roster.csv")
    return {row["district"]: row["feeder"] for row in plan(folder, rows, "--roster=roster.csv", *options)[1]}


def test_a_feeder_keeps_its_name_when_another_substation_gets_one_of_the_same(tmp_path):
    plan(tmp_path, rows := ["T1,F1,Quay"] * 70, "--first")
    rows += ["T2,F1,Mill"] * 70
    assert replan(tmp_path, rows) == {"T1": "F1", "T2": "Mill: F1"}
    assert replan(tmp_path, rows + ["T3,F0,Quay"] * 5) == {"T1": "F1", "T2": "Mill: F1"}


def test_a_name_follows_no_transformer_to_another_feeder(tmp_path, capfd):
    plan(tmp_path, ["T1,F1,Quay"] * 70, "--first")
    assert replan(tmp_path, ["T1,F10,Quay"] * 70) == {"T1": "F10"}
    assert 'their points have no figure: "F1"' in capfd.readouterr().err


def test_a_name_goes_to_no_namesake_in_another_substation(tmp_path):
    plan(tmp_path, ["T1,F1,Quay"] * 70 + ["T2,F1,Quay"] * 70, "--first")
    assert replan(tmp_path, ["T1,F1,Mill"] * 70 + ["T2,F1,Quay"] * 70) == {"T1": "Mill: F1", "T2": "F1"}
    (tmp_path / "plan/areas.csv").unlink()
    plan(tmp_path, ["T1,F1,Quay"] * 70, "--first")
    assert replan(tmp_path, ["T1,F1,Mill"] * 70) == {"T1": "Mill: F1"}


def test_a_feeder_that_is_switched_whole_keeps_its_name(tmp_path, capfd):
    others = ["T2,F2,Quay"] * 70 + ["T3,F3,Mill"] * 70
    plan(tmp_path, ["T1,F1,Quay"] * 70 + others, "--first")
    assert replan(tmp_path, ["T1,F1,Mill"] * 70 + others) == {"T1": "F1", "T2": "F2", "T3": "F3"}
    assert "no figure" not in capfd.readouterr().err


def test_a_section_is_switched_and_back_with_no_move_and_earlier_rows_stay(tmp_path, capfd):
    def run(far, *options):
        sections = [
            ("T1", "F1,Quay", "a"),
            ("T2", far, "b"),
            ("T3", "F1,Quay", "a"),
            ("T4", far, "b"),
            ("T5", "F2,Mill", ""),
        ]
        rows = [",".join(row) for row in sections for _ in range(70 if row[0] == "T5" else 35)]
        return plan(tmp_path, rows, *options, more_columns=",section")

    roster, first = run("F1,Quay", "--first")
    assert [row["district"] for row in first] == ["T1 +1", "T2 +1", "T5"]
    later, there, back = "--roster=plan/districts.csv", "2027-03-01T05:00:00Z", "2027-03-02T05:00:00Z"
    run("F2,Mill", later, f"--from={there}")
    assert run("F1,Quay", later, f"--from={back}") == (last := run("F1,Quay", later, f"--from={back}"))
    added = [(row["district"], row["feeder"], row["from"]) for row in last[1][3:]]
    assert (last[0], last[1][:3], added) == (roster, first, [("T2 +1", "F2", there), ("T2 +1", "F1", back)])
    assert "warning" not in capfd.readouterr().err
    assert run("F2,Mill", later, f"--from={there}") == last
    assert run("F2,Mill", later, f"--from={back}") == [[], []] and "line 6" in capfd.readouterr().err


def test_a_plan_keeps_the_rows_remarks_and_regions_that_a_person_added(tmp_path, capfd):
    plan(tmp_path, rows := ["T1,F1,Quay"] * 70 + ["T2,F2,Quay"] * 70 + ["T3,F3,Hill"] * 70, "--first")
    switch, file = "2099-01-01T00:00:00Z", tmp_path / "plan/areas.csv"
    own = [
        "district,feeder,substation,region,from,Remark",
        *["T1,F1,Quay,Coast,,old", "T2,F2,Quay,Coast,,", "T3,F3,Hill,Inland,,"],
        *[f"T2,F3,Hill,Inland,{switch},works", f"T1,F1,Hill,Inland,{switch},the whole feeder"],
    ]
    file.write_text("\n".join(own))
    plan(tmp_path, rows + ["T4,F1,Quay"] * 70, "--roster=plan/districts.csv", "--from=2030-01-01T00:00Z")
    added = ["T4,F1,Quay,Coast,2030-01-01T00:00:00Z,", f"T4,F1,Hill,Inland,{switch},"]
    assert file.read_text().splitlines() == own + added
    assert "2 later row(s)" in capfd.readouterr().out

    assert plan(tmp_path, rows, "--first") == [[], []] and "dated rows" in capfd.readouterr().err
    assert file.read_text().splitlines() == own + added
    file.write_text(slip := file.read_text().replace("2099", "99"))
    assert plan(tmp_path, rows, "--first") == [[], []] and file.read_text() == slip


def test_later_rows_are_neither_brought_forward_nor_left_to_revive_a_district(tmp_path, capfd):
    plan(tmp_path, rows := ["T1,F1,Quay"] * 70 + ["T2,F1,Quay"] * 70, "--first")
    (tmp_path / "plan/districts.csv").rename(tmp_path / "roster.csv")
    switched, later = rows[:70] + ["T2,F2,Quay"] * 70, "--roster=roster.csv"
    tree = plan(tmp_path, switched, later, "--from=2099-01-01T00:00Z")[1]
    assert len(tree) == 3 and plan(tmp_path, switched, later)[1] == tree
    assert plan(tmp_path, rows[:70], later) == [[], []] and "line 4" in capfd.readouterr().err


@pytest.mark.parametrize(
    ("heading", "cell", "is_taken"),
    [
        ("to", "2027-03-15T10:00Z", False),
        ("validFrom", "2027-03-15", False),
        ("Gültig bis", "15.3.2027 10:00", False),
        ("End date", "46461", False),
        ("contractEndDate", "46461", False),
        ("validto", "46461", False),
        ("Ende", "1/8/27 10:00", False),
        ("Ende", "08-Jan-27", False),
        ("Ende", "08 Jan 2027", False),
        ("Ende", "20261231", False),
        ("asset", "20269999", True),
        ("address", "12 Old 1234 Road", True),
        ("to", "", True),
        ("Note: surveyed", "2027-03-15", True),
        ("why", "2027-03-15: a new cable", True),
        ("RTU", "10.1.2.3", True),
    ],
)
def test_a_time_in_a_column_that_is_not_read_is_refused(tmp_path, capfd, heading, cell, is_taken):
    (file := tmp_path / "areas.csv").write_text(f"district,substation,{heading}\nT1,Quay,\nT2,Hill,{cell}\n")
    subprocess.run([GRIDSUM, "totals", "--areas", file], check=False)
    assert (f'line 3: column "{heading}" has a time' not in capfd.readouterr().err) == is_taken
    with nullcontext() if is_taken else pytest.raises(ValueError, match=f"line 3: column '{heading}' has a time"):
        Areas(file)


def test_districts_that_were_drawn_across_a_switch_are_cut_only_when_asked(tmp_path, capfd):
    rows = [f"T{number},F1,Quay" for number in range(4) for _ in range(35)]
    plan(tmp_path, rows, "--first")
    rows = [f"{row},{'abab'[int(row[1])]}" for row in rows]
    for options, districts in [((), 2), (("--allow-moves",), 1)]:
        roster, _ = plan(tmp_path, rows, "--roster=plan/districts.csv", *options, more_columns=",section")
        assert len({it["district"] for it, row in zip(roster, rows, strict=True) if row.endswith("a")}) == districts
        assert ('switched alone: "F1: a", "F1: b"' in capfd.readouterr().err) == (districts == 2)


def test_a_factory_among_homes_is_warned_of(tmp_path, capfd):
    rows = ["T1,F1,Quay,household"] * 70 + ["T2,F1,Quay,household"] * 70 + ["T3,F1,Quay,industrial"] * 70
    plan(tmp_path, [*rows, "T2,F1,Quay,Industrial"], "--first", more_columns=",class")
    assert re.search(r'1 district.* industrial meters among homes.*: "T2"\.', capfd.readouterr().err)


def test_meters_that_are_gone_by_another_column_fill_no_district(tmp_path):
    rows = ["T1,F1,Quay,active"] * 45 + ["T1,F1,Quay,decommissioned"] * 20
    assert plan(tmp_path, rows, "--first", more_columns=",meter_status") == [[], []]
    assert len(plan(tmp_path, ["T1,F1,Quay,Mill Lane,"] * 65, "--first", more_columns=",street,status")[0]) == 65
