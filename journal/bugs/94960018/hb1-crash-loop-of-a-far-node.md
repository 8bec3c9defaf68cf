# HB1. A crash loop of the only far node halted the cluster

Status: fixed before any release had it. An independent test of the fixes found it.

**How it showed.** The only node of the second region was killed 1.2 s after each start, and restarted at once. The region with three seats took no write in 30 s.

**Cause.** Each process borrowed time, so the region could not go on alone. And each died while its predecessor's loan was open, so none was a far witness.

**Fix** (`loansAbroad.admits` in `clock/loans.go`). The seats of such a region lend to a new process only if no loan is open, or if another borrower that is still polling can be the witness.
A first version judged that borrower by the present, and not by its last poll. Two nodes that took turns to die then held the region up for over 6 s.
A second version still answered the polls that borrow nothing. Under one seed in 300, the seats then lent to each process at different moments, so that it never had time, and a loan was always open.
A third lent again the moment that the last loan ended. A process that then died before it had answered left the region no moment in which to go on alone, so the seats now wait 0.7 s more.

**Cost.** Such a process has its time up to 2.7 s later. Each death still stops the region for two seconds.

**Test.** `TestFarNodesThatKeepCrashingHoldNobodyUpForLong` in `sim`.
