# G7. An owner stopped the auditing of a partition by detaching it

Status: fixed. Found by an independent test of the access rules.

**How it showed.** DETACH, UPDATE and ATTACH left no entry for the UPDATE.

**Cause.** The mark was the parent's, and DETACH did not pass it on.

**Fix.** A partition gets a mark of its own if any table above it has one, unless a superuser detaches it.

**Test.** `TestAPartitionThatItsOwnerDetachesStaysAudited` failed without the fix.

**Cost.** If it is attached again, a write has an entry for each mark.

**The same mistake elsewhere.** The only other way out of a parent is DROP.
