# An ordinary owner's code ran with a superuser's rights, or kept the catalog's lock

Status: fixed.

**How it showed.** A table's check saw `current_user` as the superuser who owned a subscription. A schema's owner dropped a table that was being
restored, and gave its name to one of its own, which admin then filled. An index's function that slept during a rebuild kept a
superuser's DROP INDEX waiting. And DROP ROLE dropped a subscription's owner.

**Cause.** All of that work was written when only a superuser could own code.

**Fix.** Each statement of a subscription is planned and run as its table's owner, confined as an index build is. Only a superuser can
give a relation the prefix of a restore. A node's own work is stopped if it has the catalog's lock for an ordinary owner's code, and a
superuser has waited for 15 s.

We first thought that deferred triggers needed no care, as a subscription fires none. But any default may set
`session_replication_role` back to `origin`, and the trigger would then have fired at the commit, outside the owner's statement.

**Test.** `TestASubscriptionRunsATablesCodeAsItsOwner`, `TestASchemasOwnerCannotSwapATableThatIsBeingRestored` and
`TestARebuildThatRunsAnOwnersCodeGivesWayToASuperuser`.

**Cost.** A table whose owner lacks a privilege on it, or is under forced row-level security, stops its subscription.
