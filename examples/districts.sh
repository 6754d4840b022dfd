#!/usr/bin/env bash
# Districts from a network's export, and again a month later. It follows docs/reading.md, needs no committee, and takes a second.
#
#   examples/districts.sh [METERS]    how many meters the made-up network has (default: 20000)
set -euo pipefail

PATH=$PATH:$(realpath "$(dirname "$0")")/../target/release
hash gridsum || { echo "run: cargo build --release" >&2 && exit 1; }
folder=$(mktemp -d) && trap 'rm -rf "$folder"' EXIT && cd "$folder"
say() { printf '\n== %s\n' "$*"; }
TIMEFORMAT='(%R s)'

# Two transformers in three stand on a pole, and feed a few homes. The others feed a street or two.
awk -v meters="${1:-20000}" 'BEGIN {
    srand(1); print "meter,transformer,feeder,substation,region"
    for (meter = 1; meter <= meters; transformer++) {
        feeder += rand() < 0.1
        for (homes = 1 + int(rand() * (rand() < 0.67 ? 20 : 160)); homes-- > 0 && meter <= meters;)
            printf "E%016d,T%d,F%d,Substation %d,Region %d\n", meter++, transformer, feeder % 8, feeder / 8, feeder / 320
    }
}' >january.csv

say "The first districts"
time gridsum districts january.csv --first --out january
head -n 4 january/areas.csv january/joined.csv

say "A month later there is a new estate, and one transformer is fed from another substation"
awk -F, -v OFS=, '$2 == "T3" { $4 = "Substation 1" } 1
    END { for (home = 1; home <= 80; home++) print "N" 1000 + home, "Estate", "F0", "Substation 0", "Region 0" }' january.csv >february.csv
# With a running committee, the roster comes from `gridsum roster show`.
time gridsum districts february.csv --roster january/districts.csv --out february

say "The same, if meters may move"
gridsum districts february.csv --roster january/districts.csv --out moved --allow-moves --json
