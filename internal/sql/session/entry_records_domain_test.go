package session

import (
	"slices"
	"sync/atomic"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// usersByEmail makes an index that casts to a domain, and one row that is no address.
var usersByEmail = []string{
	"CREATE DOMAIN email AS text",
	"CREATE FUNCTION is_address(t text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN t LIKE '%@%'; END $$",
	"CREATE TABLE users (id int PRIMARY KEY, contact text); CREATE UNIQUE INDEX by_email ON users ((lower(contact)::email)) " +
		"WHERE id > 0",
	"CREATE FUNCTION forget(n int) RETURNS void LANGUAGE sql AS 'DELETE FROM users WHERE id = n'",
	"INSERT INTO users VALUES (1, '1@x'), (2, '2@x'), (3, '3@x'), (4, 'nobody'), (5, '5@x')",
}

func TestAMigrationThatChecksADomainCanChangeTheRowsOfAnIndexThatCastsToIt(t *testing.T) {
	for _, check := range []string{"is_address(VALUE)", "VALUE LIKE '%@%'"} {
		c, _ := open(t, usersByEmail...)
		c.must("BEGIN", "ALTER DOMAIN email ADD CHECK ("+check+")",
			"DELETE FROM users WHERE id = 1",
			"UPDATE users SET contact = 'two@x' WHERE id = 2",
			"UPDATE users SET id = 30 WHERE id = 3",
			"SELECT forget(4)", // as in PostgreSQL, a row that fails the new check can go
			"INSERT INTO users VALUES (6, '6@x'), (7, '7@x')",
			"DELETE FROM users WHERE id = 6",
			"COMMIT")
		c.settle()
		for _, freed := range []string{"1@x", "2@x", "6@x"} {
			c.must("BEGIN", "INSERT INTO users VALUES (100, '"+freed+"')", "ROLLBACK")
		}
		for _, kept := range []string{"two@x", "3@x", "5@x", "7@x"} {
			c.expect("INSERT INTO users VALUES (100, '"+kept+"')", "ERROR 23505 by_email")
		}
		c.expect("INSERT INTO users VALUES (100, 'nobody')", "ERROR 23514 email_check")
		c.must("DELETE FROM users", "INSERT INTO users VALUES (1, 'two@x'), (2, '3@x'), (3, '5@x'), (4, '7@x')")
	}
}

// afterFirstRecords calls a function when a transaction begins, once an index has its first entry records.
type afterFirstRecords struct {
	*memkv.DB
	records base.Span
	then    atomic.Pointer[func()]
}

func (db *afterFirstRecords) Begin(options kv.Options) kv.FullTxn {
	if db.then.Load() != nil && len(scanAll(db.DB, db.records)) > 0 {
		if then := db.then.Swap(nil); then != nil {
			(*then)()
		}
	}
	return db.DB.Begin(options)
}

// While the check is gone, writers keep no records. So those that the nodes were making are not to be trusted.
func TestAnIndexIsNotTakenForRecordedIfItsDomainHasChangedMeanwhile(t *testing.T) {
	db := &afterFirstRecords{DB: memkv.New()}
	c := connect(t, newEngine(t, db, db))
	c.must(usersByEmail...)
	tables := catalog.All[*catalog.Table](c.engine.catalog.Current().Snapshot)
	users := tables[slices.IndexFunc(tables, func(t *catalog.Table) bool { return t.Name == "users" })]
	db.records = users.Indexes[0].RecordSpan()
	other := connect(t, c.engine)
	db.then.Store(new(func() {
		other.must("ALTER DOMAIN email DROP CONSTRAINT email_check", "INSERT INTO users VALUES (9, '9@x')")
	}))
	c.must("ALTER DOMAIN email ADD CHECK (is_address(VALUE))")
	c.settle()
	if db.then.Load() != nil {
		t.Fatal("no records were made")
	}
	c.must("DELETE FROM users WHERE id = 9", "INSERT INTO users VALUES (10, '9@x')")
}
