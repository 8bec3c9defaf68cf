# The leaseholder's memory: a cache of rows, filters for new keys, and a hash table

Status: in use. The look-ups are mostly gone. The rest of the leaseholder's work is hardly cheaper in a real node.

**Problem, and how we knew.** A transfer and its read make seven look-ups in the store. Three are of accounts, and four
ask whether a key is new: the idempotency key, the transfer and its two entries. In a profile of five young nodes on six
shared cores (`bench ledger --cost --accounts 200000 --ranges 2000 --rate 2500`) they took 109 µs of 1,580, which is 15
µs each. Locks, escrow and requests took 92 more. The floor for both is about 3 µs: some thirty misses of the
processor's cache.

[An earlier entry](cost-of-a-transfer.md) had rejected a cache of rows, because the accounts' look-ups bring in the
blocks that the inserts need. So both kinds had to go together.

## Is this key new?

`BenchmarkNewKey` inserts half a million keys into a million. These are µs for a look-up, with the building of filters
included, in three runs on a shared machine. It is a hot loop, so the store is about four times as fast as in a node.

| Option | Random keys | Rising under uneven prefixes | Rising |
| --- | --- | --- | --- |
| Pebble, with 10 bits a key in its Bloom filters | 4.6, 3.6, 4.3 | 4.3, 4.5, 4.4 | 0.54, 0.68, 0.74 |
| Pebble, with 20 bits | 4.1, 4.2, 4.2 | 3.8, 3.7, 3.2 | 0.74, 0.48, 0.61 |
| **Filters of our own, for stretches of a range** | 1.8, 1.9, 1.6 | 1.5, 1.4, 1.6 | 0.38, 0.41, 0.28 |
| ... the share that still went to the store, from a cold start | 7.0% | 2.4% | 0.5% |
| ... bytes of filter for each stored row | 2.5 | 1.2 | 0.001 |

The second row is `bloom.FilterPolicy(20)` in `disk/mvcc/store.go`. It gains little, since false positives are not the
cost. Testing the filters was a tenth of a look-up in the profile. The rest is a seek in the memtable and in each sorted
run, for the file, its index and its cached blocks. No option of Pebble's takes that away.

Two more were weighed on paper, and not built.

- **The highest key under a prefix.** It takes memory for each busy account and not for each row, but it knows only keys
  that rise. That is two of the four: never an idempotency key or a uuid. It must also be told where a prefix ends. A
  filter round the newest keys covers the same case with no knowledge of the schema, as the last column shows.
- **One filter for each range,** read when the lease begins. A full range has five million keys, so that is a second of
  CPU and 8 MB for each, even if only its last key is ever written after. A failover cannot wait for it. Built in slices
  beside the writes, it needs an argument about the order of the two. A stretch is read in one step, and needs none.

**The choice** is in `kv/replica/participant/rowcache`. A range earns the reading of 16 keys with each look-up of a new
key, and spends that on a filter round the key that it has just missed. A filter that fills up is dropped, and earned
again if keys still come there. So history that nobody inserts into takes no memory. When the memory is nearly full, a
filter costs eight times as much.

**What it cannot do.** To know that a random key is new takes some bits for each stored key, whatever the method. A node
with 16 GiB has room for about a hundred million. Beyond that, random keys go to the store as before, and each pays for
the reading of two more keys. While a large range is being covered, each pays for 16. Neither case has been timed in a
cluster.

**Why it is right.** Nothing is saved, replicated or handed on. All is read under one lease and one descriptor, and the
leader's only way to write a version tells the cache. The simulator gives five seeds in six a cache, mostly a tiny one,
and compares every answer from memory with the store's. Five planted bugs are each caught within 16 seeds.

**What failed.** At first a full cache dropped all of a range's unused filters at once. It was then no longer full, so
it built more at the low price, and dropped those in turn: 3.3 keys read for each insert, the first filling included.
Now it drops only what it must.

## The lock table

It was a B-tree of key states, and each record allocated its claims, lists and sums. Now it is a hash table, whose first
eight slots are inside the table. Key states and records are reused within a shard. A tree is built only for a scan of
over 32 keys, or for over 4,096 keys. `BenchmarkPayment` takes one debit and two inserts from prepare to outcome, with
no log or store:

| µs, three alternating runs; allocations | Before | After |
| --- | --- | --- |
| 10,000 quiet ranges, `bigint` | 11.4, 13.5, 12.6; 22 | 8.1, 7.6, 7.2; 2 |
| The same, `numeric` | 16.1, 18.3, 15.1; 51 | 7.9, 7.2, 9.4; 5 |
| One hot row, `bigint` | 11.7, 13.9, 12.1; 15 | 7.3, 7.1, 6.7; 2 |
| The same, `numeric` | 15.0, 16.4, 16.1; 44 | 8.4, 7.6, 6.3; 5 |

The plan was an escrow of integers. That would have left `numeric` on a second path. Its real costs were apd's parser
and apd's rounding, so short decimals are now read directly, and sums of one scale add their coefficients.

## Each step by itself

Shared cores, one run each, the third step of 20 s at 2,500/s. Other changes landed between the rows, in other stages.

| µs for a transfer and its read | Store: reads | Leaseholder |
| --- | --- | --- |
| Before | 140 | 92 |
| The cache and the filters (4b6d06ee) | 41 | 113 |
| The hash table and the sums (2fa95c51, 2f4976e3), and the filter before the cache (d99e58dd) | 40 | 94 |

## Together

On a quiet machine of 32 cores, ef53df15 against itself with these changes reverted. Each region had one core, at
5,500/s, with 200,000 accounts and 2,000 ranges. These are the second steps of 20 s, in three alternating runs. By then
the store had its arena.

| | Without | With |
| --- | --- | --- |
| CPU for a transfer and its read, µs | 854, 849, 843 | 821, 831, 825 |
| ... in the first steps, before most filters | 862, 847, 859 | 829, 835, 842 |
| Store: reads | 81, 78, 81 | 23, 25, 23 |
| Leaseholder, with the cache's own work | 70, 76, 65 | 67, 72, 67 |
| Allocations | 235, 235, 236 | 207, 207, 207 |
| Cores busy, % | 94, 94, 93 | 90, 91, 91 |
| p99, ms | 164, 175, 161 | 160, 166, 160 |
| Most memory in a node, MiB | 553, 499, 507 | 504, 504, 522 |

The two stages fell by 58 µs, where 140 had been guessed for an aged cluster. The total fell by only 24. Presumably the
rest went on smaller batches, as freed CPU does at a fixed rate. We have no aged run, none with 60,000 ranges, and no
timed failover.

Two variants ran once each on shared cores, for two steps of 15 s. Their totals are within the noise of such runs.

| µs in the second step, without and then with | Store: reads | Leaseholder | All |
| --- | --- | --- | --- |
| `--fee` at 2,000/s | 156, 53 | 125, 146 | 1,836, 1,817 |
| `--function` at 1,000/s | 194, 125 | 102, 109 | 3,464, 3,077 |

`--function` missed the p99 of 200 ms in both builds, with 344 and 374 ms. At 2,000/s the new build fell behind, and the
old was not tried.

**Wrong guess: that allocations were the leaseholder's cost.** Nine tenths of the table's are gone, and that only paid
for the cache's own work. No function in the stage now has over 6% of it. A record is touched four times, a round trip
apart, and each time its request, items, deltas and keys have left the processor's cache.

## What to do next

- Read a request into one flat piece of memory that the shard reuses. The `Request`, its items, and each delta's two
  lists are still separate allocations, and so are the attempt and the new row. An outcome need not carry its keys.
- Of the 23 µs of reads that are left, most is the scan of an account's last 20 entries, at about 150 µs for one
  transfer in ten.
- Followers' peeks still go to the store. A follower could keep the same cache, if it forgot everything at a snapshot's
  first chunk.
- **Whatever puts files into a live range must make its cache forget,** by a new descriptor or otherwise. The simulator
  will say so if it does not.
