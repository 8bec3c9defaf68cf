# K39. A link that broke behind a large message was found minutes later

Status: fixed.

**How it showed.** A leaseholder whose replication traffic was cut just as it sent a large entry kept its leases for a
second longer for each megabyte.

**Cause.** Health probes wait behind a large message, so that excuses a silence. Nothing ended the excuse.

**Fix.** The transport already gives up a connection that is silent with bytes outstanding, and tells that from a slow
one. The excuse now ends with the connection. An entry is still never cut, so its range's next write waits for as long as
it takes to send, which was 4 s for 160 MB.

**Test.** `TestALinkThatBreaksBehindALargeMessageIsFoundAsSoon` in `sim`; `TestSilentConnectionIsReplaced` in `network/transport`.

**Cost.** None. Such a break is found after the transport's 4 to 5 s, where any other takes 2 s.
