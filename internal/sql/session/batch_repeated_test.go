package session

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// transcriber is a recorder that keeps the other messages too, and the text of errors.
type transcriber struct{ *recorder }

func (r transcriber) BindComplete()                      { r.add("bound") }
func (r transcriber) NoData()                            { r.add("no data") }
func (r transcriber) RowDescription(fields []Field)      { r.add(fmt.Sprint(fields)) }
func (r transcriber) ReadyForQuery(status byte)          { r.add(string(status)) }
func (r transcriber) Notice(_ string, n *sqlerr.Error)   { r.add(n.Message) }
func (r transcriber) ParameterStatus(name, value string) { r.add(name + "=" + value) }
func (r transcriber) Error(e *sqlerr.Error) {
	r.add(fmt.Sprint("ERROR ", e.Code, " ", e.Message, " ", e.Detail))
}

// repeatedStatements take up to two small numbers.
var repeatedStatements = []string{
	"BEGIN", "COMMIT",
	"SELECT set_config('regionfast.idempotency_key', $1::int::text || '/' || $2::int::text, true)",
	"UPDATE a SET n = n - $1::int WHERE id = $2",
	"UPDATE a SET n = n + $1::int WHERE id = $2",
	"UPDATE a SET n = n + $1::int WHERE id = $2 RETURNING n",
	"INSERT INTO e (a, n) VALUES ($1, $2::int)",
	"INSERT INTO a (id, n) VALUES ($1, $2::int) ON CONFLICT DO NOTHING",
	"DELETE FROM e WHERE a = $1",
	"SELECT n FROM a WHERE id = $1",
	"SELECT * FROM a WHERE id = $1",
	"SELECT n FROM a WHERE id = $1 FOR UPDATE",
	"SELECT count(*), sum(n) FROM e WHERE a = $1",
	"SELECT f($1)",
	"SELECT 10 / $1::int",
	"SELECT set_config('search_path', (ARRAY['public', 'other, public'])[$1::int % 2 + 1], true)",
	"SELECT set_config('role', (ARRAY['none', 'clerk'])[$1::int % 2 + 1], true)",
	"SELECT pg_advisory_xact_lock($1::int)",
	"BEGIN READ ONLY", "ROLLBACK", "SAVEPOINT s",
}

// Another session makes changesOfSchema, and the session itself sessionChanges. Any of them may fail.
var (
	changesOfSchema = []string{
		"GRANT clerk TO teller", "GRANT clerk TO teller", "REVOKE clerk FROM teller",
		"GRANT ALL ON e TO PUBLIC", "REVOKE ALL ON e FROM PUBLIC",
		"GRANT INSERT ON regionfast.idempotency_keys TO clerk", "REVOKE ALL ON regionfast.idempotency_keys FROM clerk",
		"GRANT USAGE ON SCHEMA other TO clerk", "REVOKE ALL ON SCHEMA other FROM clerk",
		"CREATE SCHEMA teller AUTHORIZATION teller; CREATE TABLE teller.a (LIKE public.a)", "DROP SCHEMA teller CASCADE",
		"REVOKE ALL ON a FROM clerk", "GRANT ALL ON a TO clerk", "GRANT ALL ON a TO clerk",
		"ALTER TABLE a ENABLE ROW LEVEL SECURITY", "ALTER TABLE a DISABLE ROW LEVEL SECURITY",
		"CREATE TRIGGER t BEFORE UPDATE ON a FOR EACH ROW EXECUTE FUNCTION raised()", "DROP TRIGGER t ON a",
		"ALTER TABLE a ADD COLUMN more int DEFAULT 7", "ALTER TABLE a DROP COLUMN more",
		"CREATE INDEX i ON e (a)", "DROP INDEX i",
		"ALTER TABLE e ADD CONSTRAINT k CHECK (n <> 3) NOT VALID", "ALTER TABLE e DROP CONSTRAINT k",
		"CREATE SCHEMA admin; CREATE TABLE admin.a (LIKE public.a INCLUDING ALL)", "DROP SCHEMA admin CASCADE",
		"CREATE OR REPLACE FUNCTION f(x int) RETURNS int LANGUAGE sql AS 'SELECT x + 1'",
		"CREATE OR REPLACE FUNCTION f(x int) RETURNS int LANGUAGE sql AS 'SELECT n::int FROM a WHERE id = x'",
	}
	sessionChanges = []string{
		"SET ROLE clerk", "RESET ROLE", "SET search_path = other, public", "RESET ALL", "RESET ALL",
		"SET default_transaction_read_only = on", "SET statement_timeout = '1h'", "SET application_name = x",
		"CREATE TEMPORARY TABLE a (LIKE public.a INCLUDING ALL)", "DROP TABLE pg_temp.a",
	}
)

// repeater is a client that repeats a few batches, on a database of its own.
type repeater struct {
	own, other conn
	// forgets makes the session plan every batch as if it were its first.
	forgets bool
}

func newRepeater(t *testing.T, schema []string, user string, forgets bool) *repeater {
	db := memkv.New()
	e := newEngine(t, db, db)
	r := &repeater{other: connect(t, e), forgets: forgets}
	r.other.must(schema...)
	r.own = connectAs(t, e, user)
	r.own.client = transcriber{r.own.out}
	for i := range repeatedStatements {
		r.prepare(i, i)
	}
	return r
}

func (r *repeater) prepare(name, statement int) string {
	return r.own.send(Request{Kind: CloseStatement, Statement: fmt.Sprint(name)},
		Request{Kind: Parse, Statement: fmt.Sprint(name), SQL: repeatedStatements[statement]}, Request{Kind: Sync})
}

func (r *repeater) forget() {
	r.own.portals.checked.forget()
	r.own.engine.keyUsers = catalog.Verdicts{}
	for _, p := range r.own.portals.prepared {
		if plans := p.statement.plans.Load(); plans != nil {
			for _, plan := range *plans {
				plan.Permitted = nil
			}
		}
	}
}

// run returns a batch's answers, and what pg_stat_activity shows afterwards.
func (r *repeater) run(batch []Request) string {
	if r.forgets {
		r.forget()
	}
	answers := r.own.send(batch...)
	shown, _ := r.own.presence.look()
	answers += fmt.Sprint(" / ", shown.statement.shown(), shown.before.shown(), shown.status, shown.application)
	// Both must notice a schema change that comes at the same time. But a temporary schema's name is random.
	if !strings.Contains(answers, "ERROR") && r.own.schema.tempSchema == "" {
		answers += fmt.Sprint(" / ", catalogReadsOf(&r.own.pin))
	}
	if r.own.InTransaction() {
		answers += r.own.ask("ROLLBACK")
	}
	return answers
}

// catalogReadsOf returns what the latest transaction has noted as read, which the pin shows to nobody.
func catalogReadsOf(pin *catalog.Pin) []uint64 {
	fields := reflect.ValueOf(pin).Elem()
	reads := []uint64{fields.FieldByName("userSchema").Uint()}
	for _, entry := range fields.FieldByName("reads").FieldByName("footprint").FieldByName("entries").Seq2() {
		reads = append(reads, entry.Uint())
	}
	slices.Sort(reads)
	return slices.Compact(reads)
}

func randomLedger(random *rand.Rand) []string {
	pick := func(options ...string) string { return options[random.IntN(len(options))] }
	key := pick("int", "bigint", "numeric", "text")
	return []string{
		fmt.Sprintf("CREATE TABLE a (id %s PRIMARY KEY, n %s NOT NULL %s)",
			key, pick("int", "bigint", "numeric(8, 2)"), pick("", "CHECK (n >= 0)")),
		fmt.Sprintf("CREATE TABLE e (%s a %s %s, n int CHECK (n < 9))",
			pick("", "id serial PRIMARY KEY,"), key, pick("", "REFERENCES a", "REFERENCES a INITIALLY DEFERRED")),
		"INSERT INTO a SELECT i, 30 FROM generate_series(1, 7) i",
		"CREATE SCHEMA other; CREATE TABLE other.a (LIKE a INCLUDING ALL); INSERT INTO other.a SELECT id, 500 FROM a",
		"CREATE FUNCTION f(x int) RETURNS int LANGUAGE sql AS 'SELECT x'",
		"CREATE FUNCTION raised() RETURNS trigger LANGUAGE plpgsql AS " +
			"$$ BEGIN RAISE NOTICE 'fired'; NEW.n = NEW.n + 2; RETURN NEW; END $$",
		"CREATE ROLE clerk; GRANT ALL ON a, e TO clerk; CREATE POLICY p ON a USING (id::int < 4)",
		"CREATE ROLE teller LOGIN IN ROLE clerk; GRANT INSERT ON regionfast.idempotency_keys TO clerk",
		pick("SELECT 1", "CREATE EXTENSION pg_stat_statements"),
	}
}

// randomBatch returns the statements of a transaction, by their places in repeatedStatements.
func randomBatch(random *rand.Rand) (statements []int) {
	for range 1 + random.IntN(4) {
		statements = append(statements, 2+random.IntN(len(repeatedStatements)-2))
	}
	if random.IntN(2) == 0 {
		return statements
	}
	return append(append([]int{0}, statements...), 1)
}

// requestsFor gives the statements values, of which a few are wrong in some way.
func requestsFor(random *rand.Rand, statements []int, describes bool) (batch []Request) {
	for _, i := range statements {
		bind := Request{Kind: Bind, Statement: fmt.Sprint(i)}
		execute := Request{Kind: Execute}
		for n := 1; strings.Contains(repeatedStatements[i], fmt.Sprint("$", n)); n++ {
			bind.Params = append(bind.Params, fmt.Append(nil, random.IntN(10)))
		}
		switch odd := random.IntN(100); {
		case odd < 2 && bind.Params != nil:
			bind.Params[0] = [][]byte{nil, []byte("no number")}[odd]
		case odd == 2:
			bind.Params = append(bind.Params, nil)
		case odd == 3:
			execute.MaxRows = 1
		case odd == 4:
			bind.ResultFormats = []int16{binaryFormat}
		}
		batch = append(batch, bind)
		if describes {
			batch = append(batch, Request{Kind: DescribePortal})
		}
		batch = append(batch, execute)
	}
	return append(batch, Request{Kind: Sync})
}

func TestARepeatedBatchIsAnsweredAsItsFirstRunWouldBe(t *testing.T) {
	slowtest.Skip(t)
	first := rand.Uint64()
	remembered := 0
	for seed := first; seed < first+40; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		schema := randomLedger(random)
		user := []string{"admin", "teller"}[seed%2]
		quick := newRepeater(t, schema, user, false)
		plain := newRepeater(t, schema, user, true)
		compare := func(what any, do func(*repeater) string) {
			if got, want := do(quick), do(plain); got != want {
				t.Fatalf("seed %d: %v\n got: %s\nwant: %s", seed, what, got, want)
			}
		}
		batches := [][]int{randomBatch(random), randomBatch(random), randomBatch(random)}
		describes := random.IntN(2) == 0
		for range 300 {
			statements := batches[random.IntN(len(batches))]
			switch random.IntN(50) {
			case 0, 3, 4:
				sql := changesOfSchema[random.IntN(len(changesOfSchema))]
				compare(sql, func(r *repeater) string { return r.other.ask("%s", sql) })
			case 1:
				sql := sessionChanges[random.IntN(len(sessionChanges))]
				compare(sql, func(r *repeater) string { return r.own.ask("%s", sql) })
			case 2: // a name gets its own statement again, or the next one
				name := statements[random.IntN(len(statements))]
				statement := min(name+random.IntN(2), len(repeatedStatements)-1)
				compare(name, func(r *repeater) string { return r.prepare(name, statement) })
			default:
				batch := requestsFor(random, statements, describes)
				compare(statements, func(r *repeater) string { return r.run(batch) })
				remembered += len(quick.own.portals.checked.statements)
			}
		}
		for _, sql := range []string{
			"TABLE public.a ORDER BY 1", "TABLE other.a ORDER BY 1", "SELECT e::text FROM e ORDER BY 1",
			"SELECT query, calls, rows FROM pg_stat_statements ORDER BY 1, 2, 3",
		} {
			compare(sql, func(r *repeater) string { return r.other.ask("%s", sql) })
		}
	}
	if remembered == 0 {
		t.Error("no session has remembered anything")
	}
}
