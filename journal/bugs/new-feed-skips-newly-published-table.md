# A feed lost the changes of a table that had just been published

Status: fixed.

**How it showed.** `BEGIN; INSERT INTO t ...; ALTER PUBLICATION p ADD TABLE t; COMMIT`, or a table that was filled and
then attached as a partition in one transaction. The changes of `t` in the *following* transactions were not sent, up to
the end of the page, and the slot moved past them. For a consumer that was behind, that could be hours of changes.

**Cause.** [The fix of O6](o6-writes-before-ddl-are-not-sent.md) leaves such a table out of its own commit. The same
list then decided whether the page had to be read again with more keys, so it was not.

**Fix.** The page is read again if it lacks the keys of any table that is published during a commit or after it. Each
commit of a tick is looked at by itself.

**Test.** `TestATableIsFollowedFromACommitThatSendsNoneOfItsRows` in `server/node`.

**Cost.** None.
