# A national fleet

**Current.** Each command outside the node must work at 35 million meters, within 8 GB. Rosters, registers and backups are now read and written as streams.
