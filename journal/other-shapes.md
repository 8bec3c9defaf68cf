# The cost of other shapes of a transfer

Status: the steps below are in use. **The targets are missed:** half the CPU for a function, for statements sent one by one
and for the mixed ledger, and twice the peak with `--fee`.

## Where the cost was

One profile of each at 75f01c5b, by `bench ledger --cost` on six shared cores, which were 79 to 81% busy. Figures are µs for a
transfer and its read. The floor is the standard transfer's 69, and a few more for each further batch or key.

| | `--function --uniform`, 2,000/s | `--one-by-one --for-update --uniform`, 1,200/s | `--schema mixed`, 2,000/s |
| --- | --- | --- | --- |
| Client protocol and SQL | 367 | 534 | 270 |
| Gateway | 175 | 284 | 132 |
| Leaseholder, and the store's reads | 203 | 302 | 256 |
| Transport, scheduler, shards' loop and syncs | 825 | 1,494 | 770 |
| All | 1,824 | 2,926 | 1,763 |

**Wrong guess: that each shape has a large cost of its own.** We looked for second runs and for index entries as participants.
But the first two make 3 prepares, as the standard transfer does, and the mixed ledger 4.3. About half of each is being awake.
The largest cost that belongs to one shape was 48 µs, in the mixed ledger. Its history read goes through an index, so it
speculates, and every replica then keeps an index of its log.

A transfer that is sent one by one has nine batches, and five calls before its commit. Each call gives an answer that the
client is owed at that statement: a used key, a locked row, a duplicate. We found none to remove.

## Each step by itself

SQL alone, by the cold benchmarks of [repeated batches](repeated-batches.md): medians in µs in three rounds, and allocations. In
a round all four builds ran at once, on one core of a busy machine. Each row includes those above it.

| Step | Mixed | Function | Standard |
| --- | --- | --- | --- |
| Before (403b7967) | 226, 207, 182; 78 | 277, 262, 276; 113 | 152, 141, 141; 18 |
| jsonb is written into one buffer (98c3895e) | 212, 199, 176; 57 | 284, 251, 276; 113 | 146, 137, 150; 18 |
| Amounts take fewer allocations (b74ae5e5) | 209, 193, 163; 43 | 289, 241, 271; 112 | 148, 138, 146; 17 |
| Statements borrow their lists, and a plan keeps its row type (b71f8b18) | 212, 195, 178; 43 | 262, 235, 260; 57 | 153, 147, 148; 17 |

So half the allocations bought 5 to 10% of SQL's time. These steps outside SQL were not timed alone. The figures are what the
profiles showed before them, and so bound their gains.

| Step | What it went after |
| --- | --- |
| The short parser reads 38 digits (b74ae5e5). A change to a `numeric(24, 2)` tests its type's limit, which has 24. | 18 µs and 40 allocations |
| A peek's index is a hash table, and is put in order only after 16 scans (de58568b). | 48 µs, of which 28 were the B-tree |
| A parked read is served again only when its writer is decided (679a3a0f). | 25 µs, with the reads themselves |

## Against 85308f66

The new build is 5105fbb2 with 3b6950f1, so it has the whole new data path of that time, and not only these steps. Two alternating
runs of 12 s each, with 100,000 accounts. **They are from six shared cores, of which other programs took 9 to 37%,** so only the
allocations are firm. No quiet machine was free. Every run passed the ledger's check.

| | CPU, µs: old | new | Allocations: old | new | p99, ms: old | new |
| --- | --- | --- | --- | --- | --- | --- |
| `--function --uniform`, 2,000/s | 1,718; 1,761 | 1,304; 1,371 | 491; 494 | 208; 209 | 238; 205 | 197; 173 |
| `--one-by-one --for-update --uniform`, 1,200/s | 2,363; 2,728 | 2,230; 2,505 | 540; 545 | 244; 247 | 671; 501 | 498; 479 |
| `--schema mixed`, 2,000/s | collapsed; 1,684 | 1,226; 1,412 | 654 | 253; 245 | 20,480; 324 | 379; 333 |

The mixed ledger's p99 is not shown to be mended. On quieter cores, at 1,500/s, two steps of 25 s had 179 and 162 ms.

## What ends `--fee`

85308f66 against these steps on top of 494508b4, so with all the new data path of that time. A quiet machine of 32 cores, four
for each region, with 200,000 accounts and 2,000 ranges. Steps lasted 7 s, so no rate here is a true peak. The host kept the
cores waiting most in the new build's first run.

| Build | Offered | Achieved | CPU, µs | Cores busy, % | Median, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| old | 9,000 | all | 1,287; 1,111; 1,138 | 58; 50; 51 | 102; 101; 101 | 161; 159; 159 |
| old | 13,000 | all | 1,204; 1,070; 1,075 | 78; 70; 70 | 124; 104; 104 | 384; 162; 174 |
| old | 17,000 | all | 941; 893; 901 | 79; 76; 77 | 120; 112; 112 | 349; 255; 238 |
| new | 12,000 | all | 951; 886; 894 | 57; 53; 54 | 83; 77; 78 | 160; 159; 159 |
| new | 18,000 | 17,758; 17,721; 17,993 | 807; 762; 777 | 72; 68; 70 | 100; 96; 96 | 221; 213; 197 |
| new | 24,000 | 19,822; 23,138; 22,257 | 795; 707; 701 | 79; 82; 78 | 2,322; 288; 558 | 4,817; 537; 1,868 |
| new | 30,000 | 20,655; 23,227; 22,861 | 763; 706; 692 | 79; 82; 79 | 2,834; 1,804; 1,643 | 4,825; 3,277; 3,662 |

Both builds lose their p99 when the cores are about 70% busy on average, at 13,000 and at just under 18,000/s. That is about 1.3 times.

**The hot row's lock table is not the limit.** At 24,000/s, deciding and escrow took about 3% of all CPU, for all rows together. In one overloaded run on shared
cores the fee account's node used a fifth more CPU than the others' mean, and its shards about 16 µs more for a transfer than another node's.
By that, one shard could take some 50,000 a second. So we take the limit to be that node's four cores, which fill first.
It was not shown: the quiet runs have no figures by node. The peak should rise with every gain in the common path.

## What failed

- **Lending lists to every statement** (b71f8b18), so that a session would find them in the processor's cache. The table above shows it 1 to 9% slower
  for plain statements. A cold benchmark cannot show the gain, and nothing else did. Now only routines borrow.
- **A request and its items in one allocation** (6fe51864, removed in 843a945d). Seven requests took 3.5, 2.7 and 4.0 µs, against
  4.4, 2.7 and 3.1, and a tenth more bytes.

## What to do next

- Give the fee account's node less of the other work, or its region more cores.
- A transfer sent one by one pays ten writes to its client, at 17 µs each, and a dozen wake-ups. Only sessions that run in their node's loop would cut that.
- A follower decodes every prepare, tests and all, once its range is peeked at. It could index the keys in the log's bytes.
- A standard transfer still makes about 62 allocations in `TestATransferAllocatesLittle`. One costs about 0.4 µs, so all of them are 3% of its CPU.
