# One large commit holds up all others on a slow link

Status: partly fixed.

**How it showed.** With 180 MiB in one transaction at 100 Mbit/s, unrelated inserts got `40003` for two minutes, and the
node sent 2.9 GB. With 120 MiB at 50 Mbit/s they got it for 21 s. Both ended by themselves, and no answer was wrong.

**Cause.** Two nodes have one connection for all live traffic, and a message is not cut. So every range's appends waited
for as long as the large one took, and their calls gave up after 10 s. So did the health probes of the other direction.

**Fix.** A prepare or an entry of over 8 MiB takes the connection for bulk traffic. So does all else from that range to
that follower until the entry is acknowledged, or it would overtake the entry and have it sent again
(`kv/replica/largeentries.go`). Commits in the same range still wait, as they follow the entry in its log. To end that,
a prepare would have to be several entries, which [was rejected](../holding-a-shard.md#a-large-transaction).
On real processes, with 45 MiB at 24 Mbit/s, an insert into another table got `40003` before, and now takes at most 0.7 s.
The entry was sent once to each follower both times. The 2.9 GB had [another cause](new-large-commit-stalls-its-leader.md).

A commit across ranges had a second trouble. A record counts as abandoned after 4 s, and its recovery aborts the attempt if
another range has no record yet. So if one prepare took that long to encode or to arrive, all twelve attempts were aborted.
Once an attempt of over 1 MiB has been that slow, its gateway starts no recovery of the next while it is sending that. This mends
it where the gateway leads the ranges that wait, and so on a single node. Another leaseholder cannot tell that the rest of
the attempt is large. The gateway would have to say so in the prepare, or send heartbeats, and both change the protocol.
One node under the race detector, with 5 to 12 busy loops on its core, failed an INSERT of 40 MB in six runs of eight. It now
passed all eight.

**Test.** `TestALargeCommitOnASlowLinkHoldsUpNoOtherRange` and `TestAGatewayDoesNotTakeItsOwnSlowCommitForAbandoned` in `sim`,
with planted bugs. `TestALargeCommitOnASlowLinkFailsNoOther` and `TestASlowCommitIsNotTakenForAbandonedByAnotherNode` failed
until [a later fix](5e2a1ea6/kb37-large-commit-on-a-slow-link.md).

**Cost.** If only the Bulk connections are broken, a large entry holds its range up until [that is
found](k38-some-sick-nodes-are-missed.md) (`TestALargeEntryThatIsLostWithItsConnectionStopsNoRange`).
A large entry is no longer compressed on a full link, and its connection may have to gain speed first.
Such a commit is still sent twice. The second time, the rows of its first records stay held until its last prepare has arrived.

**Known issue.** A transaction whose rows take long to cross a link between regions delays the other commits in its own ranges.
Load large amounts in transactions of a few megabytes. `TestALargeCommitOnASlowLinkHoldsUpNoOtherInItsRange` in `sim` is expected to fail.
