# Starts what the tasks share: four operators, and 60 meters in Harbour. An interval lasts a second.

read -ra PORTS <<<"${PORTS:-$(seq -s ' ' 7400 7414)}"
METERS=60
NOTICE=14

if [[ -n ${FOLDER:-} ]]; then mkdir "$FOLDER" && cd "$FOLDER"; else scratch=$(mktemp -d) && cd "$scratch"; fi
mkdir logs utility authority
declare -A running
finish() {
    local status=$?
    [[ $status -eq 0 ]] || tail -n 8 logs/[!hjm]*.log >&2 || true
    kill "${running[@]}" 2>/dev/null || true
    wait
    [[ -z ${scratch:-} ]] || rm -rf "$scratch"
    exit "$status"
}
trap finish EXIT

say() { printf '\n== %s\n' "$*"; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
eventually() {
    for _ in {1..300}; do "$@" &>/dev/null && return; sleep 0.2; done
    fail "gave up waiting for: $*"
}
# Runs a command that must exit with $1.
exits() { local code=0 && { "${@:2}" || code=$?; } && [[ $code == "$1" ]] || fail "exit code $code from: ${*:2}"; }
start() { "${@:2}" <&0 &>>"logs/$1.log" & running[$1]=$!; }
await() { wait "${running[$1]}" && unset "running[$1]"; }
stop() { kill "${running[$1]}" && await "$1"; }
# What a party has on its screen after these words.
heard() { eventually grep -q "$2" "logs/$1.log" && sed -n "s/.*$2//p" "logs/$1.log"; }
url() { echo "http://127.0.0.1:${PORTS[$1]}"; }
# The interval that is under way, and the time at which interval $1 starts.
now() { echo $(($(date +%s) - first_close + 1)); }
start_of() { date -u -d "@$((first_close + $1 - 1))" +%FT%TZ; }

# RUNTIME_DIRECTORY stands for the folder in memory that systemd gives a service.
# Reports are kept for longer than the usual eight intervals, which here would leave an auditor only seconds.
start_operator() {
    RUNTIME_DIRECTORY=$PWD/run/operator$1 GRIDSUM_NODE_RETENTION__REPORTS=12 GRIDSUM_NODE_THREADS=2 \
        start "operator$1" gridsum node --config "operator$1/node.toml" --log error,gridsum=info
    start "operator$1-mirror" gridsum mirror --config "operator$1/node.toml"
}

start_meter() {
    mkfifo "$1/registers"
    start "$1" gridsum-meter run --dir "$1" --csv --tolerance 1 --log error,gridsum=info <>"$1/registers"
}
is_reading() { grep -q 'reading standard input' "logs/$1.log"; }
# A home's registers from the start of interval $1 to that of $2. It imports 7 Wh in each.
registers() {
    echo time,import_wh,export_wh
    for ((k = $1; k <= $2; k++)); do echo "$((first_close + k - 1)),$((7 * k + 7)),0"; done
}

say "A ceremony among four operators"
for m in $(seq $METERS); do gridsum-meter init --dir "meter$m" --meter "$m" --district Harbour; done >utility/meters.csv
{ echo meter,district,class,signing_key,exchange_key,status && cat utility/meters.csv; } >authority/register.csv
first_close=$(($(date +%s) + 10))
start host gridsum ceremony host --url "$(url 0)" --exchange epoch0 --operators 4 --utility-key utility/utility.key \
    --meters utility/meters.csv --interval 1s --cutoff 3s --notice $NOTICE --first-close "$(start_of 1)"
for i in {1..4}; do
    start "join$i" gridsum ceremony join "$(heard host 'ceremony join ')" --dir "operator$i" --name "Operator $i" \
        --url "$(url "$i")" --upload-url "$(url $((4 + i)))" --peer-address "127.0.0.1:${PORTS[8 + i]}" \
        --anchor "127.0.0.2:${PORTS[8 + i]}" --register "$PWD/authority/register.csv" \
        < <(for j in {1..4}; do [[ $j == "$i" ]] || heard "join$j" 'your code: '; done)
done
for party in join{1..4} host; do await "$party"; done
export GRIDSUM_COMMITTEE=$PWD/epoch0/committee.toml GRIDSUM_UTILITY_KEY=$PWD/utility/utility.key

say "The operators and the meters start"
for i in {1..4}; do
    # An anchor belongs on a second machine. Here that is another address, and a folder with a copy of its key.
    mkdir "anchor$i" && cp -p "operator$i/keys/anchor.key" "anchor$i/"
    start "anchor$i" gridsum anchor --listen "127.0.0.2:${PORTS[8 + i]}" --key-file "anchor$i/anchor.key" --data-dir "anchor$i/data"
    start_operator "$i"
done
for i in {1..4}; do eventually curl -fsS "$(url "$i")/readyz"; done
# The task `roster` starts meter 1, whose device it swaps. The last meter soon falls silent.
for m in $(seq 2 $METERS); do start_meter "meter$m"; done
for m in $(seq 2 $METERS); do eventually is_reading "meter$m"; done
first=$(($(now) + 3))
first=$((first < 0 ? 0 : first))
for m in $(seq 2 $METERS); do registers "$first" $((first + (m < METERS ? 600 : 3))) >"meter$m/registers"; done
gridsum totals --interval "$first" --wait 60
