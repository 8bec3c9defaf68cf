# Y1. A subscriber never got past a transaction that took it over a minute

Status: fixed.

**How it showed.** The stream of a PostgreSQL subscriber was ended for silence in the middle of a large transaction. It
connected again, was sent the same transaction, and so on for ever.

**Cause.** In a transaction the subscriber answers only keepalives, and the feed sent those only between pages.

**Fix.** A keepalive follows every 16 KiB. One each second would not do: the sockets take megabytes at once, which with
narrow rows is minutes of a slow subscriber's work. The silence is now also measured by the monotonic clock. It was by
the wall clock, so a step of a minute would have ended every stream. That was found by reading, and has no test.

**Test.** `TestALargeTransactionHasKeepalivesAllThroughIt` in `sql/feed`.

**Cost.** 23 bytes in 16 KiB.
