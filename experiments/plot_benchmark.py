#!/usr/bin/env python3
"""Draws docs/images/benchmark.svg from docs/benchmark.csv. Needs matplotlib.

The table is what `scripts/benchmark --csv` writes, with a first column that names the commit.
"""

import csv
import statistics
import sys
from pathlib import Path

import matplotlib.pyplot as plt

DOCS = Path(__file__).resolve().parent.parent / "docs"
GREY, BLUE = "#a3a9b1", "#2a6fb0"


def main():
    with (DOCS / "benchmark.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row.get("path", "batched") == "batched"]
    plt.rcParams.update({"svg.hashsalt": "gridsum", "axes.spines.top": False, "axes.spines.right": False})
    figure, (cpu, ack, size) = plt.subplots(1, 3, figsize=(11, 3.6), layout="constrained")
    compare(cpu, rows, "cpu_units", 1, "CPU a reading, 200,000 meters", "units")
    compare(ack, rows, "ack_p99_ms", 1000, "Send to fifth ack (p99), 200,000 meters", "seconds")
    by_size(size, rows)
    figure.legend(*cpu.get_legend_handles_labels(), loc="outside lower center", ncols=2, frameon=False)
    note = "Seven aggregators and all meters share 32 cores (AVX2). Bars are medians, dots are runs."
    figure.suptitle(f"{note} A unit is one Ed25519 verification.", fontsize=10, color="#555")
    figure.savefig(sys.argv[1] if sys.argv[1:] else DOCS / "images/benchmark.svg", metadata={"Date": None})


def compare(axes, rows, column, divisor, title, unit):
    rows = [row for row in rows if row["cutoff_s"] == "20"]
    for side, commit in enumerate(dict.fromkeys(row["commit"] for row in rows)):
        for place, struck in enumerate(["0", "2"]):
            runs = [row for row in rows if (row["commit"], row["struck"]) == (commit, struck)]
            values = [float(row[column]) / divisor for row in runs]
            bar(axes, place + 0.4 * side - 0.2, values, 0.38, [GREY, BLUE][side], None if place else commit)
    axes.set_xticks([0, 1], ["no faults", "1% hostile, 2 killed"])
    finish(axes, title, unit)


def by_size(axes, rows):
    rows = [row for row in rows if row["cutoff_s"] == "60" and row["hostile"] == "0"]
    sizes = sorted({int(row["meters"]) for row in rows})
    for place, meters in enumerate(sizes):
        bar(axes, place, [float(row["cpu_units"]) for row in rows if int(row["meters"]) == meters], 0.6, BLUE)
    axes.set_xticks(range(len(sizes)), [f"{meters:,}" for meters in sizes])
    finish(axes, "CPU a reading, by number of meters", "units")


def bar(axes, place, values, width, colour, label=None):
    median = statistics.median(values)
    axes.bar(place, median, width, color=colour, label=label)
    axes.plot([place] * len(values), values, "k.", markersize=4)
    axes.annotate(f"{median:.3g}", (place, max(values)), (0, 4), textcoords="offset points", ha="center")


def finish(axes, title, unit):
    axes.set_title(title, fontsize=11)
    axes.set_ylabel(unit)
    axes.margins(y=0.12)


if __name__ == "__main__":
    main()
