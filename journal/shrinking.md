# Shrinking a cluster, and regions that nobody asked for

**Status:** in use.

**Problem, and how we knew.** A tester removed regions one by one, from five to one. Each command took five seconds and
printed only "Removed: node 4." At three copies `status` still said "8 healthy ... Yes". In another trial a node started
with `--region us-eats` became a sixth region and took 46 replicas in 12 s. Two of a range's five copies could then be at
one site.

These are choices of interface, so there is nothing to measure.

## Removing nodes

| Option | Trouble |
| --- | --- |
| Refuse to go below five | A region that is gone for good must be removable, and three regions are a fair choice for some. |
| Ask "are you sure?" | Scripts cannot answer, or answer yes to everything. |
| Count nodes and regions | Six nodes in three regions hold five copies if they are two, two and two, and three copies if they are four, one and one. |
| **Ask placement what would be left, and need a flag if that is less** | None found. |

`admin.Picture.SafetyWithout` runs the real placement on the members that would stay. So the warning cannot drift from what
the leaseholders then do. Nodes that are leaving count as gone, so the flag is needed once, and not to resume a removal.
Dead nodes count as present: to remove one is to give up the copy that it would bring back.

The check is made again inside the membership table's transaction, or two removals that are begun within a round trip
of each other could [each pass alone](bugs/k16-two-removals-at-once.md).

## A new region's name

| Option | Trouble |
| --- | --- |
| Refuse the node | The operator must accept a region before it has a node, which needs a list of names beside the membership table. |
| Warn of names that look alike | `us-east` and `us-east-2` look alike too. |
| **Admit it, and give it no replica and no slot of time until `region accept`** | A cluster of six regions needs one more command. |

The membership table's transaction decides, so all nodes agree. With fewer than five regions any new name is accepted, since clusters
are built by adding regions. If six names arrive while a cluster is founded, the last one waits, and it need not be the
mistaken one; `status` names it.
