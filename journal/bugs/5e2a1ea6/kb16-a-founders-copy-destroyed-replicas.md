# KB16. A founder's old copy made four sound nodes lose a commit

Status: fixed. [Timelines](../../timelines.md) have since replaced the way in which a copy is found out. Found by an independent run of the known bugs on the real programs.

**How it showed.** A node was started with no `--join`, and four joined it. Its folder was put back to a copy from before
that, and it started first, so it [served alone](kb69-a-founders-copy-serves-alone.md). Then the others started. All four
lost a row that all five had had, and took the founder's rows. Nothing logged an error.

**Cause.** The founder led every range as its only voter. When it met the four it added them as new replicas, with the
serial numbers 2 to 5, which the real history had given out too, in another order. A node that is addressed as a higher
replica than its own takes it that the range has removed it and added it again. It destroys its replica, and takes a
snapshot (`shard.dispatch`). A build with log lines showed that for all seven replicas that were destroyed in one run.

The first guess was that the founder's descriptors outranked the others' in the directory. A log line there never fired.
That path is open to a second history all the same, and so are equal terms, the clock's eras and node ids. So a check at
the one place would have mended only the case.

**Fix.** Two histories exchange no message (`cluster/fork`). A node records under which start it served in a cluster of one
or two, and among whom. Whoever joins inherits the starts. In the handshake, a node that was not among those, and does not
know of that start, has met a second history. It refuses the connection. The node that has forked exits, and says what to
do. Its folder is left alone, since it has the only copy of what it committed.

**A cut, or a proper `--join`.** A cut in place of the kills does the same when it heals, and meets the same handshake. With
a proper `--join` the copy serves nothing until it has heard the others, so it is no fork, and joins as any old disk does.
Both follow from the code. Only the second was run.

| Other design | Why it lost |
| --- | --- |
| Give new nodes no vote until every `--join` names enough others | A founder with no `--join` could not grow. |
| Treat each copy from before the growth as a lost disk | After a blackout the cluster would wait for `recover`, where it comes back by itself today. |
| Record the starts in the register of members, by a transaction | The logs have parted before that commits. |

**Test.** `TestAFoundersCopyThatHasServedAloneStopsAndHarmsNobody`, which fails without the fix, and
`TestAFoundersCopyThatHasNotServedJoinsTheOthers`, both in `server/node`. `TestCopiesAreRefusedExactlyIfTheyHaveServed` plays
2,000 seeded growths with restarts. The simulator has no handshake, so its seeds say nothing of this rule.

**Cost.** Protocol: up to 2 KiB more in a handshake, and usually 100 bytes. One more note in the log, and one more field in
the identity, which older folders lack without harm. An admission waits for one sync. A copy from more than 128 starts
before the growth is taken for a fork. A copy that served alone under 5e2a1ea6 has no record of that, and is not caught.
