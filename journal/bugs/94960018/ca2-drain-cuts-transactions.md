# CA2. A drain cuts transactions after two seconds

**Status:** open.

**Who found it.** An independent test of clients and connectors.

**How it showed.** A COPY, a payment and a procedure of five seconds each got `57P01` midway. The procedure had committed three of its ten payments, which a caller that took the error for "has not run" would make again.

**Cause.** By reading, `Server.Shutdown` in `sql/pgwire` interrupts every connection after the constant `shutdownGrace`.

**Test.** `TestShutdownLetsATransactionOfFiveSecondsFinish` in `sql/pgwire` is expected to fail.
