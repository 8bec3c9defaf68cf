# Seven small holes in the defences

Status: fixed.

**How it showed.** (1) A role with 20,000 sessions kept `admin` out of a node. (2) One address that flooded a port with
silent connections pushed out everybody's handshakes. (3) A node on loopback without certificates gave its report to a
page that had rebound its own name to loopback. (4) A refusal that an EXCEPTION block caught left no `denied` entry. (5)
`REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog` succeeded and did nothing. (6) `CREATE AGGREGATE ... (sfunc = *)`
panicked. (7) A statement's picture of all locks was not counted as its memory.

**Cause.** Each was an omission.

**Fix.** (1) Superusers have 16 more sessions. (2) An address with an eighth of the places pushes out its own. (3) The
console answers only to `localhost`, an IP address or the node's own name, unless it runs with `--insecure`. (4) A
statement's first such refusal is entered when it ends. (5) It fails with `0A000`. (6) It fails with `42883`. (7) It is
counted.

**Test.** `TestASuperuserCanConnectWhenAnotherRoleHasAllTheSessions`, `TestAFloodFromOneAddressPushesOutOnlyItsOwn`,
`TestANodeWithoutCertificatesIgnoresRequestsForOtherSites`, `TestARefusalThatARoutineCatchesIsInTheAuditLog`,
`TestStatementsThatCannotBeObeyedAreRefused` and `TestAStatementsPictureOfTheLocksIsCounted`.

**Cost.** None.
