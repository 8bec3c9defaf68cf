# A test of the fixes of membership

An independent test ran commit 082cf2bb as real processes. It found [TQ1](tq1-survivor-keeps-a-lost-split.md), which is older than
these fixes. It found no wrong answer, and no lost commit but those that it made `recover` give up.

## What held

| Fix | What was run |
| --- | --- |
| KB69 | One or two folders were put back, in six cases, from when the cluster had one to four members. Two copies were taken just after a join. None served alone, and all caught up. |
| KB69, stale lists | A cluster of three started with damaged lists, moved folders, swapped paths and new addresses. A new cluster started at its paths and addresses. |
| KB69, TL3, TA3 | Under transfers, a cluster grew from one node to five and shrank to one, three times. Most removals went through the leaver, and the last two nodes were killed and restarted. No node was taken for a fork, and all 34,949 transfers were right. |
| KB33 | Under transfers, all nodes were killed as soon as `regionfast.ranges` listed five replicas. Three, without the founder, then served every commit (8 of 8). |
| TA2 | The first report's steps are refused. If the region's other node dies during the decommission, the command waits, and ranges keep five replicas. |
| TA3 | The first report's steps gave no `40003` (one run). |
| TA4 | The executor of a hot row was stopped ten times, half of them by SIGTERM alone, beside a locker that held the row for up to 4 s. Other nodes' callers got no error, and each of 6,490 commits was applied once. |
| A return after `recover` | The missing node came back in nine runs: restarted, rebooted or woken, and with a lost split, merge or table. It removed itself each time. In four runs clients read from it as it came back, and got no lost row. |

## The arguments that no fix is possible

These verdicts come from reading.

- **[KB69](kb69-a-founders-copy-serves-alone.md): sound for a whole machine,** given that a founder must grow without new flags.
  It does not cover a copy at another path of the same machine. The list is still there, and to ignore it is a choice in favour of clones.
- **[KB17](kb17-a-snapshot-voted-at-once.md): sound,** unless the hypervisor tells the guest, as the page says.
- **[KB18](kb18-what-recover-loses.md): sound for lost commits.** What it says of half a transfer holds only for today's format.
  If ranges kept each transaction's participants for long enough, a missing half could at least be named.
- **[KB15](kb15-consumer-is-not-told-of-lost-commits.md): sound only if all of the machine's storage is put back.** The page's own case
  puts back just the folder. A slot's position could be kept outside that, as the list of peers now is. So that case could be fixed.
- **[KB10](kb10-three-machines-stop-at-once.md): a trade-off, and no proof.** Five nodes cannot ask three witnesses, but they do not
  have the bug either. A larger cluster could ask more, or ask another region, at a cost in latency.

## Leads

- [V5](../v5-emptied-node-founds-a-cluster.md) says that an emptied, rebooted founder has nothing that a new database lacks. It now has
  a list of peers for that path. With its peers down it still founded a new cluster, and became ready.
- By reading, `Contradicts` looks only at appends. A returning node that is sent a snapshot, because the log has been cut, may miss it.
- By reading, a resumed founder that admits a new node before it meets an old one is no longer alone, so `noteResumption` passes it.
- TL3 has two pages, and [the first](tl3-running-founders-snapshot-forks.md) still says "open".
- No virtual machine was resumed, so TL3 was tested only for false alarms. No backup was restored at old addresses.
