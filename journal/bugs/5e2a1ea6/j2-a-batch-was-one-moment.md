# J2, J5, RV2, J9. A pipelined batch was treated as one moment

Status: fixed. Found by an independent test from the side of a payments engineer, and by a review of the code.

A node gathers a batch before it runs any of it, so that a transaction can commit in one round. Three things were then
done once for the batch, which PostgreSQL does for each message or transaction. [TB6](tb6-pipeline-keeps-the-old-encoding.md) was a fourth.

| | How it showed | Fix |
| --- | --- | --- |
| J2 | `now()` was the same in all transactions of a batch, so a hold was captured after it had expired. | A transaction that begins at a later message reads the wall clock. Those of one query string share a time, as in PostgreSQL. |
| J5, RV2 | A client that kept sending was ended as idle in its transaction. | Each message renews the deadline. |
| J9 | A FATAL error took the place of the answers of a transaction that had committed. | Only the answers of the open transaction are dropped. |

**Test.** `pgwire/pipelines_test.go`. Each test fails without its fix.

**Cost.** With an idle timeout, one timer is reset for each message inside a transaction block.
