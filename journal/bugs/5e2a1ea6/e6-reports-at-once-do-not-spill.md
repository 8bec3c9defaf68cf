# E6. Reports that run at once do not spill in time

Status: fixed. An independent test of queries found it.

**How it showed.** On a node of 384 MiB, three reports each grouped 300,000 rows of 400 bytes. Some failed with `53200`,
though each passed alone.

**Cause** (read). `mustSpill` compares one operator's bytes with a fixed share of the pool, whatever is free. A request for
memory that fails starts no spill.

**Fix.** One rule serves sorts, groupings, joins and their sweeps (`sql/exec/workmemory.go`). An operator takes at most half of what is free beyond the pool's last third,
or else a sixteenth of what is free, and always 32 KiB. What it has spilled goes back to the pool at once. A merge had up to 4 MiB of buffers, so its width and
its buffers now follow the same rule.

**A wrong step.** The first version had a run of a file read as empty until it was opened, and loads did not open theirs. They lost rows.
`TestScriptsAtTheLeastThresholds` found that before it was committed.

A second step would have failed a sort with `53100` that fitted in memory, if the disk had no room. So an operator spills early only if it has.

**Test.** `TestReportsThatRunAtOnceSpill` in `sql`, which gets `53200` without the fix. `TestOperatorsSpillWhoeverHasTakenTheMemory` runs five reports of 12 MB with 3 MiB free.

**Cost.** Where memory is very short, a sort makes more passes, and each takes room on the disk. A statement still fails if there is no room for one page of its scan.
