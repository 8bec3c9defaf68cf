# Ruled out by the check from outside

- **7af1df1 narrowed the verdict of `bench stress pauses` to hide a bug.** It hides none. The scenario was run for six
  minutes at 858e19d with its 120 pauses, and for six with no node paused, in a build that logged each handover
  (`--peak 200 --ranges 600 --accounts 20000 --seed 1`). Both runs had no election, and 10 handovers of ranges without a
  home. All were ranges of the catalog's leases, which split by the region that uses them, follow it, and merge again.
  So the former verdict fails with no fault at all.
