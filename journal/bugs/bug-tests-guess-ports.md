# tests-guess-ports: a test gives its programs a port that something else has

**Fixed.** Three tests in Python guessed their ports, or let go of them before their programs started. So a run of CI could fail with "Address already in use".

**Found by** a run of CI at 95b42e6e, in which nothing else failed. The same commit had just passed.

**How it showed.** `test_benchmark_cores.py` drew 2021 as its first port, and the stand-in for operator 2 could not listen on 2024. A service of that machine had it. Eight draws of 1,000 needed that port, so about one run in 125 failed there.

**Cause.** The tests in Rust reserve their ports, and those in Python had no way to. Looking for the same mistake found two more, which were not seen to fail:

- The firmware's committee took 14 ports from the kernel and let them go. Each node also listens 1,000 above its port for peers, which nobody checked. The kernel offers about 7,000 ports there, so by calculation one of the seven met another of the 14 in about one run in 80.
- The tests of the feed, and `examples/feed.sh`, asked the kernel for a port and let it go. Any other test could get it before the broker started, or while that was restarted.

**Fix.** `tests/ports.py` reserves ports as the lab does: below the kernel's range, tried for TCP and UDP, and locked by the same means, so that the two keep off each other. All three use it, and the example takes `PORTS` like the others. No test's workload, times or demands changed. The trial with Home Assistant, which runs alone and by hand, still asks the kernel.

**Test.** `tests/test_ports.py` holds a port of each kind, and demands that it is passed over. The old test with the draw fixed at 2021 fails as CI did, beside a listener on 2024.

**Cost.** None.
