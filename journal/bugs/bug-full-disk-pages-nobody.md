# full-disk-pages-nobody: a full disk silenced every alert

**Fixed.** When Prometheus's disk filled, as it does when it shares one with the node, no alert fired and the heartbeat went on.

**How it showed.** With a real Prometheus on a full disk, the node was stopped. After 200 s nobody was paged.

**Cause.** A Prometheus that stores no scrape has no series for a rule to match.

**Fix.** `GridsumBlind` pages on the absence of `up`, for nodes and gateways, which share a job. `GridsumOfficeBlind` does the like for the office.

**Test.** The case "a Prometheus that stores no more scrapes says so" of `promtool_accepts_the_alert_rules_and_their_tests`. In the first reproduction, the real Prometheus now fires `GridsumBlind`.

**Cost.** None.

**Attack.** The change was only read, by someone who did not write it. Nothing was found.
