# A lone reader of a large row on a slow link can be told of an outage

Status: open. [A second reading of the tests](../../second-reading-of-tests.md) found it, in the simulator. It came with
[the attestations](../../attestations.md).

**How it shows.** One client reads a row of 1 MB over a link of 200 kB/s. Under one seed of 60 it gets `57P03` after 10 s.

**Cause** (inferred). The reply fills the link, so the leaseholder cannot replicate its range for attestations, and calls
itself sick.

**Test.** There is none that is expected to fail. The scenarios in `sim/slowreads_test.go` run without those ranges, and so
no longer cover the default.
