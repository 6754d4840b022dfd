# Packages that seven operators can agree on

**Current.** Its sizes and times are of version 0.2.

## The problem

A newcomer needed Rust, a C compiler and 25 core-minutes before anything ran, and then copied eight files into place by hand.
Nothing ran the guides' commands, and two guides had come to disagree on paths and ports.

A second problem showed while the scheduler was replaced. Peers' messages changed, but their first byte was the wire format's version, which had
to stay 2 for meters' sake. A node of the older build kept its links and its heartbeats, so it looked well, and its other messages could be dropped or misread.

## What was chosen

**Static glibc, with the resolver fixed.** One program for every Linux needs static linking.

| option | for | against |
|---|---|---|
| musl | The usual way, and no LGPL. | Its Rust target could not be installed where this was written, so it is untried. Every measurement so far is with glibc. |
| static glibc | Debian has both compilers. | It loads the host's name-service modules, which were built for another glibc. A small test program opened one, with `mdns4_minimal` in `nsswitch.conf`. |
| the same, with `packaging/resolver.c` | The test program opens none. | Names come only from `/etc/hosts` and DNS. |

**The archives are written by us,** in 100 lines on Python's standard library. `cargo-deb`, `tar` and an image builder would each add a
version that two builders must share, and there was no engine to build an image with. Others' tools read the results: `apt-get`, `dpkg --verify`, `pip`,
and once `umoci`.

**An upgrade restarts nothing.** Debian's habit is to restart. With unattended upgrades, three operators could then be down in the same minute.

**Peers' messages have a version of their own,** in the same first byte, starting at 3. So every earlier build is named as speaking 2, with no change to it.
Putting the version in the links' handshake would also keep them apart, but the stranger would then look like a firewall. Speaking two protocols
at once would let every upgrade roll, but doubles what the simulator must cover. At 15-minute intervals there are 13 minutes in which all can restart.

**The tests package what Cargo has already built** (`--programs`), which takes 7 s. Real builds are left to the release workflow.
Their machines are namespaces over an overlay of the root folder, so the guides' commands run with their real paths, users and ports. Booting systemd in them would
have given a test a hold on the host's control groups, so a stand-in starts the units, and their sandboxes remain untested.

## Measured

All on one busy machine with Debian 12 and Rust 1.95.0.

| what | result |
|---|---|
| `scripts/package`, then `scripts/reproduce` from another folder, Cargo home, umask and time zone | All 12 files were the same. The second took 59 core-minutes for both architectures. |
| sizes for x86-64 | `gridsum` 18 MB, `gridsum-meter` 6 MB and `gridsum-lab` 23 MB as Debian packages; the image 18 MB; the archive 46 MB |
| from the release's files to a verified total, by the guides, on eight machines | 17 s |
| a rolling upgrade from a debug build's package to the release's, with 5,000 meters sending for 32 s and every restart within that time | The checker passed. 39,841 of 40,000 readings were saved, which is all but those of meters that the scenario kills. Totals came at most 253 ms after the cutoff. |
| one real 0.1.0 node among six of 0.2.0 | A peer's log and `gridsum status` named it. |
| the aarch64 programs under QEMU | They had a reading saved by the demo, and audited it. |
| `scripts/demo` with gcc purged and no Rust | It installed both with apt and began to compile. It was stopped there. |

## Wrong guesses

- The upgrade test first demanded that every reading be saved, and 13 of 2,400 were not. The generator kills 0.5% of meters in mid-send by default.
  It now demands that of every meter that lives.
- With 3 s intervals the last two restarts ended after the load did: a node gives open requests 3 s before it exits. The intervals are now 4 s.
- The first list of dependencies had esbuild and its builds for other systems, none of which ships.

## What is left

- Two builds were compared on one machine, with one set of compilers. The workflow's image does not pin Debian's packages, so checking an old release means
  installing the versions that its `.cdx.json` names.
- There is no earlier release, so the upgrade has only been from one build of 0.2.0 to another. Nothing but that test, run against the last release, notices a
  change of messages that forgot to raise `PEER_PROTOCOL`.
- The workflows have not run on a forge. The packages are not signed, there is no apt repository, and their `Maintainer` has no real address.

## Reference

These details hold for version 0.3. [The manual](../docs/start.md#install) has what a user needs of them.

### What is tested

`tests/packages` runs the manual's commands as they are written. Each of eight machines is a set of namespaces over a throwaway copy
of the root folder. That needs Debian and root; elsewhere those tests skip, and say so.

| not tried | tried in its place |
|---|---|
| systemd starting the units, so their sandboxes are untested | `systemd-analyze verify`, and a stand-in that starts each unit's command with its user, groups, environment and folder's mode |
| Docker, and the Compose file | the image, unpacked and run in a chroot as its own user |
| aarch64 hardware | the programs under QEMU, once |
| the workflows, on a forge | the scripts that they call, by hand |
