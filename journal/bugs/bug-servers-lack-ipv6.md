# Servers listened on IPv4 only, and the checks passed

**Fixed.** A home with only IPv6 was refused by every operator, though their names had AAAA records, and lost its readings. `gridsum node --check` said `ok`.

**Found by** an internal review that turned other projects' bug reports into set-ups, and played them on real committees.

**Cause.** Every default was `0.0.0.0`, and a probe was content once any one address answered.

**Fix.** The defaults are `[::]`, which [means both families on any machine](../real-networks.md#listening). The checks try each address, and name the one that fails.

**Test.** `a_node_listens_where_its_card_says_that_it_is`, `the_unspecified_ipv6_address_takes_calls_in_each_family_that_the_machine_has` and `a_failure_names_its_ipv6_address`. In the review's set-up the reading is saved.

**Cost.** A gateway, an office or an anchor without `--listen` is now open to IPv6, so a firewall must cover that. Settings that say `0.0.0.0` are left as they are, and the check says what to change.
