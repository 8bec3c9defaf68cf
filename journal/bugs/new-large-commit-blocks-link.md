# One large commit holds up all others on a slow link

Status: open.

**How it showed.** With 180 MiB in one transaction at 100 Mbit/s, unrelated inserts got `40003` for two minutes, and the
node sent 2.9 GB. With 120 MiB at 50 Mbit/s they got it for 21 s. Both ended by themselves, and no answer was wrong.

**Cause.** Two nodes have one connection for all live traffic, and a message is not cut. So every range's appends wait for
as long as the large one takes, and their calls give up after 10 s. The simulator shows that much. It sends the entry only
once, so the 2.9 GB are not explained; the transport's bound on its queue, which drops messages, is a guess.

**Fix.** None has been built. Sending a large append as bulk traffic is not enough: the range's next append overtakes it,
is rejected, and has it sent again. The transport could cut large messages and take turns among the ports, which would
leave only one shard of eight waiting. Or a leader could feed a large entry to its followers as it does in catching up.

**Test.** `TestALargeCommitOnASlowLinkFailsNoOther` in `sim` is expected to fail.

**Cost.** None.

**Known issue.** A transaction whose rows take over ten seconds to cross a link between regions delays all other commits
on that link, and they may get `40003`. Load large amounts in transactions of a few megabytes.
