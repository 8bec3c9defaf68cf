# A large commit made its leaseholder give up, again and again

Status: fixed.

**How it showed.** With 180 MiB in one transaction at 100 Mbit/s, a node [once sent 2.9 GB](new-large-commit-blocks-link.md).
On a busy machine we saw 2.3 GB sent, and no commit after 80 s. In the simulator, with disks that need three seconds for the
entry and no fault, it was sent 35 times and never committed.

**Cause.** A sync that takes two seconds counts as a stalled disk, and the node's leases then lapse, all of them. The leader
stores an entry before the followers have received it, so its successor lacked that entry, and the gateway sent it again. Each
round cost the node a failover.

**Fix.** The log syncs after every 4 MiB of a large write, and a disk has stalled only if one such step takes two seconds.
When disks are compared, each step counts as a sync. The leaseholder may still be found slow, but it then hands its leases
over in good order, to a follower that has the entry.

**Test.** `TestALargeCommitOnSlowDisksIsSentOnce` in `sim`, with a planted bug.

**Cost.** One more fsync for each 4 MiB of a large write. A node's other commits wait for all of it, where they used to move
to another node after three or four seconds.
