#!/usr/bin/env bash
# Has the programs of commit 1bd5d95f make stored.tar.xz, in four minutes. README.md says what is in it.
#
#   unshare -rn tests/data/1bd5d95f/make.sh PROGRAMS     the folder of that commit's release build
set -euo pipefail
here=$(realpath "$(dirname "$0")")
PATH=$(realpath "$1"):$PATH
INTERVAL=2
ip link set lo up
cd "$(mktemp -d)" && echo "Working in $PWD"
source "$here/deployment.sh"
deploy

say "A week's calendar is signed"
cat utility/office.txt - >utility/weeks.toml <<END
time_zone = "UTC"
first_day = 2027-03-01
first_interval = $first
interval_hours = 3
every = "7 days"
band = [{ name = "flat" }]
END
for i in {1..7}; do gridsum calendar approve utility/weeks.toml --dir "operator$i" >/dev/null; done
propose() { gridsum calendar propose utility/weeks.toml --ahead 14 --utility-key utility/utility.key --wait 120 >/dev/null; }
propose

say "Operator 7 lies, and meter 52 signs two readings"
stop operator7
printf 0 >operator7/seed && touch operator7/lies.log
lie() { printf '[[fault]]\nkind = "lie"\nnodes = [7]\nat_s = 0\nstrategy = "%s"\n' "$1" >faults && mv faults operator7/faults.toml; }
has_evidence() { curl -fsS http://127.0.0.1:7401/v1/evidence | grep "\"$1\""; }
lie bad-sums
GRIDSUM_LAB_NO_MIRROR=1 start operator7 gridsum-lab lab-node --config operator7/node.toml \
    --accomplice "operator7/$(sed -n 's/^key_file = "\(.*\)"/\1/p' operator7/node.toml)"
eventually has_evidence bad_sums
lie equivocate
eventually has_evidence fork
stop operator7 && rm operator7/{seed,lies.log,faults.toml} && start_node 7
stop meter52 && cp -r meter52 twin
twice=$(($(last_closed) + 5)) && sleep $((4 * INTERVAL))
for i in {1..7}; do
    ((i <= 4)) && meter=(--dir meter52 --wh 1) || meter=(--dir twin --wh 2)
    uri=$(RUNTIME_DIRECTORY=$PWD/run gridsum-meter request "${meter[@]}" --interval $twice --operator "$i" --out "request$i")
    start "request$i" coap-client-notls -B 2 -m post -f "request$i" "$uri"
done
eventually has_evidence two_readings

say "The keys are rotated, and the week is billed"
for i in {1..7}; do start "rotate$i" gridsum ceremony rotate --dir "operator$i" --wait 2m; done
for i in {1..7}; do await "rotate$i"; done
gridsum epoch wait operator1/keys/epoch-1-*.toml --wait 120
propose
gridsum totals --interval $((first + 58)) --wait 180
printf 'currency = "EUR"\nimport = { flat = 0.30 }\nexport = { "*" = 0 }\n' >utility/tariff.toml
invoices() { gridsum office invoices --tariff utility/tariff.toml --period 2027-03-01 "$@"; }
is_billed() { (($(invoices | grep -c ',statement,import,') >= METERS - 1)); }
eventually is_billed

say "What the programs print of all that"
mkdir printed
curl -fsS http://127.0.0.1:7401/v1/evidence >printed/evidence.json
interval=$(last_closed) && echo "$interval" >printed/interval
gridsum totals --interval "$interval" --wait 120 --json >printed/totals.json
gridsum export --interval "$interval" --wait 120 --out printed/export.bundle
gridsum export --interval $twice --out printed/two-readings.bundle
gridsum audit --bundle printed/export.bundle --evidence printed/evidence.json --json >printed/export.json
gridsum audit --bundle printed/two-readings.bundle --json >printed/two-readings.json
eventually test -e "meter1/receipts/$interval.json" -a -e "meter2/receipts/$interval.json"

say "Operator 7 is killed while it holds reports. The others stop as the changelog says, while the meters go on sending"
stop operator7 KILL
for i in {1..6}; do stop_taking_reports "$i"; done
gridsum totals --interval $(($(last_closed) + 12)) --wait 120
for name in "${!running[@]}"; do stop "$name" 2>/dev/null || true; done
date +%s >printed/stopped
invoices --json >utility/invoices.jsonl

mkdir vectors
for name in committee publication amendments evidence receipt cover; do
    git -C "$here" show "1bd5d95f:docs/vectors/$name.json" >"vectors/$name.json"
done
XZ_OPT=-9e tar -cJf "$here/stored.tar.xz" --owner 0 --group 0 \
    epoch0/committee.toml register.csv operator? meter[1-4] gateway utility printed vectors
rm -r "$PWD"
