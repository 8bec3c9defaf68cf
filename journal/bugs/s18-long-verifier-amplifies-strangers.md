# S18. A role could store a huge salt, with which strangers killed any node

Status: fixed.

**How it showed.** With a salt of 2 MB, some hundreds of connections that never logged in used up a node's memory.

**Cause.** A verifier's length had no bound, and each attempt is sent the salt.

**Fix.** A password or a verifier may have 1024 bytes, and a verifier a million iterations. A longer one that is stored
already counts as no password.

**Test.** `TestAVerifierThatWouldBeCostlyIsRefused` in `sql/access`.

**Cost.** None.
