# Where the time goes

**Current.**

## The question

Before we choose what to speed up, we want to know, for the main job at full size: when each machine finishes each phase, and whether until then it computes, sends, writes or waits.

One machine cannot say. [On 32 threads](the-data-path.md), seven nodes and two million meters keep every thread busy for 20 s or more, so a node that waits for its peers looks like one that waits for a core, and no machine can be the slow one.
[The earlier runs on separate machines](separate-machines.md) recorded only the results.

The smallest set-up that answers it is the main job's own: seven machines of 8 cores, six more for the meters, which need about 50 cores at the peak, and a small one that observes. This was written before they were borrowed.
