# CA6. The examples give up behind PgBouncer

**Status:** open.

**Who found it.** An independent test of clients and connectors.

**How it showed.** The Go example's node was killed during a transfer. The program exited with `08P01`, and did not learn whether it had paid. Nothing was paid twice.

**Cause.** By reading, PgBouncer turns a lost server into that error, and the examples in Go, Python and JavaScript do not retry its class.

**Test.** `TestATransferIsRetriedAfterPgBouncerHasLostItsNode` in `examples/go` is expected to fail. It hands the Go example that error, with no PgBouncer. The other two examples have no test.
