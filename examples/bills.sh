#!/usr/bin/env bash
# A week of 104 homes is billed without the utility seeing a reading, and every invoice is then checked against the plain
# readings. It follows docs/billing.md, and takes about a minute on 8 cores.
#
# gridsum and gridsum-lab come from the path, or else from this repository's release build. The check needs Python 3.11.
#
#   examples/bills.sh [FOLDER]    FOLDER must be new, and is kept. By default a temporary one is used.
#   HOUSEHOLDS    the folder of measured homes (default: households/ in $GRIDSUM_SAMPLES). Without one, homes are generated
set -euo pipefail

examples=$(realpath "$(dirname "$0")")
PATH=$PATH:$examples/../target/release
hash gridsum gridsum-lab || { echo "run: cargo build --release" >&2 && exit 1; }
HOUSEHOLDS=${HOUSEHOLDS:-${GRIDSUM_SAMPLES:+$GRIDSUM_SAMPLES/households}}

if [[ $# -gt 0 ]]; then folder=$1; else scratch=$(mktemp -d) && folder=$scratch/week && trap 'rm -rf "$scratch"' EXIT; fi
say() { printf '\n== %s\n' "$*"; }

if [[ -d $HOUSEHOLDS ]]; then
    say "A week of measured homes"
    gridsum-lab week --out "$folder" --households "$HOUSEHOLDS"
else
    say "A week of generated homes"
    gridsum-lab week --out "$folder"
fi
cd "$folder"

# From here on, the utility has only its journal, and the database that the office has restored from it.
say "What the office holds"
gridsum office status

say "The invoices of the solar home, the home that changed hands, and the dead meter"
gridsum office invoices --tariff tariff.toml --accept-mean-prices --json >invoices.jsonl
gridsum office invoices --tariff tariff.toml --accept-mean-prices >invoices.csv 2>/dev/null
grep -E "^(meter|$(grep -E ',(solar|move|dead),' homes.csv | cut -d, -f1 | paste -sd'|'))," invoices.csv

say "Statements against signed totals. One meter in Hill has stated half of what it reported"
# It exits with 1, since a district does not close.
gridsum office reconcile || [[ $? -eq 1 ]]
gridsum office reconcile --json >balances.jsonl || [[ $? -eq 1 ]]

say "The same, worked out from the plain readings by a program that shares no code with gridsum"
python3 "$examples/check_bills.py"

[[ -n ${scratch:-} ]] || printf '\nTo see it in a browser: cd %q && gridsum office view --tariff tariff.toml\n' "$PWD"
