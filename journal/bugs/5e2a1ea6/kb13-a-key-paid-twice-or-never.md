# KB13, J8, L10. One key paid twice, or was used up with no payment

Status: fixed. KB13 was admitted in the manual. Independent tests of clients and of transactions found J8 and L10.

| | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| KB13 | A driver in autocommit mode sent `SELECT set_config` of a key by itself. The retry was told that a payment had been made which never was. | The rule against a lone key counted SET statements. | A transaction with no BEGIN fails with `25P01` if it has a key, and has used no table and sent no notification. |
| J8 | A batch held a payment and its repeat, each setting the same key. Both were applied. | The transaction's own key was accepted again at any time. | That fails with `25001` once there is work under the key. Work that was rolled back to a savepoint is none. |
| L10 | A wrapper or an argument set the key, and the called procedure ran ROLLBACK and wrote. Every retry paid again. | "Set before the call" was judged by a count of the client's statements. | Each routine notes whether it began under a key. If so, it cannot end the transaction. |

The rules are in `sql/idempotency.go`, and go by what the transaction has done. So a key that is set alone by a function, a
DO block or an EXECUTE is refused too, and so is L10 with COMMIT in place of ROLLBACK. A function that sets its key, reads a
balance and declines still uses the key up. Refusing every key with no write was the first idea, and would have broken that.

A procedure that sets a key itself, and then ends the transaction, goes on with no key. That is how one call makes many payments.

**Test.** `sql/idempotency_test.go`. Without the fix all of it fails, but for the function that declines.

**Cost.** A program that used a key up with a lone `set_config` needs a BEGIN and a COMMIT. Three of the examples did, and so did `verify`.

**A later lead.** A lone key that was followed by a `COMMIT` with no `BEGIN` was still used up. It is now refused in the
same way.
