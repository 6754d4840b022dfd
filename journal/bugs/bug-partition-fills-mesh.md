# A partition between operators cost a mesh a tenth of its readings

**Fixed.** The manual's own mesh, of 2,000 meters on 150 kbit/s, lost 191 readings while three operators were cut off, and 345 beside two dead and one cut off.

**Found by** an independent test of full meshes on real nodes. The model, once it had partitions, lost 212 and 339.

**Cause.** No note comes in a stall, and a relay's word alone is worth nothing. So each meter asked the others until five had shown that they held its report. That takes over 1,100 bytes, and the link has 1,031 for each. Early meters' retries took the room of later meters' first copies.
No partition was needed: acks that took 10 s lost 20 to 108 readings beside two faulty operators, and a mesh too empty to count as thin lost 5% in a stall.

**Fix.** A relay whose note is overdue sends its peers' word that they hold the report, in 90 bytes. A meter with three holders asks no more than its share of the link allows. [The journal](../waiting-meters.md) has the options.

**Tests.** `a_partition_costs_a_mesh_no_reading` and `nor_does_a_backlog_beside_two_faulty_operators`, whose cases lost readings before the fix. The relay's side has `a_meter_whose_note_is_overdue_is_told_once_who_holds_its_report` and `a_relay_is_told_that_a_report_is_held_only_if_it_has_come_with_a_good_ticket`.

**Rerun.** The promise check's new `mesh-stall` and `mesh-gateway-stall`, with two operators dead and one cut off, kept every rule on real nodes. `mesh-partition` listed as many readings, but was spoilt by busy cores.

**Cost.** Peer protocol 8, and 15 bytes between operators for each reading from a thin link. On a full mesh a stalled report has three known holders, and not five. [Worse splits still lose readings.](bug-split-committee-overfills-mesh.md)
