# `roster sync --follow` lost its last sound file at a restart

**Fixed.** It keeps a copy of that file, as `FILE.last-sound`, and goes on from it if the file is faulty or gone at a start.

**Found by** an independent test of d9c22dcf.

**How it showed.** An export had one bad line, and the service was restarted before that was mended. No planned swap was handed in, so both new devices lost their readings. The service went on running.

**Cause.** The last sound file was only in memory.

**Fix.** The bytes are copied as they are parsed, and the copy takes its name once a plan has been made from them. It lies beside the file, so it cannot stand in for another. A run without `--follow` removes it, since it is then out of date. The copy's undated lines do not speak for meters that have been changed since it was made: at first it had a home removed that was enrolled by hand.

**A sibling.** A new version was told by its length and the time of its last write, which `cp -p` and Nix keep. It is now told by its inode and the time of its last change.

**Tests.** `and_does_so_after_a_restart_though_a_key_in_that_file_has_been_replaced_since`.

**Cost.** The file's size on disk once more, and twice while it is read.
