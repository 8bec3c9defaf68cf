# A large commit waited for minutes on an idle node

Status: fixed.

**How it showed.** On one crowded machine, under the race detector, an INSERT of 40 MB ended with `40003` at its
`statement_timeout` of 40 s. With eight such tests on each core, 13 of 24 had no answer after 37 s, while their nodes did nothing.

**Cause.** The large record took over 4 s to be logged, so the transaction's other range asked after it, twice. A leaseholder
keeps few requests waiting for one entry, and dropped the oldest, which was the prepare itself. It said nothing, since the gateway
would have sent another by then. But a gateway allows a request 2 s more for each megabyte. The transaction committed meanwhile.

A request that had waited 4 s for a lease, or for an undecided write, was dropped in the same way. We found that by reading.

**Fix.** A waiting request gives way only to a later one of its own kind. One of 64 KiB or more that has waited too long for
anything else is turned away, and its gateway sends it again at once. So is a full page of a read, with 4,096 keys. That was
missed at first: short keys take under 64 KiB, and the gateway allows 0.1 s for each thousand keys of all the pages.

**Test.** `queries_do_not_displace_a_slow_prepare`, `a_large_request_is_not_dropped_in_silence` and
`a_page_of_a_large_read_is_not_dropped_in_silence` in `kv/replica/participant/testdata`. The crowded run then passed 24 times of 24.

That test of the INSERT failed once more on a crowded machine, and in 48 of 48 runs with twelve on each core. The three that we traced were
not idle. They took over 4 s to encode each attempt, so it was aborted as abandoned, which is [a known issue](new-large-commit-blocks-link.md).
The test is about a large read, and now stores its rows one at a time.

**Cost.** A large request that has to wait for long is sent again after each 4 s of waiting.
