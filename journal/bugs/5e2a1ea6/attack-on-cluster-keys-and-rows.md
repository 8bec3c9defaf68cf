# An attack on the fixes of the cluster, of keys and of rows

This independent test reached few of its fixes. Those that it did not run have no verdict.

| Fix | What was tried on the real programs | Verdict |
| --- | --- | --- |
| KB17 | A running node's snapshot was resumed after its machine had rebooted. | A commit is lost: [TD1](td1-snapshot-from-before-a-reboot-votes.md). |
| KB17 | The same after a mere restart, twice, and with only the disk put back, once. | It held. |
| KB16 | A running founder's snapshot was resumed after the cluster had grown to five, twice. | None. The four others kept their rows, but the founder neither answered nor logged again. The harness may be at fault. |
| PG2, the check of kinds | 2,046 queries from the SQL scripts were sent to an empty database, and the results of 348 were inserted into tables. | No insert failed with `XX000`. Types that a user defines were not covered. |

**Not run.** The changes for MN7, KB13, J8, L10, J3, J7, J1, J2, J4, J5, J9, TB5, TB6, E8 to E11, PG3, the rest of PG2, MN8, N10,
TC1, TC2, N5 and MN5 were only read. That for J6 was not read. No cluster was shrunk, upgraded, recovered or put under load.

## A second reading of two changed tests

- `verify` now uses a key up between BEGIN and COMMIT. It is as strict as before, with the same key, patience and retries.
- `TestAnIdempotencyKeyNeedsItsOwnPrivilege` is as strict as before. The role may read `notes`, so only the key can be refused.
- `TestChangesOfOwnersAndOfExecuteHoldAtOnceOnEveryNode` covers less. Its statement now reads a view too, so it no longer shows
  that a transaction with nothing but a key sees a REVOKE at once. The old statement between BEGIN and COMMIT would.

## Leads from reading

- `refuseLoneKey` runs only in `finishImplicit`. A key and a COMMIT with no BEGIN may still use the key up.
- A row trigger that sets its transfer's key for each entry should now fail with `25001` at the second entry.
- The archiver never forgets an address, and one reply of another protocol ends it. A leftover node of an old release may do that.
