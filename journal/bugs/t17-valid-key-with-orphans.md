# T17. A foreign key became valid although a migration had made orphans

Status: fixed.

**How it showed.** `ADD FOREIGN KEY` or `VALIDATE CONSTRAINT` ran while a migration rewrote either column. Both
succeeded, and the key was valid over an orphan.

**Cause.** A rewrite does not check a key that is not yet valid, and the job's last step did not notice that the rows
which it had checked had been replaced.

**Fix.** The check of any constraint notes which rows it saw, by the numbers of the primary indexes. If they differ at
the last step, the job checks again.

**Test.** `TestAConstraintIsNotValidOverRowsThatWereRewrittenMeanwhile` in `sql`.

**Cost.** None.
