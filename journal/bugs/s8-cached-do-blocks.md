# S8. Cached DO blocks kept their plans uncounted

Status: fixed.

**How it showed.** About 40 DO blocks of 3 KB, from a role with no privileges and each on a connection that was then
closed, killed the node.

**Cause.** A cached DO block owned the plans of its statements, and the cache counted only the block's own.

**Fix.** A DO block drops those plans when it ends. While it runs they are counted, as before.

**Test.** `TestACachedDoBlockKeepsNoPlans` in `sql`.

**Cost.** A DO block that is sent again plans its statements again. Functions and procedures keep their plans.
