#!/usr/bin/env bash
# Follows the changelog's steps on a running deployment of commit 1bd5d95f, whose meters never stop sending. It fails
# unless every saved reading is counted, and no meter has signed twice. It takes four minutes.
#
#   unshare -rn tests/data/1bd5d95f/upgrade.sh OLD NEW     the folders of that commit's programs, and of today's
set -euo pipefail
here=$(realpath "$(dirname "$0")") old=$(realpath "$1") new=$(realpath "$2")
PATH=$old:$PATH
INTERVAL=4
ip link set lo up
cd "$(mktemp -d)" && echo "Working in $PWD"
source "$here/deployment.sh"
deploy

is_refused() { { "$new/gridsum" node --config "operator$1/node.toml" 2>&1 || true; } | grep 'unfinished reports of format 3'; }
has_totals() { "$new/gridsum" totals --interval "$1" --wait 120 >/dev/null; }
# What an old meter prints of a new reading.
submit() { RUNTIME_DIRECTORY=$PWD/run "$old/gridsum-meter" submit --wh 1 --interval $(($(last_closed) + 1)) --timeout 6 "$@" 2>&1 || true; }

say "1. Today's reader audits the old committee. Operator 7 fails, and operator 1 tries to upgrade too soon"
"$new/gridsum" audit --interval $((first + 1)) --wait 120
stop operator7 KILL && stop mirror7
stop operator1
is_refused 1
start_node 1
has_totals $((first + 3))

say "2. The operators shut meters and gateways out"
for i in {1..6}; do stop_taking_reports "$i"; done
last_old=$(($(last_closed) + 2))

say "3. They wait for the last totals of format 3, and until every folder is ready"
has_totals $last_old
is_clean() { { "$new/gridsum" node --config "operator$1/node.toml" --check 2>&1 || true; } | grep '^ok .*the data folder can be used'; }
for i in {1..6}; do eventually is_clean "$i"; done

say "4. They start today's nodes and mirrors"
for i in {1..6}; do stop "operator$i" && stop "mirror$i"; done
PATH=$new:$PATH
for i in {1..6}; do start_node "$i" && start_mirror "$i"; done
for i in {1..6}; do eventually is_ready "$i"; done

say "An old gateway and an old meter are told"
stop meter51 && stop meter52 && sleep $((2 * INTERVAL))
submit --dir meter52 | grep 'the report is malformed'
# It logs its troubles once a minute.
eventually grep 'upgrade gridsum' logs/gateway.log

say "5. The utility upgrades its office and its gateway"
stop office && stop gateway
cp utility/office.sqlite utility/backup.sqlite
start_office && start_gateway
eventually curl -fsS "$GATEWAY/healthz"
submit --dir meter51 --gateway "$GATEWAY" --no-direct | grep 'upgrade gridsum'

say "6. The meters are upgraded"
first_new=$(($(last_closed) + 8))
for m in $(seq $METERS); do
    [[ -z ${running[meter$m]:-} ]] || stop "meter$m"
    start_meter "$m" $first_new
done

say "Operator 7 was left behind"
is_refused 7
mkdir aside && mv operator7/data/store/spool-* aside
start_node 7 && start_mirror 7
eventually is_ready 7

say "The new total is exact, every receipt agrees with its list, and nobody is accused"
last=$((first_new + 3))
total=$(gridsum totals --interval $last --wait 120 --district Harbour --json | field net_wh)
[[ $total == $((UNIT * METERS * (METERS + 1) / 2)) ]] || fail "interval $last has $total Wh"
shopt -s nullglob
for k in $(seq "$first" $last); do
    receipts=(meter*/receipts/"$k".json)
    gridsum audit --interval "$k" --wait 120 "${receipts[@]/#/--receipt=}" --json >audit.json || fail "$(<audit.json)"
    echo "interval $k: $(field reports <audit.json) counted, ${#receipts[@]} receipts"
done
for i in {1..7}; do [[ $(curl -fsS "http://127.0.0.1:740$i/v1/evidence") == '[]' ]] || fail "operator $i has evidence"; done
for name in "${!running[@]}"; do stop "$name"; done
rm -r "$PWD" && echo "No saved reading was lost."
