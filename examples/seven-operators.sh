#!/usr/bin/env bash
# Seven operators who share no secret set up a committee, and run it through a roster change, a rolling restart and
# the replacement of one of them, without missing a total. It follows docs/ceremony.md and docs/epochs.md.
#
# Each party has a folder of its own here, where it would have a machine. Intervals last 3 s, so this takes a minute.
# gridsum and gridsum-meter come from the path, or else from this repository's release build.
#
#   examples/seven-operators.sh [FOLDER]    FOLDER must be new, and is kept. By default a temporary one is used.
#   PORTS     18 free ports on 127.0.0.1 (default: 7400 to 7417)
set -euo pipefail

PATH=$PATH:$(realpath -m "$(dirname "$0")/../target/release")
hash gridsum gridsum-meter || { echo "run: cargo build --release" >&2 && exit 1; }
read -ra PORTS <<<"${PORTS:-$(seq -s ' ' 7400 7417)}"
INTERVAL=3
EARLY=5 # An interval opens this many seconds before its close.
METERS=52

if [[ $# -gt 0 ]]; then mkdir "$1" && cd "$1"; else scratch=$(mktemp -d) && cd "$scratch"; fi
mkdir logs
declare -A running
finish() {
    local status=$?
    [[ $status -eq 0 ]] || tail -n 15 logs/{epoch*,operator*,gateway,meter1}.log >&2 || true
    kill "${running[@]}" 2>/dev/null || true
    wait
    [[ -z ${scratch:-} ]] || rm -rf "$scratch"
    exit "$status"
}
trap finish EXIT

say() { printf '\n== %s\n' "$*"; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
field() { grep -Eo "\"$1\": ?\"?[-0-9a-f]+" | grep -Eo '[-0-9a-f]+$'; }
url() { echo "https://127.0.0.1:${PORTS[2 * $1 - 1]}"; }
eventually() {
    for _ in {1..600}; do "$@" &>/dev/null && return; sleep 0.1; done
    fail "gave up waiting for: $*"
}
start() { "${@:2}" <&0 &>>"logs/$1.log" & running[$1]=$!; }
await() { wait "${running[$1]}" && unset "running[$1]"; }
stop() { kill "${running[$1]}" && await "$1"; }
start_node() { start "operator$1" gridsum node --config "operator$1/node.toml" --log error,gridsum=info; }
is_up() { curl -fsS --cacert authorities.pem "$(url "$1")/healthz"; }
is_ready() { curl -fsS --cacert authorities.pem "$(url "$1")/readyz"; }

# A ceremony among the given operators, with the utility's files in the folder $1. It is one command for each party.
ceremony() {
    local exchange=$1 operators=$2 relay details
    start "$exchange-host" gridsum ceremony host --url "http://127.0.0.1:${PORTS[17]}" --exchange "$exchange" \
        --utility-key utility/utility.key "${@:3}"
    relay=$(heard "$exchange-host" 'ceremony join ')
    for i in $operators; do
        details=(--name "Operator $i" --url "$(url "$i")" --peer-address "127.0.0.1:${PORTS[2 * i]}")
        [[ ! -d operator$i ]] || details=() # Those who stay need not say it again.
        start "$exchange-join$i" gridsum ceremony join "$relay" --dir "operator$i" "${details[@]}" \
            < <(for j in $operators; do [[ $j == "$i" ]] || heard "$exchange-join$j" 'your code: '; done)
    done
    for i in $operators; do await "$exchange-join$i"; done
    await "$exchange-host"
    grep -v '^\.\.\.' "logs/$exchange-host.log"
}

# What a party has on its screen after these words. Real operators read their codes to each other on a call.
heard() { eventually grep -q "$2" "logs/$1.log" && sed -n "s/.*$2//p" "logs/$1.log"; }

# An operator turns on TLS, and lets in only the gateway and the utility to upload.
secure() {
    local config=operator$1/node.toml key
    key=$(grep -A2 '^\[member\]' "$2/cards/operator-$1.toml" | grep -Eo '[0-9a-f]{64}')
    printf 'threads = 2\n\n[access]\nanonymous_uploads = false\n' >>"$config"
    gridsum certificate --host 127.0.0.1 --out "$PWD/operator$1/tls" >>"$config" 2>/dev/null
    cat "operator$1/tls/ca.pem" >>authorities.pem
    for client in gateway utility; do
        gridsum token $client --may-upload --out "$client/token$1" >>"$config" 2>/dev/null
        echo "$key = \"$(cat "$client/token$1")\"" >>$client/tokens.toml
    done
}

# A meter knows only the first committee file and its gateway. Its registers come through a pipe.
start_meter() {
    mkfifo "meter$1/registers"
    start "meter$1" gridsum-meter run --dir "meter$1" --csv --tolerance 1 --log error,gridsum=info \
        --gateway "https://127.0.0.1:${PORTS[0]}" --no-direct --ca gateway/tls/ca.pem <>"meter$1/registers"
}
is_reading() { grep -q 'reading standard input' "logs/meter$1.log"; }

# Meter m uses m Wh in every interval from $first on.
use_energy() {
    echo time,import_wh,export_wh
    for ((k = first; k < first + 200; k++)); do echo "$((first_close + (k - 1) * INTERVAL)),$(($1 * k)),0"; done
}

say "Each meter makes its own key, and the utility collects the public halves"
mkdir utility gateway
for m in $(seq $METERS); do gridsum-meter init --dir "meter$m" --meter "$m" --district Harbour; done >utility/meters.csv

say "The first ceremony"
first_close=$((($(date +%s) + 16) / INTERVAL * INTERVAL))
ceremony epoch0 "1 2 3 4 5 6 7" --meters utility/meters.csv --interval ${INTERVAL}s --cutoff 2s --notice 5 \
    --first-close "$(date -u -d @$first_close +%FT%TZ 2>/dev/null || date -u -r $first_close +%FT%TZ)"
export GRIDSUM_COMMITTEE=epoch0/committee.toml GRIDSUM_CA=authorities.pem
as_utility=(--utility-key utility/utility.key --tokens utility/tokens.toml --json)

say "The operators, a gateway and the meters start"
for i in {1..7}; do secure "$i" epoch0 && start_node "$i"; done
gridsum certificate --host 127.0.0.1 --out "$PWD/gateway/tls" >gateway/gateway.toml 2>/dev/null
start gateway gridsum gateway --listen "127.0.0.1:${PORTS[0]}" --config gateway/gateway.toml --tokens gateway/tokens.toml
for i in {1..7}; do eventually is_ready "$i"; done
for m in $(seq $METERS); do start_meter "$m"; done
for m in $(seq $METERS); do eventually is_reading "$m"; done
# A busy machine may have taken until after the first close. So the meters begin with the next interval to open.
overrun=$(($(date +%s) + EARLY - first_close))
first=$((overrun < 0 ? 0 : overrun / INTERVAL + 1))
for m in $(seq $METERS); do use_energy "$m" >"meter$m/registers"; done
gridsum totals --interval "$first" --wait 120

say "The utility enrols meter 100 and removes meter 1"
gridsum-meter init --dir meter100 --meter 100 --district Harbour >utility/joining.csv
echo 1 >utility/leaving.csv
start_meter 100
eventually is_reading 100
use_energy 100 >meter100/registers
new_roster=$(gridsum roster change --enrol utility/joining.csv --remove utility/leaving.csv "${as_utility[@]}" | field holds_from)
echo "The new roster holds from interval $new_roster."

say "A rolling restart"
for i in {1..7}; do
    stop "operator$i"
    start_node "$i"
    eventually is_ready "$i"
    echo "Operator $i is back."
done

say "Operator 8 replaces operator 7, and every coalition key is renewed"
ceremony epoch1 "1 2 3 4 5 6 8" --after epoch0
secure 8 epoch1 && start_node 8
eventually is_up 8
new_epoch=$(gridsum epoch propose epoch1/committee.toml "${as_utility[@]}" | field holds_from)
eventually is_ready 8
gridsum history

say "An auditor with only the first committee file checks both sides of the handover"
gridsum audit --interval $((new_epoch - 1)) --wait 120
gridsum export --interval "$new_epoch" --wait 120 --out new-epoch.bundle >/dev/null
gridsum audit --bundle new-epoch.bundle --receipt "meter100/receipts/$new_epoch.json"

say "The old keys are erased, and operator 7 leaves"
no_old_keys() { ! compgen -G 'operator*/keys/epoch-0-*.key'; }
eventually no_old_keys
stop operator7

say "Every interval has its exact total"
last=$(gridsum totals --json | field interval | tail -n 1)
for ((k = 0; k < first; k++)); do
    counted=$(gridsum totals --interval "$k" --wait 120 --district Harbour --json | field counted_meters)
    [[ $counted == 0 ]] || fail "interval $k counts $counted meters, before any had begun"
done
for k in $(seq "$first" $((last + 1))); do
    expected=$((METERS * (METERS + 1) / 2 + (k >= new_roster ? 100 - 1 : 0)))
    total=$(gridsum totals --interval "$k" --wait 120 --district Harbour --json | field net_wh) || total=none
    echo "interval $k: $total Wh"
    [[ $total == "$expected" ]] || fail "it should be $expected Wh"
done
echo "No interval was missed."
