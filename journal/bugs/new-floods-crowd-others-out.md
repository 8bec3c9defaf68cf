# A flood from one client crowds others out

Status: open.

**How it showed.** In an attack on a secure cluster, a stranger's requests for `/metrics` made half of the operator's scrapes
fail. Beside one role's 900 readers of 3 MB, 66 of 653 payments got `53000`. And of 240 readers of one row of 28 MB on three
busy cores, [some got `57P03`](new-readers-of-large-rows-told-of-an-outage.md) with no fault. No node died, and no answer was wrong.

**Cause.** A node answers four scrapes at once, and a scrape needs no login, so it cannot tell whose it is. Its admission of
transactions, and its memory for commits of over 256 KiB, know nothing of roles.

**Fix.** None has been tried. Scrapes that come together could share one answer. Admission would need a share for each role.

**Test.** `TestStrangersCannotCrowdOutAScrape` in `server/node` is expected to fail. The others took hundreds of clients on
real processes, and have none.

**Cost.** None.

**Known issue.** A role that overloads a node can get other roles' transactions refused with `53000`, and anybody who reaches
its HTTP port can crowd out the scrapes of `/metrics`.
