#!/usr/bin/env bash
# Has the programs of commit 98886d6b make stored.tar.xz. README.md says what is in it.
#
#   tests/data/98886d6b/make.sh CHECKOUT PROGRAMS     a checkout of that commit, and its release build
#
# It needs the ports of that commit's examples/seven-operators.sh, and an empty PostgreSQL database at $DATABASE.
set -euo pipefail
checkout=$(realpath "$1") out=$(realpath "$(dirname "$0")")
PATH=$(realpath "$2"):$PATH
scratch=$(mktemp -d) && cd "$scratch"
trap 'rm -rf "$scratch"' EXIT
mkdir -p stored/{sqlite,postgres,committee,operator,meters,vectors}

# What the office printed then, for its database $1.
print_bills() {
    gridsum office invoices --database "$1" --tariff "$2/tariff.toml" --json "${@:3}" >"$2/invoices.jsonl"
    gridsum office export --database "$1" "${@:3}" >"$2/export.csv"
}

gridsum-lab week --hourly --out week
cp week/{tariff.toml,homes.csv} stored/sqlite
print_bills week/office.sqlite stored/sqlite
cp week/office.sqlite* stored/sqlite

# The example, with PostgreSQL for its office, and with more time and retention, for a small machine.
# The nodes still run at its end, where the lines below take the place of its check of every total.
sed -e 's|GRIDSUM_DATABASE=utility/office.sqlite|GRIDSUM_DATABASE=$DATABASE|' \
    -e 's|threads = 2|&\\nretention.reports = 96|' \
    -e 's|^INTERVAL=1|INTERVAL=2|' -e 's|--cutoff 3s|--cutoff 5s|' \
    -e 's|^gridsum audit --bundle|eventually test -e "meter100/receipts/$new_epoch.json"\n&|' \
    -e '/^say "Every interval/,$d' "$checkout/examples/seven-operators.sh" >example.sh
cat >>example.sh <<'END'
gridsum totals --interval "$new_epoch" --json >totals.json
gridsum audit --bundle new-epoch.bundle --json >audit.json
gridsum history >history.txt
gridsum-meter statement --dir meter100 --all --json >statements.jsonl
echo "$new_epoch" >interval
END
WEEKS=1 bash example.sh run
cd run
cp utility/{tariff.toml,office.key} ../stored/postgres
print_bills "$DATABASE" ../stored/postgres --period 2027-03-01
pg_dump --no-owner --inserts "$DATABASE" | grep -v '^\\' >../stored/postgres/office.sql
cp epoch0/committee.toml new-epoch.bundle totals.json audit.json history.txt interval ../stored/committee
cp epoch3/committee.toml ../stored/committee/epoch-3.toml
cp -r meter100 statements.jsonl ../stored/meters
rm ../stored/meters/meter100/registers
cp -r operator1/{keys,committee.toml,node.toml} ../stored/operator
cp utility/utility.key ../stored/operator
gridsum key utility utility/utility.key >../stored/operator/utility.txt
gridsum key office utility/office.key >../stored/postgres/office.txt
# Of the lists and stubs, one interval's are enough.
public=$(dirname "$(find operator1 -name charter)")
find "$public"/{lists,stubs} -type f ! -name "$(<interval)" -delete
mkdir ../stored/operator/data && cp -rL "$public" ../stored/operator/data
cd ..
cp "$checkout"/docs/vectors/{committee,publication,amendments,evidence,receipt,cover}.json stored/vectors
tar -cJf "$out/stored.tar.xz" --owner 0 --group 0 -C stored .
