# TL3. A lone founder that was resumed from a snapshot rejoined with rows of its own

Status: partly fixed. An independent test of the operator's tools found it, on a real virtual machine.

**How it showed.** A snapshot was taken of a running machine whose node was the only one. The cluster grew to five, and the snapshot
was resumed. The node served the old rows, and acknowledged new ones. It then joined the others, and its replicas kept those rows.

**Cause.** A fork was known by a start that the others had not heard of. A resumed process takes no new start.

**Fix.** A node that serves alone has admitted every peer of its history itself. If it meets any other, it takes a new start, and
so [stops as any fork does](kb16-a-founders-copy-destroyed-replicas.md) (`Guard.noteResumption`).

**What is left.** It serves until it meets one, [as it must](kb69-a-founders-copy-serves-alone.md): a cluster of one may run while the
rest of its `--join` is silent. By reading, the fork is also missed if the resumed node is restarted before it meets another, or if both
machines of a cluster of two are resumed. To catch the first, every copy of a running founder's folder would have to be refused.

**Test.** `TestALoneFounderThatIsResumedAfterTheGrowthHasForked` in `cluster/fork` fails without the fix. On the virtual machine
the resumed node now exited, and the others kept their rows. An earlier run, on crowded cores, never grew to five healthy copies, and left no logs.

**Cost.** None.
