package session

import (
	"strings"
	"testing"
)

// A row lacks a column that was added after it, and so fails a change's test of that column although SQL lets it
// through. The statement's real reason for changing nothing is then another, which must hold at its commit.
func TestADeclineForAColumnThatTheRowLacksIsNoWriteSkew(t *testing.T) {
	const addFrozen = `ALTER TABLE accounts ADD frozen bool NOT NULL DEFAULT false`
	for name, tc := range map[string]struct{ alter, withdraw, want string }{
		"update": {
			addFrozen, `UPDATE accounts SET balance = balance - 50 WHERE id = 1 AND NOT frozen AND balance >= 50`, "UPDATE 0"},
		"unequal": {
			`ALTER TABLE accounts ADD state text DEFAULT 'open'`,
			`UPDATE accounts SET balance = balance - 50 WHERE id = 1 AND state <> 'shut' AND balance >= 50`, "UPDATE 0"},
		"upsert": {
			addFrozen, `INSERT INTO accounts AS a VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = a.balance - 50
				WHERE NOT a.frozen AND a.balance >= 50`, "INSERT 0 0"},
		"check": {
			addFrozen, `UPDATE accounts SET balance = balance - 50 WHERE id = 1 AND NOT frozen`, "ERROR 23514 accounts_balance_check"},
		"null in a check that is not valid": {
			`ALTER TABLE accounts ADD state text, ADD CHECK (state = 'open') NOT VALID`,
			`UPDATE accounts SET balance = balance - 50 WHERE id = 1`, "ERROR 23514 accounts_balance_check"},
	} {
		t.Run(name, func(t *testing.T) {
			payer, _ := open(t,
				`CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0))`,
				`CREATE TABLE refusals (id int PRIMARY KEY)`,
				`INSERT INTO accounts VALUES (1, 10)`, tc.alter)
			payer.must(`BEGIN`, `SAVEPOINT s`)
			payer.expect(tc.withdraw, tc.want)
			if strings.HasPrefix(tc.want, "ERROR") {
				payer.must(`ROLLBACK TO s`)
			}

			// The payer has not seen this deposit, and the deposit does not see the payer's refusal.
			other := connect(t, payer.engine)
			other.must(`SET lock_timeout = '50ms'`, `BEGIN`)
			other.expect(`SELECT count(*) FROM refusals`, "0; SELECT 1")
			deposit := other.ask(`UPDATE accounts SET balance = balance + 100 WHERE id = 1`) + "; " + other.ask(`COMMIT`)
			refusal := payer.ask(`INSERT INTO refusals VALUES (1)`) + "; " + payer.ask(`COMMIT`)
			if deposited, refused := deposit == "UPDATE 1; COMMIT", refusal == "INSERT 0 1; COMMIT"; deposited == refused {
				t.Errorf("just one must commit, but the deposit got %q and the refusal %q", deposit, refusal)
			}
		})
	}
}

// A commit checks only that the row still fails the first test that it failed. That must be enough for the error.
func TestTheErrorOfADeclinedChangeHoldsAtItsCommit(t *testing.T) {
	const (
		withdraw = `UPDATE accounts SET balance = balance - 50 WHERE id = 1`
		upsert   = `INSERT INTO accounts AS a VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = a.balance - 50`
		isOpen   = `ADD CONSTRAINT broken CHECK (state = 'open') NOT VALID`
		floors   = `ADD CONSTRAINT a_floor CHECK (kind = 'house' OR balance >= 0), ADD CONSTRAINT broken CHECK (balance >= -20)`
	)
	for name, tc := range map[string]struct{ alter, withdraw, mend string }{
		"a null comes to pass the check":          {isOpen, withdraw, `state = NULL`},
		"a null comes to pass an upsert's check":  {isOpen, upsert, `state = NULL`},
		"a null passes an earlier check":          {floors, withdraw, `balance = 40`},
		"a null passes an upsert's earlier check": {floors, upsert, `balance = 40`},
		"the checks are not in the columns' order": {
			`ADD CONSTRAINT broken CHECK (held >= 0), ADD CONSTRAINT later CHECK (balance >= 0)`,
			`UPDATE accounts SET balance = balance - 50, held = held - 50 WHERE id = 1`, `held = 100`},
		"an earlier check comes to fail": {
			`ADD CONSTRAINT a_held CHECK (held >= 0), ADD CONSTRAINT broken CHECK (balance >= 0)`,
			`UPDATE accounts SET balance = balance - 50, held = held - 5 WHERE id = 1`, `held = 0`},
		"an earlier check comes to fail before one that is not valid": {
			`ADD CONSTRAINT a_floor CHECK (balance >= -45), ADD CONSTRAINT broken CHECK (balance >= 0) NOT VALID`,
			withdraw, `balance = 0`},
		"a later column comes to overflow": {
			`ADD CONSTRAINT broken CHECK (balance >= 0)`,
			`UPDATE accounts SET balance = balance - 50, held = held + 1 WHERE id = 1`, `held = 2147483647`},
	} {
		t.Run(name, func(t *testing.T) {
			payer, _ := open(t,
				`CREATE TABLE accounts (id int PRIMARY KEY, balance int, held int, kind text, state text)`,
				`CREATE TABLE refusals (id int PRIMARY KEY)`,
				`INSERT INTO accounts VALUES (1, 10, 10, NULL, 'shut')`, `ALTER TABLE accounts `+tc.alter)
			for range 2 { // so that the plan knows the row's pinned columns
				payer.expect(tc.withdraw, "ERROR 23514 broken")
			}
			payer.must(`BEGIN`, `SAVEPOINT s`)
			payer.expect(tc.withdraw, "ERROR 23514 broken")
			payer.must(`ROLLBACK TO s`)

			other := connect(t, payer.engine)
			other.must(`SET lock_timeout = '50ms'`, `BEGIN`)
			other.expect(`SELECT count(*) FROM refusals`, "0; SELECT 1")
			mend := other.ask(`UPDATE accounts SET `+tc.mend+` WHERE id = 1`) + "; " + other.ask(`COMMIT`)
			refusal := payer.ask(`INSERT INTO refusals VALUES (1)`) + "; " + payer.ask(`COMMIT`)
			if mended, refused := mend == "UPDATE 1; COMMIT", refusal == "INSERT 0 1; COMMIT"; mended == refused {
				t.Errorf("just one must commit, but the update got %q and the refusal %q", mend, refusal)
			}
		})
	}
}
