# Transactions wait over 45 s on rows that many interactive transactions lock

Status: partly fixed.

**How it showed.** 150 clients of a ledger with five hot accounts, some of them interactive, with no fault: in 80 s,
2,883 payments committed and 35 had no answer after 45 s. Once [sequences kept their order](k6-sequence-goes-backwards.md), that was 1,510 and
56, and with the first fix of [P1](p1-whole-transfer-starves.md) 1,187 and 87.

**Cause.** Besides P1, a member that had lost its turn five times in all was sent back to take locks, at the end of a long
queue. A trip for a sequence's values, or a busy core, is enough to lose a turn, and a member that waits for recalls runs
dozens of times. What is left is the queue itself. A row that interactive transactions lock changes a few times a second,
and nothing limits how many wait for it.

**Fix.** A member is sent back only after losing its turn 13 times in a row. Two runs then had 3,219 and 3,321 commits,
and no such wait. (With five times in a row they had 1,953 and 2,399, and 32 and one.) All of these are single runs on a
busy machine. Left to try: refusing a newcomer to a row's queue that is too long, as the executor does.

**Test.** `TestGroupsKeepAMemberThatIsSlowOnlyNowAndThen` in `sim`. `TestNobodyWaits45sInACrowdOnSeveralHotRows` is
expected to fail.

**Cost.** A transaction that is always too slow for its hot row runs 13 times before it takes locks, and not five.

**Known issue.** A whole transaction over many busy rows can wait 45 s with no fault: one in 3,500 did.
If a hundred or more clients queue for rows that interactive transactions lock, some can wait 45 s or
more, above all beside a fault. Send those transactions whole, and set `lock_timeout`. A serial that is drawn under such
a lock makes it worse, unless its sequence has a `CACHE` above 1.
