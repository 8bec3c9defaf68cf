# Z2, AU2. Logins that were given up kept an overload going

Status: partly fixed. An independent test under load and an audit of the tests found it.

**How it showed.** Under TLS, a cut on 25 small nodes took 10 to 24 s. The simulated loss at the peak passed only where such a login was free.

**Cause and fix.** Each late answer costs a connection, and each connection that could not log in still cost the node its socket.
A node now [accepts no more than it can log in](../../login-storms.md). [A second attempt](../../login-storms.md#a-second-attempt) got no lower than 13.9 s, and was not kept.

**Test.** `TestSurvivorsOfALossAtThePeakGoOnCommitting` in `sim` now charges the real cost. That form was expected to fail before.
`TestALossUnderTLSStopsNoRangeOfSmallNodesFor10s` is expected to fail. Its last range waited 11.9 s, and 8.8 s without TLS.

**Cost.** During a storm, any new SQL connection may wait a second or more for its SYN to be sent again. That includes a request to cancel.

**Known issue.** Under TLS, with five nodes on two cores in each region, a loss at 2,500 transfers a second still takes 17 to 25 s.
It took [8 to 14 s without TLS](../../results/2027-01-09-promise-3.md), so that load leaves hardly any time for logins.
