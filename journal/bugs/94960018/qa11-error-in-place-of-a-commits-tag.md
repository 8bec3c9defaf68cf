# QA11. An error takes the place of a COMMIT's tag

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** A pipeline had a payment, and then a Parse and a Bind whose transaction failed at the Sync. The client read that error as the answer to the COMMIT of
a payment that was stored.

**Cause.** A commit that fails at a Sync takes back the last tag, and did not ask whose that was.

**Fix.** A new transaction forgets where the last tag is.

**Cost.** None.

**Test.** `TestAnErrorAtASyncLeavesTheTagOfAnEarlierCommit` in `sql/session`.
