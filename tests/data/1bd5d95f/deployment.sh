# shellcheck shell=bash
# A deployment that the programs of commit 1bd5d95f set up: seven operators, a gateway, an office and 52 meters.
# Source it in an empty folder, with those programs first on the path and $INTERVAL in seconds. It takes the ports from
# 7400 to 7440, so give it a network of its own.
METERS=52
UNIT=20 # Meter m uses m times this many Wh in every interval.
GATEWAY=http://127.0.0.1:7400
export GRIDSUM_COMMITTEE=epoch0/committee.toml GRIDSUM_DATABASE=utility/office.sqlite

mkdir logs
declare -A running
trap 'kill "${running[@]}" 2>/dev/null || true; wait' EXIT

say() { printf '\n== %s\n' "$*"; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
field() { grep -Eo "\"$1\": ?\"?[-0-9a-f]+" | grep -Eo '[-0-9a-f]+$'; }
eventually() {
    for _ in {1..600}; do "$@" &>/dev/null && return; sleep 0.2; done
    fail "gave up waiting for: $*"
}
# RUNTIME_DIRECTORY stands for the folder in memory that systemd gives a service.
start() {
    mkdir -p "run/$1"
    RUNTIME_DIRECTORY=$PWD/run/$1 "${@:2}" <&0 &>>"logs/$1.log" &
    running[$1]=$!
}
await() { wait "${running[$1]}" && unset "running[$1]"; }
stop() {
    kill "-${2:-TERM}" "${running[$1]}"
    wait "${running[$1]}" 2>/dev/null || true
    unset "running[$1]"
}
start_node() { start "operator$1" gridsum node --config "operator$1/node.toml"; }
start_mirror() { start "mirror$1" gridsum mirror --config "operator$1/node.toml"; }
start_office() { start office gridsum office run --listen 127.0.0.1:7440 --office-key utility/office.key --call-after 1; }
start_gateway() {
    start gateway gridsum gateway --listen "${GATEWAY#*//}" --tokens gateway/tokens.toml --handovers gateway/handovers \
        --office http://127.0.0.1:7440
}
is_ready() { curl -fsS "http://127.0.0.1:740$1/readyz"; }
last_closed() { echo $((($(date +%s) - first_close) / INTERVAL)); }

# Restarts a node where no meter or gateway finds it. Its peers and its mirror's readers still do.
stop_taking_reports() {
    stop "operator$1"
    GRIDSUM_NODE_LISTEN=127.0.0.1:0 GRIDSUM_NODE_UPLOAD_LISTEN=127.0.0.1:0 GRIDSUM_NODE_FORWARDED=true start_node "$1"
}

# Starts meter $1, and gives it its registers from interval $2 on. Odd meters use only the gateway.
start_meter() {
    local route=(--office http://127.0.0.1:7440) k
    (($1 % 2 == 0)) || route=(--gateway "$GATEWAY" --no-direct)
    rm -f "run/registers$1" "logs/meter$1.log" && mkfifo "run/registers$1"
    start "meter$1" gridsum-meter run --dir "meter$1" --csv --billing --tolerance 1 "${route[@]}" <>"run/registers$1"
    eventually grep -q 'reading standard input' "logs/meter$1.log"
    {
        echo time,import_wh,export_wh
        # One Wh flows each way in every interval. A meter that has moved only by multiples of 100 Wh gives no readings.
        for ((k = $2; k < $2 + 300; k++)); do echo "$((first_close + (k - 1) * INTERVAL)),$(($1 * UNIT * k + k)),$k"; done
    } >"run/registers$1"
}

# Holds the ceremony, and starts everything. The meters report from interval $first on.
deploy() {
    local i m
    mkdir utility gateway
    for m in $(seq $METERS); do gridsum-meter init --dir "meter$m" --meter "$m" --district Harbour; done >utility/meters.csv
    sed -e '1i meter,district,class,signing_key,exchange_key,status' -e 's/$/,installed/' utility/meters.csv >register.csv
    first_close=$((($(date +%s) + 20) / INTERVAL * INTERVAL))
    start host gridsum ceremony host --url http://127.0.0.1:7430 --exchange epoch0 --utility-key utility/utility.key \
        --meters utility/meters.csv --interval "${INTERVAL}s" --cutoff 5s --notice 10 \
        --first-close "$(date -u -d @$first_close +%FT%TZ)"
    for i in {1..7}; do
        start "join$i" gridsum ceremony join "$(heard host 'ceremony join ')" --dir "operator$i" --name "Operator $i" \
            --url "http://127.0.0.1:740$i" --peer-address "127.0.0.1:741$i" --upload-url "http://127.0.0.1:742$i" \
            --register register.csv < <(for j in {1..7}; do ((i == j)) || heard "join$j" 'your code: '; done)
    done
    for i in {1..7}; do
        await "join$i"
        printf 'register = "../register.csv"\nthreads = 2\nretention.reports = 400\nretention.lists = 400\n' >>"operator$i/node.toml"
        gridsum token gateway --may-upload --out "gateway/token$i" >>"operator$i/node.toml" 2>/dev/null
        echo "$i = \"$(<"gateway/token$i")\"" >>gateway/tokens.toml
        start_node "$i" && start_mirror "$i"
    done
    await host
    gridsum key office utility/office.key >utility/office.txt
    start_office && start_gateway
    for i in {1..7}; do eventually is_ready "$i"; done
    first=$((($(date +%s) + 30 - first_close) / INTERVAL))
    for m in $(seq $METERS); do start_meter "$m" "$first"; done
    gridsum totals --interval "$first" --wait 120
}

# What a party has on its screen after these words.
heard() { eventually grep -q "$2" "logs/$1.log" && sed -n "s/.*$2//p" "logs/$1.log"; }
