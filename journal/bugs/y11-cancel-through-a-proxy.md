# Y11. A cancel request through a load balancer did nothing

Status: fixed.

**How it showed.** Through the example for HAProxy, five of five cancel requests left their statements running.

**Cause.** A cancel request has a connection of its own, which the proxy gave to the node with fewer connections. A node
looked only among its own sessions.

**Fix.** A process id names its node, so a node passes the request on, as it does for `pg_cancel_backend`. The session's
own node checks the key. Affinity in the example would have mended only the example, and not a Kubernetes service or a pooler.

**Test.** `TestACancelRequestMayComeToAnyNode` in `server/node`.

**Cost.** A stranger can make a node call another, so each passes on at most 100 requests a second. The rest wait in the
set of strangers, which is bounded. A flood can thus delay honest requests that came to the wrong node.
