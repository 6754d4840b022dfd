#!/usr/bin/env bash
# Verified totals reach a control room by Prometheus, MQTT and Modbus TCP. It follows docs/reading.md, and takes a few seconds.
#
# It needs curl, Mosquitto with its clients, and Python with pymodbus. The totals are made up, by `gridsum-lab past`.
#
#   PORTS     three free ports on 127.0.0.1 (default: any that the kernel offers)
set -euo pipefail

PATH=$PATH:/usr/sbin:$(realpath "$(dirname "$0")")/../target/release
hash gridsum gridsum-lab || { echo "run: cargo build --release" >&2 && exit 1; }
folder=$(mktemp -d) && trap 'kill $(jobs -p); wait; rm -rf "$folder"' EXIT && cd "$folder"
say() { printf '\n== %s\n' "$*"; }
wait_for() { for _ in {1..600}; do "$@" &>/dev/null && return || sleep 0.1; done && cat ./*.log >&2 && false; }
free_port() { python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])'; }
read -r broker metrics modbus <<<"${PORTS:-$(free_port) $(free_port) $(free_port)}"

export GRIDSUM_COMMITTEE=committee.toml GRIDSUM_ALLOW_LAB_KEYS=1
gridsum-lab past --out committee.toml --districts 4 --days 1 --interval-s 2 >past.log &
wait_for gridsum totals
mosquitto -p "$broker" &>broker.log &

say "The tree of areas. District 001 is too small for a total, so its areas are partial"
cat >areas.csv <<EOF
district,substation,region
District 001,Harbour,Coast
District 002,Harbour,Coast
District 003,Hill,Coast
District 004,Hill,Coast
EOF
gridsum totals --areas areas.csv

say "The addresses for Modbus"
gridsum feed --areas areas.csv --points points.csv --write-points
cat points.csv

gridsum feed --areas areas.csv --listen "127.0.0.1:$metrics" --mqtt "mqtt://127.0.0.1:$broker" \
    --modbus "127.0.0.1:$modbus" --points points.csv 2>feed.log &
wait_for curl --fail --noproxy '*' "http://127.0.0.1:$metrics/readyz"

say "Prometheus"
curl --silent --noproxy '*' "http://127.0.0.1:$metrics/metrics" | grep '^gridsum.*kilowatts'

say "MQTT: the present figure, and the next"
mosquitto_sub -h 127.0.0.1 -p "$broker" -t gridsum/substation/Hill -C 2 -W 60

say "Modbus TCP"
python3 - "$modbus" "$(grep ',substation,Hill' points.csv | cut -d, -f2)" <<'EOF'
import sys
from pymodbus.client import ModbusTcpClient

with ModbusTcpClient("127.0.0.1", port=int(sys.argv[1])) as master:
    registers = master.read_input_registers(int(sys.argv[2]), count=8).registers
    kw = master.convert_from_registers(registers[:2], master.DATATYPE.FLOAT32)
    print(f"Hill takes {kw:.0f} kW, with quality {registers[2]} and coverage {registers[3] / 100}%")
EOF
