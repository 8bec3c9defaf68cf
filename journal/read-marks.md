# A record goes above the reads of its keys, and not of its range

Status: in use since 403b7967. The code is `kv/replica/participant/readmarks.go`.

**Problem, and how we knew.** The mixed ledger's median was 102 ms, where the standard one has under 80. So was that of
`--fee`. We first suspected more participants, or second runs. But the medians by region gave it away. With the leases in
us-east, us-central and us-west both need 68 ms of the network, and they took 78 and 100.

A request is stamped with its gateway's `Latest`. In us-east that is 32 ms ahead of the true time, and the request reaches
its leaseholder at once. A range had one read high-water mark, and every record went above it. So on a busy range the mark
was always about 32 ms in the future. A prepare from us-west arrived after 33 ms, was put 32 ms ahead, and its gateway knew
that time to be past after 32 more. That is 97 ms, and from eu-central 45 + 32 + 45 = 122. The commit wait no longer hid in
the trip. A placed ledger has thousands of quiet ranges, each used mostly from one region, so it never showed this.

## The options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| Hold local requests until their timestamps are the present | Every local read would take 32 ms. |
| Give all prepares the lower timestamp of [speculative ones](speculation.md) | That looked up each key's newest version, even of an index entry. And one local read in 30 ms undoes it. |
| An exact map of reads, by key and by span | It allocates for each read, and needs eviction. Only the last 45 ms ever matter. |
| **A table of fixed size for each shard** | 35 KB, with no allocation and nothing to expire. |

Three things used to raise the mark, and each is now treated by itself.

- **A commit** still binds the whole range. A gateway announces it only once its timestamp is past, so that delays nobody.
  This is what makes the look-ups unnecessary, and speculative prepares have lost theirs too.
- **An undecided record** binds nothing. If it conflicts with the new one, the lock table keeps that out. If not, the two could
  always commit in either order, since another range may raise either's timestamp. Only the lock table relied on rising
  timestamps, so it now inserts a key's claims in order.
- **A small read** raises two slots for each of its keys, as in a count-min sketch. Its spans go into a ring of 64, and one that
  leaves the ring binds all keys. Every error is upwards, and at worst gives the old timestamp.

A read of over 32 keys or 4 spans binds the whole range. A record of over 32 keys, or with any span, goes above all that the
range has served. Leases, splits and merges still hand on that one number.

## The gain

These are medians of all transfers in ms. Each is one short run on six shared cores, at the rate shown.

| | us-east | us-central | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- | --- |
| The network alone, through us-east | 65 | 68 | 68 | 95 | 95 |
| `--schema mixed`, before, 2,000/s | 76 | 79 | 101 | 106 | 125 |
| **After,** 1,500/s | 76 | 79 | 80 | 106 | 107 |
| `--fee`, before, 4,000/s | 85 | 89 | 106 | 114 | 130 |
| **After,** 3,000/s | 76 | 80 | 81 | 106 | 109 |

[The next entry](other-shapes.md) has runs on a quiet machine. What is left above the placed ledger is the network's: a
random key has no home, so each transfer has a participant whose lease is in the central region.

## Tests

`TestReadMarksAreNeverTooLowAndSeldomTooHigh` compares the table with a timestamp for each key. The lock table's model now
prepares half its records out of order. Six safety rules are new or planted anew, and each is caught. The simulator's random
seeds catch a read that leaves no mark at seed 4, and a record that ignores the marks at seed 8. They catch a commit that binds
no key only at seed 532, so `TestARecordGoesAboveTheLastCommitOfItsKey` is what guards that.

Four tests stated the old rule. `TestRecordsGetRisingTimestamps` guarded against a read that passes an undecided write, and its
replacement checks just that. `TestARecordGoesAboveOnlyWhatItMust` has two answers reversed and three new cases. One script prints a lower
timestamp. `TestFinding07TwoAddsAtOneTimestampBothCount` made its tie by reading the neighbours of two keys, and now reads the keys.

## An attack, by reading

Someone who had not written it read the marks, the parked reads and the hash table of peeks, and found no counterexample.

- Keys that collide, and spans that leave the ring, only raise a record. An absent key is marked like any other.
- Splits, merges and new leases start their floor from `MaxServed` or `Latest`, which cover all marks, on whichever shard.
- The feed and backups raise the floor. A voucher leaves a span's mark. A load in blocks goes above `MaxServed`.
- A lock whose timestamp is raised while it waits is marked again, since a request remembers the timestamp of its mark.
- A parked read is checked again before it is answered, and every peek is validated. So a mistake in either costs only time.

One user of `MaxServed` was wrong, though for [exact commits](bugs/new-barrier-passes-an-exact-commit.md).
