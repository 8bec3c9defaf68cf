# A follower acknowledged an entry that it had never written

Status: fixed.

**How it showed.** One of 1,500 fresh seeds, 815000993 at 360a889b, broke the rule that an acknowledged entry is on the disk. No
client got a wrong answer.

**Cause.** A new replica got the appends of two leaders in one turn, for one index. Both went to etcd's library, which replaced the
first entry in its memory, and so never asked for it to be stored. It still handed over both acknowledgements, and both left after the sync.

By our argument that could not commit the entry. The later leader was elected without it, by a majority whose logs lacked it, and none
of those would take it afterwards. But the rule is easier to trust with no exception.

**Fix.** The library's answer to an append is dropped if the replica has since moved to a later term. The fast path stores each entry
as it comes, and needs nothing.

**Wrong guess.** The seed ran with [the beat](../the-beat.md), which we suspected first. It can only bring the two appends into one turn.

**Test.** `TestAnEntryThatWasNeverStoredIsNotAcknowledged` in `consensus`. The comparison with the library cannot find this, since it
settles after each message.

**Cost.** A deposed leader misses an answer, as it would if the network had lost it.
