# The utility keeps the roster from one file. It follows docs/runbooks.md.

say "The utility's file is the roster as it is, so there is nothing to do"
gridsum roster show | sed '1s/$/,status,from/' >utility/wanted.csv
gridsum roster sync utility/wanted.csv

say "A new street has its first meter. A new district needs a person, whatever the register says"
gridsum-meter init --dir meter100 --meter 100 --district Hill | tee -a authority/register.csv >>utility/wanted.csv
exits 1 gridsum roster sync utility/wanted.csv

say "Three operators approve the day's rows, with one command each"
for i in {1..3}; do
    is_confirmed() { gridsum roster review --config "operator$i/node.toml" --confirmed | grep 'meter 100'; }
    eventually is_confirmed
    exits 1 gridsum roster approve --config "operator$i/node.toml" --confirmed <<<yes 2>/dev/null
    start "approve$i" gridsum roster approve --config "operator$i/node.toml" --confirmed < <(heard "approve$i" 'type ')
    await "approve$i"
done
cat logs/approve1.log
is_enrolled() { gridsum roster show | grep '^100,Hill,'; }
eventually is_enrolled

say "Meter 1 is to get a new device. That is one more line, with the time of the visit"
fitted=$(($(now) + 2)) && visit=$(($(now) + NOTICE + 8))
start_meter meter1 && eventually is_reading meter1 && registers "$fitted" "$visit" >meter1/registers
row=$(gridsum-meter init --dir meter1-new --meter 1 --district Harbour)
echo "$row,planned" >>authority/register.csv
echo "$row,planned,$(start_of "$visit")" >>utility/wanted.csv
start sync gridsum roster sync utility/wanted.csv --follow

say "The visit takes one interval, and the home is in every other total"
start_meter meter1-new && eventually is_reading meter1-new
registers $((visit + 1)) $((visit + 600)) >meter1-new/registers
gridsum totals --interval $((visit + 2)) --wait 60
cat logs/sync.log
for ((k = visit - NOTICE; k <= visit + 2; k++)); do
    total=$(gridsum totals --interval "$k" --wait 60 --district Harbour --json)
    [[ $total == *"\"net_wh\":$((7 * (METERS - 1 - (k == visit)))),"* ]] || fail "with the visit in interval $visit: $total"
done

say "Yesterday's file would bring the old key back, and one that was cut short would remove meters. Both are refused"
exits 3 gridsum roster sync <(grep -v planned utility/wanted.csv)
exits 3 gridsum roster sync <(sed 3,40d utility/wanted.csv)
stop sync
