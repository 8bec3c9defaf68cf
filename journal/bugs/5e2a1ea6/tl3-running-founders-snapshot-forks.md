# TL3. A running founder's snapshot serves alone, and then rejoins with its own rows

Status: [fixed](tl3-resumed-founder-rejoins.md). Found by an independent test of upgrades and the operator's tools. [The fix of KB16](kb16-a-founders-copy-destroyed-replicas.md) misses it.

**The promise.** [The guarantees](../../../docs/guarantees.md) allow a machine's snapshot with its memory, and ask only that `--join` name the others.
A founder's copy that has served by itself stops when it meets one of them.

**To repeat it.** The founder ran in a real virtual machine, under QEMU.

1. Start it with all five addresses in `--join`, run `init --alone`, and insert row 1. Take a snapshot while it runs.
2. Start the other four, wait for five voters, and insert row 2.
3. Resume the snapshot, and keep the others from reaching it for three seconds. They were paused for that.
4. The founder reads only row 1, and acknowledges rows 100 and 101.
5. It meets the others, says that it has been put back, and joins them. The new rows are lost, but its replica still has them.

Commits were lost in six runs of six. In two of them the founder got the lease back. Plain reads through another node then had rows 100
and 101 for about ten seconds, until the comparison of replicas rebuilt it. In one, its reads with `max_staleness` lacked row 2 beyond their bound.
With no pause in step 3, one run of two gave the stale read. A snapshot from after step 2 does no harm, and no run harmed the other four.
In one run of 5e2a1ea6 the founder served alone too, and then served its own rows to all.

**Cause** (read). A resumed run keeps its `fork.Start`, which the others know, so `HasLeft` is false. Recovery then takes its applied entries for
a prefix of the true log. A node that has only been alone has never beaten either, so `Beats.own` is `noBeat`, and its first handshakes pass.
It exchanged messages for up to 2.5 s before a later handshake stopped it.

Step 4 may be beyond any rule, as [KB69](kb69-a-founders-copy-serves-alone.md) is.
