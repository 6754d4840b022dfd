# A node that had recovered its log never settled a meter with two reports

**Fixed.** A node asks for a lost report also those peers whose lanes mention only its rival.

**Found by** an independent test of stalls.

**How it showed.** Two operators were dead, and a third had recovered a rotten log. It alone had passed one of a meter's two reports. It stayed at `settling` beside four that had sealed, until seals were forced, although all four held both reports.

**Cause.** A report was asked only of the lanes that mention it, and here that was the node's own. Without it the node could not see the conflict by which its peers' passes settle.

**Fix.** Once its lane has ended, it looks for such reports every few seconds, and asks the rival's passers. To ask everyone for every lost report would put a debt on honest peers for reports that nobody has, and a debt stops a lane.

A report that no peer ever fetched still takes [a forced seal](../../docs/protocol.md#a-forced-seal) beside two absent operators.

**Test.** `a_lost_report_is_fetched_from_the_peers_that_passed_its_rival` failed before the fix. The first case now passes on real processes.

**Cost.** None that was measured.
