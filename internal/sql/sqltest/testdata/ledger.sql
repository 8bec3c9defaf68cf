# The transfer, and each way in which it can be refused.
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))
	CREATE TABLE
CREATE TABLE transfers (payer bigint, id uuid, payee bigint NOT NULL, amount bigint NOT NULL CHECK (amount > 0), PRIMARY KEY (payer, id))
	CREATE TABLE
CREATE TABLE entries (account bigint REFERENCES accounts, at timestamptz DEFAULT now(), transfer uuid, amount bigint NOT NULL, PRIMARY KEY (account, at, transfer))
	CREATE TABLE
INSERT INTO accounts VALUES (1, 100), (2, 0), (3, 9223372036854775800)
	INSERT 0 3
wire: Parse begin BEGIN | Parse commit COMMIT | \
  Parse debit "UPDATE accounts SET balance = balance - $1 WHERE id = $2" | \
  Parse credit "UPDATE accounts SET balance = balance + $1 WHERE id = $2" | \
  Parse transfer "INSERT INTO transfers VALUES ($1, $2, $3, $4)" | \
  Parse entries "INSERT INTO entries (account, transfer, amount) VALUES ($1, $2, -$4::bigint), ($3, $2, $4)" | \
  Describe S debit | Describe S transfer | Describe S entries | Sync
	ParseComplete
	ParseComplete
	ParseComplete
	ParseComplete
	ParseComplete
	ParseComplete
	parameters (int8 | int8)
	NoData
	parameters (int8 | uuid | int8 | int8)
	NoData
	parameters (int8 | uuid | int8 | int8)
	NoData
	ready I
# It goes through.
wire: Bind "" begin | Execute "" 0 | Bind "" debit 30 1 | Execute "" 0 | Bind "" credit 30 2 | Execute "" 0 | \
  Bind "" transfer 1 00000000000000000000000000000001 2 30 | Execute "" 0 | \
  Bind "" entries 1 00000000000000000000000000000001 2 30 | Execute "" 0 | Bind "" commit | Execute "" 0 | Sync | Query ROLLBACK
	BindComplete
	BEGIN
	BindComplete
	UPDATE 1
	BindComplete
	UPDATE 1
	BindComplete
	INSERT 0 1
	BindComplete
	INSERT 0 2
	BindComplete
	COMMIT
	ready I
	WARNING 25P01
	ROLLBACK
	ready I
# An overdraft.
wire: Bind "" begin | Execute "" 0 | Bind "" debit 71 1 | Execute "" 0 | Bind "" credit 71 2 | Execute "" 0 | \
  Bind "" transfer 1 00000000000000000000000000000002 2 71 | Execute "" 0 | \
  Bind "" entries 1 00000000000000000000000000000002 2 71 | Execute "" 0 | Bind "" commit | Execute "" 0 | Sync | Query ROLLBACK
	BindComplete
	BEGIN
	BindComplete
	ERROR 23514 accounts_balance_check
	ready E
	ROLLBACK
	ready I
# The same id again.
wire: Bind "" begin | Execute "" 0 | Bind "" debit 5 1 | Execute "" 0 | Bind "" credit 5 2 | Execute "" 0 | \
  Bind "" transfer 1 00000000000000000000000000000001 2 5 | Execute "" 0 | \
  Bind "" entries 1 00000000000000000000000000000001 2 5 | Execute "" 0 | Bind "" commit | Execute "" 0 | Sync | Query ROLLBACK
	BindComplete
	BEGIN
	BindComplete
	UPDATE 1
	BindComplete
	UPDATE 1
	BindComplete
	ERROR 23505 transfers_pkey
	ready E
	ROLLBACK
	ready I
# No such payee.
wire: Bind "" begin | Execute "" 0 | Bind "" debit 5 1 | Execute "" 0 | Bind "" credit 5 9 | Execute "" 0 | \
  Bind "" transfer 1 00000000000000000000000000000003 9 5 | Execute "" 0 | \
  Bind "" entries 1 00000000000000000000000000000003 9 5 | Execute "" 0 | Bind "" commit | Execute "" 0 | Sync | Query ROLLBACK
	BindComplete
	BEGIN
	BindComplete
	UPDATE 1
	BindComplete
	UPDATE 0
	BindComplete
	INSERT 0 1
	BindComplete
	ERROR 23503 entries_account_fkey
	ready E
	ROLLBACK
	ready I
# An overflow.
wire: Bind "" begin | Execute "" 0 | Bind "" debit 50 1 | Execute "" 0 | Bind "" credit 50 3 | Execute "" 0 | \
  Bind "" transfer 1 00000000000000000000000000000004 3 50 | Execute "" 0 | \
  Bind "" entries 1 00000000000000000000000000000004 3 50 | Execute "" 0 | Bind "" commit | Execute "" 0 | Sync | Query ROLLBACK
	BindComplete
	BEGIN
	BindComplete
	UPDATE 1
	BindComplete
	ERROR 22003
	ready E
	ROLLBACK
	ready I
# To oneself.
wire: Bind "" begin | Execute "" 0 | Bind "" debit 5 1 | Execute "" 0 | Bind "" credit 5 1 | Execute "" 0 | \
  Bind "" transfer 1 00000000000000000000000000000005 1 5 | Execute "" 0 | \
  Bind "" entries 1 00000000000000000000000000000005 1 5 | Execute "" 0 | Bind "" commit | Execute "" 0 | Sync | Query ROLLBACK
	BindComplete
	BEGIN
	BindComplete
	UPDATE 1
	BindComplete
	UPDATE 1
	BindComplete
	INSERT 0 1
	BindComplete
	ERROR 23505 entries_pkey
	ready E
	ROLLBACK
	ready I
# Of nothing.
wire: Bind "" begin | Execute "" 0 | Bind "" debit 0 1 | Execute "" 0 | Bind "" credit 0 2 | Execute "" 0 | \
  Bind "" transfer 1 00000000000000000000000000000006 2 0 | Execute "" 0 | \
  Bind "" entries 1 00000000000000000000000000000006 2 0 | Execute "" 0 | Bind "" commit | Execute "" 0 | Sync | Query ROLLBACK
	BindComplete
	BEGIN
	BindComplete
	UPDATE 1
	BindComplete
	UPDATE 1
	BindComplete
	ERROR 23514 transfers_amount_check
	ready E
	ROLLBACK
	ready I
SELECT * FROM accounts
	id:int8 | balance:int8
	1 | 70
	2 | 30
	3 | 9223372036854775800
	SELECT 3
SELECT account, transfer, amount FROM entries
	account:int8 | transfer:uuid | amount:int8
	1 | 00000000-0000-0000-0000-000000000001 | -30
	2 | 00000000-0000-0000-0000-000000000001 | 30
	SELECT 2
UPDATE accounts SET balance = balance - 500 WHERE id = 1 AND balance >= 500
	UPDATE 0
UPDATE accounts SET balance = balance - 5 WHERE id = 1 AND balance >= 5
	UPDATE 1
UPDATE accounts SET balance = balance + 5 WHERE id = 1 RETURNING balance
	balance:int8
	70
	UPDATE 1
UPDATE accounts SET balance = balance + NULL WHERE id = 1
	ERROR 23502
UPDATE accounts SET balance = balance + 1 WHERE id = NULL
	UPDATE 0
UPDATE accounts SET balance = balance + 0.6 WHERE id = 2; SELECT balance FROM accounts WHERE id = 2
	UPDATE 1
	balance:int8
	31
	SELECT 1
UPDATE accounts SET balance = balance - 70 WHERE id = 1; UPDATE accounts SET balance = balance - 1 WHERE id = 1
	UPDATE 1
	ERROR 23514 accounts_balance_check
UPDATE accounts SET balance = balance - 71 WHERE id = 1; UPDATE accounts SET balance = balance + 71 WHERE id = 1
	ERROR 23514 accounts_balance_check
UPDATE accounts SET balance = balance + 71 WHERE id = 1; UPDATE accounts SET balance = balance - 141 WHERE id = 1; SELECT balance FROM accounts WHERE id = 1
	UPDATE 1
	UPDATE 1
	balance:int8
	0
	SELECT 1
WITH debit AS (UPDATE accounts SET balance = balance - 1 WHERE id = 2 AND balance >= 1 RETURNING id), \
  credit AS (UPDATE accounts SET balance = balance + 1 WHERE id = 1 AND EXISTS (SELECT FROM debit) RETURNING id) \
  INSERT INTO transfers SELECT debit.id, '00000000-0000-0000-0000-000000000007', credit.id, 1 FROM debit, credit RETURNING *
	payer:int8 | id:uuid | payee:int8 | amount:int8
	2 | 00000000-0000-0000-0000-000000000007 | 1 | 1
	INSERT 0 1
SELECT sum(balance), count(*), avg(balance), max(balance) FROM accounts
	sum:numeric | count:int8 | avg:numeric | max:int8
	9223372036854775831 | 3 | 3074457345618258610 | 9223372036854775800
	SELECT 1
SELECT amount, sum(amount) OVER (ORDER BY account) FROM entries ORDER BY account
	amount:int8 | sum:numeric
	-30 | -30
	30 | 0
	SELECT 2
SELECT amount FROM entries WHERE account = 1 ORDER BY at DESC LIMIT 20
	amount:int8
	-30
	SELECT 1
SELECT id FROM accounts WHERE id IN (1, 2) ORDER BY id FOR UPDATE
	id:int8
	1
	2
	SELECT 2
SELECT id FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
	id:int8
	1
	SELECT 1
SELECT id FROM accounts WHERE id = 1 FOR NO KEY UPDATE NOWAIT
	id:int8
	1
	SELECT 1
SELECT a.id FROM accounts a JOIN entries e ON e.account = a.id FOR UPDATE OF a
	id:int8
	1
	2
	SELECT 2
SELECT id FROM accounts WHERE id = 1 FOR SHARE
	id:int8
	1
	SELECT 1
SELECT count(*) FROM accounts FOR UPDATE
	ERROR 0A000
DELETE FROM accounts WHERE id = 1
	ERROR 23503 entries_account_fkey

# Exact decimals, with text keys.
CREATE TABLE wallets (owner text PRIMARY KEY, balance numeric(6,2) NOT NULL DEFAULT 0 CHECK (balance >= -10), touched timestamptz, n int DEFAULT 0)
	CREATE TABLE
INSERT INTO wallets (owner) VALUES ('ann'), ('bob')
	INSERT 0 2
UPDATE wallets SET balance = balance + 0.005, touched = now(), n = n + 1 WHERE owner = 'ann'
	UPDATE 1
UPDATE wallets SET balance = balance - 0.005 WHERE owner = 'ann'
	UPDATE 1
UPDATE wallets SET balance = balance - 10.02 WHERE owner = 'ann'
	ERROR 23514 wallets_balance_check
UPDATE wallets SET balance = balance + 9999.99 WHERE owner = 'ann'
	ERROR 22003
UPDATE wallets SET balance = balance + 9999.99 WHERE owner = 'bob'
	UPDATE 1
UPDATE wallets SET balance = 1 + balance WHERE owner = 'ann' AND balance < 5
	UPDATE 1
UPDATE wallets SET n = n + 2147483647 WHERE owner = 'ann'
	ERROR 22003
SELECT owner, balance, n, touched IS NULL FROM wallets
	owner:text | balance:numeric(393222) | n:int4 | ?column?:bool
	ann | 1.01 | 1 | f
	bob | 9999.99 | 0 | t
	SELECT 2
