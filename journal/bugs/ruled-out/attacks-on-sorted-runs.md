# Attacks on sorted runs, reused memory, bulletins and stopped clocks

Someone who had written none of it read this code of 4d8c395d..ef833857, and then tested what
[the earlier attacks](attacks-on-the-speed-work.md) had not.

## What was found

- [A node that had noticed a stop still read by its old leases.](../new-old-leases-after-a-noticed-stop.md)
- [A loss of power could leave a store that did not open.](../new-marker-without-its-manifest.md)

## What held under test

| Part | Attack | Size |
| --- | --- | --- |
| Merges, removals, filters and loads | `TestAStoreGoesOnFromWhatEachLossOfPowerLeaves` compares a store with a map. Power is lost at any write, and the store goes on from what is left, half-merged runs included. Loads, cleared spans, snapshots that bring dropped versions back, collection, a full disk and Pebble's compactions come between. Half the seeds are encrypted. Random spans stand for splits and merges of ranges. | 400 seeds of 60 changes. An earlier form ran 1,200 of 100, with the limits of `removals.go` lowered so that its merges are due. |
| Bulletins | `TestBulletinsTellOnlyWhatTheSameRunHasSaid`: 70 nodes whose relays die and return, with about an eighth of the messages lost and an eighth up to 3 s late. | 30 seeds |

Three bugs were put into `merge.go` to try the first test. Of its 20 seeds, 20 caught a removal that was dropped too soon, 9
caught cutting the newest run first, and 1 caught a stale filter. None caught that last one until new rows were written among loaded ones.

## What was only read

| Suspicion | Why it is none |
| --- | --- |
| A recycled `Txn` is still known to a task. | Errands and locks bar its reuse. A call forgets it when freed, and direct reads are waited for. |
| A reused request is also parked. | Only a lock's request is answered while it is parked, and only a Prepare or a Resolve is reused. A late acknowledgement is encoded at once. |
| A checkpoint reads a log's reused summary. | It is reused only under the group's mutex. `Relocate` shares the old one's cache, but never gives that one back. |
| A fence's voucher or a ceiling hides a commit from a woken gateway. | Both are marked as overtaken, as any read is. |
| A woken gateway commits under a read lease, or exactly, too early. | Another leaseholder stamps no lower than its own `Earliest`, and refuses the record as late. |
| The poller loses a wake-up behind a short read or a deadline. | Each leaves its note in a channel that the next wait reads. |
