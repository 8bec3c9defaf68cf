# X7. Logins with an expired or a foreign certificate were not in the audit log

Status: fixed.

**How it showed.** They were only in the node's own log.

**Cause.** The handshake failed before the point at which logins are entered.

**Fix.** A certificate that fails verification makes a `login refused` entry, with the name that it claims and its
serial number.

**Test.** `TestAnotherAuthoritysCertificateIsInTheAuditLog` in `sql/pgwire`.

**Cost.** None.
