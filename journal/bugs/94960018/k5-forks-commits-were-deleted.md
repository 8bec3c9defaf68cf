# K5. The commits of a resumed founder were deleted when it met a growing cluster

Status: fixed. Found by a reading of the journal, which called it a cost.

**How it showed.** An image of the first node has served, is rebooted, and meets the cluster while some range has no other voter. It passes for a plain copy, and keeps its folder.
Its replicas of the ranges that have spread then start over, and what it had committed in them was on no disk.

**Cause.** `repair/behind.go` gives up a replica's state and log, and only a node that gave up its whole folder kept one.

**Fix.** A node that finds its folder to be behind first copies it to `outgrown-NUMBER`, and names that in its log. If it cannot, it exits and changes nothing.
A replica with two voters now starts over too, once a current voter is known, since both of those may have been resumed.
Our first form of that started over for ever, since the snapshot had two voters too. So did 0.1.0, if the snapshot came from a node that was still gaining its vote, and that range then never served again.
A replica now starts over once in a run. `TestAFoundersCopyServesAgainWhereverItsPartnersVoteHadGot` in `sim` shows that.

**Cost.** The copy shares the files of rows by hard links, so at first it takes only the room of the log. It grows to the folder's old size as the node replaces those files, until the operator deletes it.

**Test.** `TestAnOldCopyKeepsTheRangesThatNoOtherNodeHasBeenGiven` in `server/node` starts a node from the copy. No test has a fork of two voters that is behind.
