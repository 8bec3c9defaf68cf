# Ruled out by the check from outside

- **7af1df1 narrowed the verdict of `bench stress pauses` to hide a bug.** It hides none. The scenario was run for six
  minutes at 858e19d with its 120 pauses, and for six with no node paused, in a build that logged each handover
  (`--peak 200 --ranges 600 --accounts 20000 --seed 1`). Both runs had no election, and 10 handovers of ranges without a
  home. All were ranges of the catalog's leases, which split by the region that uses them, follow it, and merge again.
  So the former verdict fails with no fault at all.
- **A recovery in `verify --scenario rare,mixed` takes 15 to 40 s.** That is the scenario's own wait. `unmounted-disks` times its
  last probe from its last reboot, but first waits until that node has been admitted, or until every range is healthy again.
  In five runs the slowest figure was that step's, to a tenth of a second. At 415a7ea9 (seed 291000122) it was 40.2 s, and the
  first probe was answered after 37.8 s. Clients had committed 850 writes by then, with no gap over 0.6 s, and the other
  1,070 ranges took 2.4 s.

## Requests and faults that had not been mixed

These ran in scratch drivers, on real processes.

- **A large statement is half done, or read in part, beside a fault.** Clients updated, merged and upserted 6,000 rows under a unique
  index, loaded up to 15,000 by COPY in both formats, deleted and rekeyed them through cascades, truncated, and moved rows between
  partitions. Readers compared whole tables and indexes with the operations that their snapshot held, through slow cursors and stale
  reads too. Beside them came index builds, rewrites, changes of table group, splits, merges, kills, wipes, pauses, cuts and thin links.
  Two runs at 415a7ea9 and one at 7a3e44c5 had about 1,500 such commits, 88 faults and 1,437 comparisons. None differed.
- **A reader that outlives `version_retention` misses rows.** In one of those runs, four did, and each got `72000`.
- **Overload together with full disks, power cuts and steps of the clocks.** The ledger with `--disks --overlap --crowd 1500` and those
  faults passed at 415a7ea9 (seed 291000231), with 13,802 commits and none hung.
- **A kill during the rotation of a key loses a folder or a place.** Three nodes were killed 180 times within a second of their start,
  through twelve rotations, and `backup rotate` 48 times within 0.15 s. None of 2,097 commits was lost, and every backup verified.
  The run does not show how many kills met the writing of the ring.
- **A client's stream that ends early commits what it should not.** Nineteen exchanges were cut at every byte, and then left, closed or
  reset: 6,108 streams. One kind committed more than PostgreSQL does: [a COPY after an early Sync](../new-copy-commits-at-early-sync.md).
- **Messages in an odd order leave other rows than in PostgreSQL.** About 21,000 random sequences of Parse, Bind, Execute, Flush, Sync,
  COPY and simple queries found no silent difference. About one in eighty got another tag or error, and a dozen then ended their
  transaction otherwise. [The guide](../../../docs/clients.md#what-differs) has the kinds that were read.
