# Under ulimit, the gaps in the heap killed a node that was sized as the manual says

Status: fixed.

**How it showed.** Three nodes had `--memory 1920MiB` and `ulimit -d` of 2,560 MiB. A role filled the store's cache,
left 2,600 small transactions open on one node, and committed 150,000 rows at a time from eight sessions. That node ran
out of memory in 2 of 4 runs, and came within 45 MiB of it in the others. Under 1,940 MiB was resident.

**Cause.** `ulimit` also counts the pages that Go has given back to the system. A large commit needs long runs of free
pages. Where small objects were spread all over the heap, Go mapped more and gave the gaps back, up to 700 MiB of them.
[The limits](new-limits-do-not-fit-together.md) reckoned only with pages in use, as a container does.

**Fix.** Where `ulimit` is what binds, the heap has two thirds of its former share, so the collector works and crowds are
thinned sooner. What statements and transactions may hold is unchanged. The same load then peaked at under 2,360 MiB in
4 of 4 runs, three of them with commits for 90 s in place of 25. That is a margin and not a proof: nothing bounds the gaps.

**Test.** `TestUnderUlimitTheHeapHasRoomForItsGaps` in `server/node` checks the arithmetic.

**Cost.** Under `ulimit`, a node that is short of memory spends more CPU on collection, and stops sessions sooner.
