# A snapshot that overtook a split's new half could cost that replica its rows

Status: fixed.

**How it showed.** By reading, and then in tests that run one shard by hand. No run of the simulator or of real processes is known
to have met it.

**Cause.** A range's shard saves the halves of a split, gives them their keys, and asks their own shards to open them. Such a shard
first does what is already in its inbox. There the half had keys but no replica, which is just how the receiver of a first snapshot looks.

- A snapshot could begin, and the half then open beneath it. If the snapshot was from after a discard, nothing wiped the half, as
  it does an open replica. The half could then apply that discard from its log, and so clear the rows of the chunks so far. The rest
  of the snapshot was installed without them.
- A snapshot could be given up, or evicted, even one that had been refused. That cleared the half's rows and freed its keys, but left
  its saved state. A restart would have found that state without rows, or over the keys of another range.

Either harms one replica, which may later get the lease.

**Fix.** The keys of a new half are reserved until its shard opens it, and a snapshot of them is refused meanwhile. Opening forgets a
refused snapshot. An eviction clears only the keys that the snapshot itself has taken.

**Test.** `TestANewHalfDoesNotDiscardTheRowsOfItsSnapshot` and `TestANewHalfThatIsGivenUpLeavesNoState` in `kv/replica`, with two
planted bugs. [A later rule](new-row-applied-amid-a-snapshot.md) stops the first case too.

**Cost.** A snapshot that arrives in that one turn is sent again a second later, if it is still needed.
