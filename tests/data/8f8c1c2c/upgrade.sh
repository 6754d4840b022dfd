#!/usr/bin/env bash
# Kills all seven nodes of commit 8f8c1c2c between a burst and its cutoff, and starts today's on their folders. It fails
# unless every reading that the old nodes saved is in the totals of the new. It takes under a minute.
#
#   tests/data/8f8c1c2c/upgrade.sh OLD NEW     the folders of that commit's programs, and of today's
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2")
cd "$(mktemp -d)" && echo "Working in $PWD"
cp "$old/gridsum-lab" lab && cp "$new/gridsum-lab" next
./lab scenario --out town --meters 20000 --interval-s 900 --cutoff-s 25 --burst early --window-s 3 \
    --fault 'kind="kill", nodes=[1,2,3,4,5,6,7], at_s=8, until_s=10'
has_format() { [[ $(find state -name FORMAT -exec grep -l "format $1" {} + 2>/dev/null | wc -l) == 7 ]]; }
has_reports() { [[ -n $(find state -name 'spool-*' 2>/dev/null) ]]; }
await() { until "$@"; do kill -0 "$run" || exit 1 && sleep 0.2; done; }

# The run starts nodes from its own path, so it restarts them with whatever program is there by then.
./lab run town --out record --state state --threads 2 &
run=$!
await has_reports && await has_format 3
mv next lab
await has_format 4
wait "$run"
./lab check town record
rm -r "$PWD" && echo "No saved reading was lost."
