# X9. The alert for certificates ignored the authority's expiry

Status: fixed.

**How it showed.** `cert node` said "good for 730 days" when the authority had one left, and so did the metric.

**Cause.** Both looked at the node's certificate alone.

**Fix.** The metric is the earliest end in the verified chain. `cert` does not sign beyond the authority's end, and says
so.

**Test.** `TestACertificateRunsOutWithItsAuthority` in `network/certs`.

**Cost.** None.
