# An auditor checks every interval, and a home an old receipt. It follows docs/reading.md.

say "The auditor follows the committee, and goes on where it was after a crash"
start_auditor() { start auditor gridsum audit --follow --record record --admin-listen "127.0.0.1:${PORTS[14]}"; }
has_audited() { grep -q "^Interval $1 passed" logs/auditor.log; }
start_auditor
eventually grep -q passed logs/auditor.log
kill -KILL "${running[auditor]}" && exits 137 await auditor
start_auditor
eventually has_audited $(($(now) - 2))
metrics=$(curl -fsS "$(url 14)/metrics" | grep '^gridsum') && echo "$metrics"
[[ $(grep -c ' 0$' <<<"$metrics") == 2 ]] || fail "an interval has failed, or was missed"
stop auditor

say "The month's report. Its only gap is the time before the auditor first started"
{ gridsum audit --record record --month "$(date -u +%Y-%m)" --tz UTC || [[ $? == 1 ]]; } | tee logs/month.log
grep -E '^(FAILED|NOT AUDITED|DAMAGED)' logs/month.log | grep -v 'intervals 0 to' && fail "the record has that flaw"

say "A home checks its receipt after the interval's reports are pruned"
is_pruned() { { gridsum audit --interval "$first" 2>&1 || true; } | grep 'HTTP 410'; }
eventually is_pruned
gridsum audit --receipt "meter$METERS/receipts/$first.json" | tee logs/receipt.log
grep -q 'was saved, and is on the list' logs/receipt.log
