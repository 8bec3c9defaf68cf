# TA1: a member with a lower id committed after a writer that had kept its lock

**Who found it.** An independent test of transactions.

**How it showed.** A shipped transaction A changed an account and drew nothing. A shipped payment B saw that write, drew its id, and joined the next group. Before A's group committed, W booked a charge and
its reversal under the row's real lock, with higher ids. A and then B committed. A poller missed B, and the entry with the highest id had the wrong balance. It showed in 9 of 12 timed tries, with no fault.

**Cause.** A member that has drawn relies on its row having no later version, but was allowed any version up to that of the executor's previous group. A's group was checked only by value, so its version hid W's.
W had no place key, since a writer under a real lock counts on its version to refuse whoever drew earlier.

**Options.**

| Option | Verdict |
| --- | --- |
| Give W its place key again | It costs every ORM two more prepares, and leaves the same gap for a migration, which has none, and for the place key itself. |
| Refuse B unless the previous group has drawn too | Right, but a row with both kinds of member would have a group refused at each change. |
| Check A against the newest version that a replica had shown | A peek shows a prepared write at its prepare's time, and its commit may be later. So A would be refused for a row that it had seen rightly. We did not build it. |
| **Check A against the time when it joined, and remember since when a row has had only the groups' versions** | Chosen: `kv/group/versions.go`. |

The rule is the same for rows and place keys, for sequences and clocks, and for a poller that is a member. A member that sees such a row draws from a block that is newer than A's joining, so its group is not refused.

**Cost.** A group that draws nothing is now refused if an outside writer has left its row as it was. Each row that it writes adds a timestamp to its prepare. A member that follows it may need one more block of values.

**Tests.** `TestAMemberThatHasDrawnDoesNotOutlastAWriterBehindAnEarlierGroup` forces the race, with ids and with times. `TestIdsOfMembersCommitInOrderAmongWritersThatDrawNone` plays it at random.
Our first form of that test never met the race, and the second did in one of four runs of four seeds. The third failed in five runs of five without the fix.
