#!/usr/bin/env bash
# The daily work of docs/runbooks.md, on one small committee. Each is a script in daily-work/, and checks its own result.
# gridsum and gridsum-meter come from the path, or else from this repository's release build.
#
#   examples/daily-work.sh [TASK...]    by default every task, which takes a minute or so
#   PORTS     15 free ports on 127.0.0.1 (default: 7400 to 7414)
#   FOLDER    a new folder, which is kept (default: a temporary one)
set -euo pipefail

tasks=$(realpath "$(dirname "$0")/daily-work")
PATH=$PATH:$tasks/../../target/release
hash gridsum gridsum-meter || { echo "run: cargo build --release" >&2 && exit 1; }
[[ $# -gt 0 ]] || set -- roster silent audit backup

source "$tasks/committee.sh"
for task; do source "$tasks/$task.sh"; done
echo "Done: $*."
