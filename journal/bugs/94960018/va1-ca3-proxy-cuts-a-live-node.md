# VA1, CA3. The example's HAProxy cuts the sessions of a live node

**Status:** CA3 is fixed, and VA1 is open.

**Who found it.** An independent test of clients and connectors (CA3), and a review of what reacts to load (VA1).

**How it showed.** Ten open transactions behind the proxy all lost their connections when 1,500 clients logged in at once (VA1), and when their node fell sick (CA3). Direct connections survived both.

**Cause.** The example ends all sessions of a server that it marks down. A node in a storm of logins has its kernel ignore new connections, and one failed connection marks it down. Without that line of the example, the sessions stayed. A sick node answered the health check with 503, even if that asked for 404.

**Fix of CA3.** `Core.Reception` now says whether a node should have clients, and any answer but a welcome gives such a check 404. The cost is that a sick node which is the last of its region keeps its sessions behind a proxy, as it does its direct ones.

**Test.** `TestANodeThatIsSickOrSendsClientsAwayLetsAProxyKeepItsSessions` in `server/node`. None shows VA1, which takes a real proxy and a storm of logins.
