# P2. pg_stat_activity and pg_locks did not answer when ranges did not

Status: fixed.

**How it showed.** Without a majority, the guide's queries for finding what is stuck waited 10 s and gave `57P03`. So did
`pg_terminate_backend`.

**Cause.** They look names up in the catalog, and so needed the cluster's time and the catalog's lease.

**Fix.** A query of `admin`'s that uses those views or functions, and no other relation or user's routine, runs on the
cached catalog as it is if the lease has not vouched for that within a second. (The first fix did so always, and gave old
answers on a healthy cluster: `TestAQueryOfSessionsSeesTheLatestSchemaWhileTheLeaseHolds`.) Any other role still needs the lease, since its rights may have been revoked.

**Test.** `TestTheViewsOfSessionsAndLocksAnswerAdminInAnOutage` in `sql`.

**Cost.** In an outage such a query takes a second, and shows the schema as its node last knew it.
