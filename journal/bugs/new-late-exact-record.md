# A woken gateway's exact commit went below an acknowledged commit

Status: fixed. It came with 128b7871, and was in no release.

**How it showed.** Seed 77700049 of `TestExactCommitsAmongOtherTransactions` failed at fd4b3c1d. A transfer began 72 ms after another had been
acknowledged, and committed 123 ms below it. They shared no row.

**Cause.** A range used to refuse an exact record whose timestamp it knew to be past. 128b7871 judged such a record by its own
keys, so that a stall would not make every transfer run twice. But that refusal is also what protects a gateway whose clock has
stood still, and a leaseholder cannot tell the two apart. The commit added an exception to docs/guarantees.md, while the
simulator went on checking the whole promise.

**Fix.** The rule is undone, and the exception with it.

**Test.** `TestAnExactCommitOfAWokenGatewayComesAfterWhatWasCommittedMeanwhile` in `sim`.

**Cost.** A stall again makes the exact commits that are under way run twice. That has not been measured by itself. A gateway that has
checked its clock could send a refused record again with a flag, and the rule of 128b7871 would be right for that one.
