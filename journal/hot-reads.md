# Reading a row that has thousands of pending changes

**Status:** in use since 0eeeffcf. The code is `kv/replica/participant/locks/read.go`.

**Problem, and how we knew.** [25 machines](full-size.md) collapsed at 50,000 transfers/s with a third of their cores idle.
The merchant's leaseholder said that a few hot ranges needed more than one core. Up to a third of its profile was scans that
waited: the merchant's "last 20 entries", of which there are only 75 a second.

Such a scan needs the outcomes of all earlier entries. It waited for the oldest, and then walked all pending keys again. The
walks and the keys both grow with the delay of commits, and the walks add to that delay. One machine had never shown it,
since the cost grows with the cube of the rate: more scans, more wake-ups for each, and more keys for each of those.

**The floor** is one look at each pending key, and one seek in the store.

| Step; each includes those above | Commit | Scans, delay 100 ms | 500 ms | Seeks | Repeats, 500 ms |
| --- | --- | --- | --- | --- | --- |
| No reads at all | | 630; 715; 743 | 768; 924; 715 | | |
| Before | | 1,388; 1,690; 1,450 | 10,251; 10,748; 10,100 | 31 to 77 | 1,234; 1,374; 1,457 |
| Wait for the newest key, and go on from there | 0eeeffcf | 590; 777; 634 | 1,019; 770; 866 | 31 to 77 | 1,563; 1,286; 1,110 |
| Merge the decided rows into one scan of the store | 237be061 | 582; 1,048; 755 | 1,104; 584; 1,132 | 2 to 8 | 1,510; 1,457; 1,301 |
| Keep the results of unfolded changes | e6cc933b | 641; 576; 757 | 748; 1,036; 1,035 | 2 to 8 | 706; 629; 756 |

Those are `BenchmarkHotRow`, in µs for 64 payments and their reads, in turns on a busy shared machine. Its store costs nothing,
and a real seek about 30 µs. A *repeat* is a transfer that is refused for its key, and used to be shown the newest row.

**The gain.** On 25 machines, 75,000/s was then all committed. `--busier-merchant 10` gives one machine the merchant of ten times
its rate. At 5,000/s, in one run each on shared cores, p99 fell from 12,026 to 157 ms. Neither build held 10,000/s there, while
other programs took over half of the cores.

**Wrong guesses.** [An earlier entry](separate-machines.md) says that the hot row is not the worry. It had tried 4,000 additions a
second, with no scans of them. We had also expected packets and the loading of accounts to be the first limits.

**Not built.** A scan with a limit could wait only for the keys that it returns. That would shorten its wait, and save little CPU.

## At twice the target's rate

On 50 machines at 80,000 transfers a second, serving parked reads again took about 0.3 of a core in us-east. `BenchmarkMerchant` gives one row 20,000 payments, 2,000 reads of
its balance and 125 of its last entries each second, through a real shard, log and store. Its cost still grew with the delay of the outcomes, for two reasons.

- A scan that had waited then stepped over every entry that had come meanwhile. Its first look at the lock table now notes the highest key that has a write which it can see.
  Nothing can be prepared below a read that has been noted, so above that key it needs only the store.
- Each turn walked all the parked reads, to find the few whose outcome had come. A read now waits in the attempt that it needs.

| Share of a core, for outcomes that are late by | 50 ms | 300 ms | 1.5 s |
| --- | --- | --- | --- |
| Before | 0.42; 0.43 | 0.70; 0.54 | 1.73; 1.48 |
| **After** | 0.38 | 0.45 | 0.62 |

Those are the thread's CPU time on a very busy machine. In the profile before, the scans took about three times what the walks did. What still grows is the search and the
copying in a row's sorted lists of claims, and the cache misses of 30,000 pending records.
