# Z2, AU2. Logins that were given up kept an overload going

Status: partly fixed. An independent test under load and an audit of the tests found it.

**How it showed.** Under TLS, a cut on 25 small nodes took 10 to 24 s. The simulated loss at the peak passed only where such a login was free.

**Cause and fix.** Each late answer costs a connection, and each connection that could not log in still cost the node its socket.
A node now [accepts no more than it can log in](../../login-storms.md). [A second attempt](../../login-storms.md#a-second-attempt) got no lower than 13.9 s, and was not kept.

Logins also went on at their full share while transactions were waiting for credits, and each new connection could only add to those.
[Their share now falls while over 32 wait](../../login-storms.md#a-third-attempt). The median of four runs fell from 15.5 to 10.6 s.

**Test.** `TestSurvivorsOfALossAtThePeakGoOnCommitting` in `sim` now charges the real cost. That form was expected to fail before.
`TestALossUnderTLSStopsNoRangeOfSmallNodesFor10s` is expected to fail. Its last range waited 11.9 s, and 8.8 s without TLS. With the smaller share it waits 11.2 s.
`TestLoginsGetLeastWhileACrowdWaitsForCredits` in `base/priority` fails without that share.

**Cost.** During a storm, any new SQL connection may wait a second or more for its SYN to be sent again. That includes a request to cancel.
While a crowd waits for credits, a node takes about 50 TLS logins a second for each core, even if that crowd waits for something other than CPU.

**Known issue.** Under TLS, with five nodes on two cores in each region, a loss at 2,500 transfers a second still took 10.2 to 10.6 s, and 19.0 s while the host took CPU.
It took [8 to 14 s without TLS](../../results/2027-01-09-promise-3.md), so that load leaves hardly any time for logins.

[Since then](../../losses-under-tls.md), one run of that loss took 9.8 s, and the simulated one takes 10.3 s. The bug is still open.
