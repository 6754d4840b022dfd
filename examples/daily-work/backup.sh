# An operator backs its node up, loses the machine, and restores it. It follows docs/runbooks.md.

say "Operator 4 makes its first backup"
mkdir safe
gridsum backup safe/node.backup --config operator4/node.toml --new-key safe/backup.key

say "Its machine is lost, and is restored. The anchor stays as it is"
kill -KILL "${running[operator4]}" && exits 137 await operator4
stop operator4-mirror
rm -r operator4
gridsum restore safe/node.backup --key safe/backup.key
gridsum node --check --config operator4/node.toml
start_operator 4
eventually curl -fsS "$(url 4)/readyz"

say "It signs totals again: with operator 1 stopped, none can do without it"
stop operator1
gridsum totals --interval "$(now)" --wait 60 | grep 'signed by operators 2, 3, 4'
stop operator1-mirror && start_operator 1
