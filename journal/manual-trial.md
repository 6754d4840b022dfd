# A trial of the manual

**Current.** A model followed the manual with the programs of 3acd3b40, reading no source but the units and `node.toml`. This is no outside audit, and the trial was not finished.

The Debian package was installed on 15 machines made of namespaces: seven nodes, seven anchors and a utility. A small stand-in ran the units' commands as their users, without their sandboxes.
There were 130 meters in two districts, and intervals of 2 s. The register and the areas had a byte order mark, semicolons and CRLF.

| task | what was seen |
|---|---|
| ceremony, roll call, TLS, anchors | Exact totals, of 130 and 128 Wh. |
| feed | Prometheus and Modbus gave the same 464.4 kW, and MQTT the same districts. |
| areas | The command, the feed and the wheel in a fresh venv agreed. The page was written, but not opened. |
| silent meters | The one that was never started was named. |
| roster sync | An addition was adopted, and a dated swap was adopted for its very second. The new device was not started. |
| backup and restore | A node was restored on a fresh machine, and saved readings again. |
| audit | 799 intervals passed and none failed. The 168 before it started were named as not audited. |
| invoice | **Not reached:** see the first stumble. |
| upgrade from 1bd5d95f | **Not shown:** see below. |

## Stumbles

| stumble | remedy |
|---|---|
| Run seconds before the period, `calendar propose` published nothing, and said "Every calendar that is due is published". So no statement came. | The rehearsal now says when to propose. The message should say when the next is due, and does not yet. |
| `--auditor` refuses the path of `auditor.pub`. | The manual has the whole command. |
| Python ignores `GRIDSUM_CA`. | The manual names `ca=`. |
| The steps for Modbus points and silent meters did not say where, or as whom, to run them. | They do now. |
| On the restored machine, `node --check` got no answer over UDP, with the node stopped and the card's address second on its interface. It passed later, with the node running and one address. | None. The cause is not known. |

## The upgrade

In the first try the meters counted in steps of 100 Wh, by mistake, so every total was a refusal. All seven data folders were taken over, totals went on, and an old total and export verified. But they held no reading, and there was no receipt.

In the second, the old committee's totals were already overdue before the upgrade, on a machine with a load of about 375. No node passed step 3 before the script gave up waiting and went on, and no total followed. Its logs were not kept, so overload is only the likely cause.

## Not tried

Adding workers, Kubernetes, a gateway, approving rows that wait, moves, displays and most of the monthly work.
