# compose-restart-strands-mirror: under Compose, a restart of the node cut off its mirror and its alerts

**Fixed.** When Docker restarted the node's container, the mirror, Prometheus and Alertmanager would be left with no network, so that the operator served no totals and sent no alert.

**How it showed.** By reading. We have no Docker engine to run it on.

**Cause.** The three used the network of the node's container, which ends with that container. A node exits on purpose after a failed sync.
Behind published ports, the node might also fail its own probe over UDP and page while it was well. And the receivers of alerts, on the host's loopback, were out of reach.

**Fix.** All four use the host's network. Prometheus and Alertmanager listen only on loopback.

**Test.** `test_no_container_depends_on_the_network_of_another`, in `tests/test_deploy.py`, failed without the fix. It only reads the file.

**Cost.** The host's other users can read the node's metrics and reach Alertmanager, as with the packages. Two operators on one host need other ports.

**Attack.** Only read. The limit on waiting connections that the file no longer sets is in the host's sysctl file. Nothing was found.
