# A flood from one client crowds others out

Status: partly fixed.

**How it showed.** In an attack on a secure cluster, a stranger's requests for `/metrics` made half of the operator's scrapes
fail. Beside one role's 900 readers of 3 MB, 66 of 653 payments got `53000`. And of 240 readers of one row of 28 MB on three
busy cores, [some got `57P03`](new-readers-of-large-rows-told-of-an-outage.md) with no fault. No node died, and no answer was wrong.

**Cause.** A node answered four scrapes at once, and a scrape needs no login, so it could not tell whose it is. Its admission of
transactions, and its memory for commits of over 256 KiB, know nothing of roles.

**Fix.** No scrape is refused. Those that wait together share one answer, which is read after the last of them arrived.
Admission has since got [a share for each role](5e2a1ea6/kb29-flood-refuses-payments.md).

**Test.** `TestStrangersCannotCrowdOutAScrape` and `TestAScrapeIsReadAfterItArrives` in `server/node`.
The `57P03` took hundreds of clients
on real processes, and has none.

**Cost.** `/metrics` is always in Prometheus's text format, even for a scraper that prefers protocol buffers.

**Known issue.** Commits of over 256 KiB share their memory first come, first served, whatever their roles.
`TestOneRolesLargeCommitsLeaveRoomForAnothers` in `sim` is expected to fail.
