#!/usr/bin/env bash
# Seven operators who share no secret set up a committee. With no code typed and no folder passed after that, it then
# enrols more meters, rotates its keys twice, restarts, and bills four weeks. Meanwhile it replaces an operator and a
# lost utility key. No total is missed. It follows docs/start.md, docs/runbooks.md and docs/billing.md.
#
# Each party has a folder of its own here, where it would have a machine. An interval lasts a second, and stands for
# three hours. So a week passes in 56 s, and all of this takes four and a half minutes.
# gridsum and gridsum-meter come from the path, or else from this repository's release build.
#
#   examples/seven-operators.sh [FOLDER]    FOLDER must be new, and is kept. By default a temporary one is used.
#   PORTS     27 free ports on 127.0.0.1 (default: 7400 to 7426)
#   WEEKS     how many billing periods to play after the meters' first (default: 3)
#   HOMES     an empty folder for the meters' own files (default: with the rest). A meter sends nothing while it waits for
#             its disk, and here it has under two seconds to spare. So if this disk is busy, name a folder in memory
set -euo pipefail

PATH=$PATH:$(realpath -m "$(dirname "$0")/../target/release")
hash gridsum gridsum-meter || { echo "run: cargo build --release" >&2 && exit 1; }
read -ra PORTS <<<"${PORTS:-$(seq -s ' ' 7400 7426)}"
INTERVAL=1
WEEKS=${WEEKS:-3}
WEEK=56 # Intervals in a week.
UNIT=20 # Meter m uses m times this many Wh in every interval.
EARLY=5 # An interval opens this many seconds before its close.
FEEDING=10 # The meters are given their registers within this many seconds.
METERS=52

HOMES=${HOMES:+$(realpath "$HOMES")}
if [[ $# -gt 0 ]]; then mkdir "$1" && cd "$1"; else scratch=$(mktemp -d) && cd "$scratch"; fi
mkdir logs
declare -A running
finish() {
    local status=$?
    [[ $status -eq 0 ]] || tail -n 15 logs/{epoch*,operator*,gateway,office,meter2}.log >&2 || true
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
# RUNTIME_DIRECTORY stands for the folder in memory that systemd gives a service.
# Reports are kept for longer than the usual eight intervals, which here would leave an auditor only seconds.
start_node() {
    RUNTIME_DIRECTORY=$PWD/run/operator$1 GRIDSUM_NODE_RETENTION__REPORTS=120 \
        start "operator$1" gridsum node --config "operator$1/node.toml" --log error,gridsum=info
}
# An anchor belongs on a second machine. Here that is another address, and a folder with a copy of the anchor's key.
anchor_address() { echo "127.0.0.2:${PORTS[2 * $1]}"; }
start_anchor() {
    mkdir "anchor$1" && cp -p "operator$1/keys/anchor.key" "anchor$1/"
    start "operator$1-anchor" gridsum anchor --listen "$(anchor_address "$1")" --key-file "anchor$1/anchor.key" \
        --data-dir "anchor$1/data"
}
start_mirror() { start "operator$1-mirror" gridsum mirror --config "operator$1/node.toml"; }
is_up() { curl -fsS --cacert authorities.pem "$(url "$1")/healthz"; }
is_ready() { curl -fsS --cacert authorities.pem "$(url "$1")/readyz"; }

# A ceremony among the given operators, with the host's files in the folder $1. It is one command for each party.
ceremony() {
    local exchange=$1 operators=$2 relay details newcomers=()
    start "$exchange-host" gridsum ceremony host --url "http://127.0.0.1:${PORTS[17]}" --exchange "$exchange" "${@:3}"
    relay=$(heard "$exchange-host" 'ceremony join ')
    for i in $operators; do
        details=() # Those who stay need not say it again.
        if [[ ! -d operator$i ]]; then
            details=(--name "Operator $i" --url "$(url "$i")" --peer-address "127.0.0.1:${PORTS[2 * i]}")
            details+=(--upload-url "https://127.0.0.1:${PORTS[17 + i]}")
            mkdir "operator$i"
            gridsum certificate --host 127.0.0.1 --out "$PWD/operator$i/tls" >/dev/null 2>&1
            details+=(--authority "operator$i/tls/ca.pem" --anchor "$(anchor_address "$i")")
            newcomers+=("$i")
        fi
        start "$exchange-join$i" gridsum ceremony join "$relay" --dir "operator$i" "${details[@]}" \
            --register authority/register.csv < <(roll_call "$exchange" "$operators" "$i")
    done
    # Nodes sign for a handover as soon as its ceremony ends, so the gateway must know a newcomer before that.
    for i in "${newcomers[@]}"; do introduce "$i" "$exchange"; done
    touch "logs/$exchange-call"
    for i in $operators; do await "$exchange-join$i"; done
    await "$exchange-host"
    for i in "${newcomers[@]}"; do cat "operator$i/settings" >>"operator$i/node.toml"; done
    grep -v '^\.\.\.' "logs/$exchange-host.log"
}

# What operator $3 hears from the others, once the call has begun.
roll_call() {
    eventually test -e "logs/$1-call"
    for j in $2; do [[ $j == "$3" ]] || heard "$1-join$j" 'your code: '; done
}

# Each operator runs one command, as its timer would. Then the nodes hand over to epoch $1 by themselves.
rotate() {
    for i in {1..7}; do start "epoch$1-rotate$i" gridsum ceremony rotate --dir "operator$i" --wait 2m; done
    for i in {1..7}; do await "epoch$1-rotate$i"; done
    gridsum epoch wait operator1/keys/"epoch-$1"-*.toml --wait 120
    for i in {1..7}; do eventually grep -q "^epoch = $1$" "operator$i/keys/adopted.toml"; done
}

# What a party has on its screen after these words. Real operators read their codes to each other on a call.
heard() { eventually grep -q "$2" "logs/$1.log" && sed -n "s/.*$2//p" "logs/$1.log"; }

# A new operator gives the gateway a token. The ceremony tells its node of the register and the certificate.
introduce() {
    local config=operator$1/settings card=$2/cards/operator-$1.toml key
    eventually test -e "$card"
    key=$(grep -A2 '^\[member\]' "$card" | grep -Eo '[0-9a-f]{64}')
    echo 'threads = 2' >"$config"
    cat "operator$1/tls/ca.pem" >>authorities.pem
    gridsum token gateway --may-upload --out "gateway/token$1" >>"$config" 2>/dev/null
    echo "$key = \"$(cat "gateway/token$1")\"" >>gateway/tokens.toml
}

# A meter knows only the first committee file and its gateway. Its registers come through a pipe.
start_meter() {
    mkfifo "meter$1/registers"
    start "meter$1" gridsum-meter run --dir "meter$1" --csv --billing --tolerance 1 --log error,gridsum=info \
        --gateway "https://127.0.0.1:${PORTS[0]}" --no-direct --utility-ca gateway/tls/ca.pem <>"meter$1/registers"
}
is_reading() { grep -q 'reading standard input' "logs/meter$1.log"; }

# A meter's registers, from interval $first on.
use_energy() {
    echo time,import_wh,export_wh
    # One Wh flows each way at first. A meter that has moved only by multiples of 100 Wh gives no readings.
    echo "$((first_close + (first - 1) * INTERVAL)),$(($1 * UNIT * first)),0"
    for ((k = first; k < first + 900; k++)); do echo "$((first_close + (k - 1) * INTERVAL)),$(($1 * UNIT * k + 1)),1"; done
}

# A meter makes its own key. Its row goes to the metering authority's register, and is printed for the utility.
fit() {
    local row
    if [[ -n ${HOMES:-} ]]; then
        mkdir -m 700 "$HOMES/meter$1"
        ln -s "$HOMES/meter$1" "meter$1"
        ln -s "$HOMES/meter$1.log" "logs/meter$1.log"
    fi
    row=$(gridsum-meter init --dir "meter$1" --meter "$1" --district Harbour)
    echo "$row,installed" >>authority/register.csv
    echo "$row"
}
fit_and_start() {
    fit "$1"
    start_meter "$1"
    eventually is_reading "$1"
    use_energy "$1" >"meter$1/registers"
}

# Whether each meter that was there from the start, and stayed, is billed for a week by its own statement, to the kWh.
# $2 is a pattern for the columns `estimated` and `basis`.
is_billed() {
    local invoices=utility/invoices-$1.csv m
    gridsum office invoices --tariff utility/tariff.toml --period "$1" >"$invoices" || return
    for m in $(seq 2 $METERS); do
        grep -Eq "^$m,Harbour,$1,[^,]*,($2),import,flat,$(((m * UNIT * WEEK + 500) / 1000))," "$invoices" || return
    done
}

say "Each meter makes its own key, and the utility collects the public halves"
mkdir utility gateway authority
echo meter,district,class,signing_key,exchange_key,status >authority/register.csv
for m in $(seq $METERS); do fit "$m"; done >utility/meters.csv

say "The first ceremony"
first_close=$((($(date +%s) + 16) / INTERVAL * INTERVAL))
ceremony epoch0 "1 2 3 4 5 6 7" --utility-key utility/utility.key --meters utility/meters.csv \
    --interval ${INTERVAL}s --cutoff 3s --notice 14 \
    --first-close "$(date -u -d @$first_close +%FT%TZ 2>/dev/null || date -u -r $first_close +%FT%TZ)"
export GRIDSUM_COMMITTEE=epoch0/committee.toml GRIDSUM_CA=authorities.pem GRIDSUM_DATABASE=utility/office.sqlite
as_utility=(--utility-key utility/utility.key --wait 120 --json)

say "The operators, the office, a gateway and the meters start"
for i in {1..7}; do start_anchor "$i" && start_node "$i" && start_mirror "$i"; done
gridsum certificate --host 127.0.0.1 --out "$PWD/gateway/tls" >gateway/gateway.toml 2>/dev/null
gridsum key office utility/office.key >utility/weeks.toml
start office gridsum office run --listen "127.0.0.1:${PORTS[26]}" --office-key utility/office.key --call-after 1 \
    --accept-one-disk # A real office has its --journal on other storage.
start gateway gridsum gateway --listen "127.0.0.1:${PORTS[0]}" --config gateway/gateway.toml --tokens gateway/tokens.toml \
    --office "http://127.0.0.1:${PORTS[26]}"
for i in {1..7}; do eventually is_ready "$i"; done
for m in $(seq $METERS); do start_meter "$m"; done
for m in $(seq $METERS); do eventually is_reading "$m"; done
# A busy machine may have taken until after the first close. So the meters begin with an interval that opens later,
# once all of them have their registers. They are given those side by side, which leaves a busy machine time.
overrun=$(($(date +%s) + FEEDING + EARLY - first_close))
first=$((overrun < 0 ? 0 : overrun / INTERVAL + 1))
for m in $(seq $METERS); do use_energy "$m" >"meter$m/registers" & running[feed$m]=$!; done
for m in $(seq $METERS); do await "feed$m"; done
gridsum totals --interval "$first" --wait 120

say "A roll-out: three meters are fitted and one is taken out. The nodes check the register, and sign by themselves"
for m in 100 101 102; do fit_and_start "$m"; done >utility/joining.csv
sed -i.old '/^1,/s/installed$/removed/' authority/register.csv
echo 1 >utility/leaving.csv
roll_out=$(gridsum roster change --enrol utility/joining.csv --remove utility/leaving.csv "${as_utility[@]}" | field holds_from)
echo "The new roster holds from interval $roll_out."

say "Each operator approves the standing file once, and the nodes sign each week's calendar"
cat >>utility/weeks.toml <<END
time_zone = "UTC"
first_day = 2027-03-01
first_interval = $first
interval_hours = 3
every = "7 days"
band = [{ name = "flat" }]
END
for i in {1..7}; do gridsum calendar approve utility/weeks.toml --dir "operator$i" >/dev/null; done
# This is what the utility's daily timer runs.
propose_calendars() { gridsum calendar propose utility/weeks.toml --ahead 14 "${as_utility[@]}" >/dev/null && gridsum calendar list; }
propose_calendars

say "A rotation"
rotate 1

say "A rolling restart, in weeks whose bills must be exact"
gridsum totals --interval $((first + WEEK)) --wait 120 >/dev/null
for i in {1..7}; do
    stop "operator$i"
    stop "operator$i-mirror"
    start_node "$i"
    start_mirror "$i"
    eventually is_ready "$i"
    echo "Operator $i is back."
done
restarted=$((($(date +%s) - first_close) / INTERVAL))
((restarted < first + WEEK * (WEEKS + 1))) || fail "the restart went on until interval $restarted, which is in no bill"

say "A second rotation"
rotate 2

say "The utility has lost its key. Operator 1 hosts a ceremony for a new one, in which operator 8 replaces operator 7"
rm utility/utility.key
new_key=$(gridsum key utility utility/utility.key)
ceremony epoch3 "1 2 3 4 5 6 8" --after operator1 --utility "$new_key"
start_anchor 8
start_node 8
start_mirror 8
new_epoch=$(gridsum epoch wait epoch3/committee.toml --wait 120 --json | field holds_from)
eventually is_ready 8

say "The new key has the calendars signed again, and enrols a meter"
gridsum calendar approve utility/weeks.toml --dir operator8 >/dev/null
propose_calendars
fit_and_start 103 >utility/joining.csv
last_roster=$(gridsum roster change --enrol utility/joining.csv "${as_utility[@]}" | field holds_from)
gridsum history

say "An auditor with only the first committee file checks both sides of the last handover"
gridsum audit --interval $((new_epoch - 1)) --wait 120
gridsum export --interval "$new_epoch" --wait 120 --out new-epoch.bundle >/dev/null
eventually test -e "meter100/receipts/$new_epoch.json" # A receipt can come after the totals.
gridsum audit --bundle new-epoch.bundle --receipt "meter100/receipts/$new_epoch.json"

say "The old keys are erased, and operator 7 leaves"
no_old_keys() { ! compgen -G 'operator*/keys/epoch-[012]-*.key'; }
eventually no_old_keys
stop operator7
stop operator7-mirror
stop operator7-anchor

say "Each week ends, the meters send their statements, and the office writes the invoices"
printf 'currency = "EUR"\nimport = { flat = 0.30 }\nexport = { "*" = 0 }\n' >utility/tariff.toml
for ((week = 0; week <= WEEKS; week++)); do
    day=2027-03-$(printf %02d $((1 + 7 * week)))
    gridsum totals --interval $((first + WEEK * (week + 1))) --wait 120 >/dev/null
    # A new meter's bill is marked until the operators have confirmed its clock, which takes up to 32 times the age of the
    # gateway's signed times: two intervals in production, and here many. Its energy must be right all the same.
    if ((week == 0)); then basis='true,spread|false,statement'; else basis=false,statement; fi
    eventually is_billed "$day" "$basis"
    grep -E '^(meter|52),' "utility/invoices-$day.csv"
done
gridsum office status

say "Every interval has its exact total"
last=$(gridsum totals --wait 120 --json | field interval | tail -n 1)
for ((k = 0; k < first; k++)); do
    counted=$(gridsum totals --interval "$k" --wait 120 --district Harbour --json | field counted_meters)
    [[ $counted == 0 ]] || fail "interval $k counts $counted meters, before any had begun"
done
for k in $(seq "$first" $((last < last_roster ? last_roster : last + 1))); do
    expected=$((METERS * (METERS + 1) / 2 + (k >= roll_out ? 100 + 101 + 102 - 1 : 0) + (k >= last_roster ? 103 : 0)))
    expected=$((expected * UNIT))
    total=$(gridsum totals --interval "$k" --wait 120 --district Harbour --json | field net_wh) || total=none
    echo "interval $k: $total Wh"
    [[ $total == "$expected" ]] && continue
    grep -h "interval $k: " logs/meter*.log | grep -v ': saved' >&2 || true
    fail "it should be $expected Wh"
done
echo "The first week and $WEEKS more were billed. No interval was missed."
