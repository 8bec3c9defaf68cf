# A lone reader of a large row on a slow link was told of an outage

Status: fixed. [A second reading of the tests](../../second-reading-of-tests.md) found it, in the simulator.

**How it showed.** One client read a row of 1 MB over a link of 200 kB/s. Under one seed of 60 it got `57P03` after 10 s.

**Cause.** A gateway takes no reply until all of it has come, and gave a read 10 s whatever its size. In that seed other traffic had
half of the link, so the row took 10.2 s. Any row that needs over 10 s could not be read from afar. Our first guess was that
the leaseholder called itself sick, as it could not replicate its range for [attestations](../../attestations.md). A trace showed that the lease never moved.

**Fix.** A reply of 512 KiB or more has a small notice sent ahead of it. The gateway then allows the time that [a large
commit](kb37-large-commit-on-a-slow-link.md) gets, 2 s more for each megabyte, and does not ask again meanwhile. On a link that is slower still, the reader gets `53000`.

**Test.** `TestARowThatTakesLongerThanACallsTimeToArriveIsRead` in `sim` fails without the fix. The other scenarios of
`sim/slowreads_test.go` have the ranges for attestations again, and all three passed under 120 seeds.

**Cost.** If a connection breaks between a notice and its reply, and the lease stays, the read is sent again that much later: 17 s for a full page of a scan.
