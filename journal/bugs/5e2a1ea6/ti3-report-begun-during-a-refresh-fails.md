# TI3. A report that begins during a refresh cannot read the view

Status: open. An independent test of the fixes of reports and locks found it, with no fault. A part of it came with the fix of [KB12](kb12-concurrent-refresh.md).

**How it showed.** A `READ ONLY` report began during a refresh, and read a table that then took a payment. Its first read of the view got `40001`, where the manual said that it waits.
It passes if it began before the refresh. 5e2a1ea6 answers while a refresh with `CONCURRENTLY` is still running, but also fails after that, and under a plain refresh.

**Cause.** The view is closed in the report's catalog. So the statement waits, and takes the new catalog, to which its snapshot cannot move.

**Why it is open.** To answer from the old copy at such a snapshot could bring KB12 back. The manual now states the limit.

**An attempt.** The refresh recorded the snapshot at which it had read. The report waited, kept its catalog, and read the old copy if its own snapshot was earlier than that, and otherwise the new one.
That passed on one real node. But the test below still got `40001`, from `Pin.Confirm` while the statement was planned. Its node never loads the catalog in which the view is closed.
To read that catalog with `Store.Past` did not cure it, and the rest of the cause was not found. So the change was left out.

**Test.** `TestAReportThatBeginsDuringARefreshCanReadTheView` in `sql` is expected to fail.
