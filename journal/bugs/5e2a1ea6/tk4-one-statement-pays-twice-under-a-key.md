# TK4. A payment and its repeat are both applied if they are rows of one statement

Status: fixed. Found by an independent test of clients, SQL and loads, on one node and with no fault. 5e2a1ea6 has it too, and
[the fix of J8](kb13-a-key-paid-twice-or-never.md) misses it.

**Promise.** Setting the same key again after a write fails with `25001`, so a batch cannot hold a payment and its repeat.

**How it shows.** A payment is one inserted row, whose AFTER trigger debits the account. One of its values, or a BEFORE trigger, sets the key.
Two such statements with one key fail with `25001`. As two rows of one INSERT or of one COPY, both are paid, in 2 runs of 2.
Two rows with different keys fail, so only a batch that has nothing but one payment and its repeats is affected.

**Cause.** It was read in the code. `hasWorkUnderKey` asks the transaction for its writes, and the running statement's earlier rows are not among those yet.
A fix must decide about an `INSERT ... SELECT` that names one key in each row of a single payment, which is accepted today.

**Fix.** The rows that running statements have yet to hand over count as work under the key, at any depth of routines.

**Test.** `TestOneStatementCannotHoldAPaymentAndItsRepeat` fails without the fix.

**Cost.** One payment that names its key in each of several rows now gets `25001` too. Nothing tells that from a repeat, and
the manual has always said to set a key once.
