"""`gridsum districts` on exports as databases write them."""

import csv
import subprocess

from conftest import GRIDSUM
from known_issues import demand, known_issue


def plan(folder, rows, *options, more_columns=""):
    """The rows of the plan's roster and of its tree. An export that is refused gives none."""
    lines = (f"{meter},{row}\n" for meter, row in enumerate(rows, 1))
    (folder / "export.csv").write_text(f"meter,transformer,feeder,substation{more_columns}\n{''.join(lines)}")
    done = subprocess.run([GRIDSUM, "districts", "export.csv", "--out=plan", *options], cwd=folder, check=False)
    assert done.returncode in (0, 3)
    files = (folder / "plan" / name for name in ("districts.csv", "areas.csv"))
    return [[] if done.returncode else list(csv.DictReader(file.read_text().splitlines())) for file in files]


@known_issue("districts-enrol-removed-meters")
def test_removed_meters_fill_no_district(tmp_path):
    rows = [f"{name},F1,Quay,{status}" for name in ("T1", "T2") for status in ["installed"] * 45 + ["removed"] * 20]
    roster, tree = plan(tmp_path, rows, "--first", more_columns=",status")
    demand((len(roster), len(tree)) == (90, 1), f"{len(roster)} meters are in {len(tree)} districts")


@known_issue("null-becomes-substation")
def test_a_word_for_no_value_names_no_substation(tmp_path):
    _, tree = plan(tmp_path, ["T1,F1,Quay"] * 70 + ["NULL,NULL,NULL"] * 70, "--first")
    demand(all(row["substation"] != "NULL" for row in tree), "the plan has a substation called NULL")


@known_issue("feeder-loses-its-point")
def test_a_feeder_keeps_its_name_when_another_substation_gets_one_of_the_same(tmp_path):
    _, [before] = plan(tmp_path, ["T1,F1,Quay"] * 70, "--first")
    (tmp_path / "plan/districts.csv").rename(tmp_path / "roster.csv")
    _, [after, _] = plan(tmp_path, ["T1,F1,Quay"] * 70 + ["T2,F1,Mill"] * 70, "--roster=roster.csv")
    demand(after == before, f"{before} has become {after}")
