package sqltest

import (
	"testing"

	"regionfast/internal/kv/memkv"
)

// PostgreSQL refuses most of these, or reads the old bytes under the new columns, so they are in no script.

const rates = `DROP TABLE IF EXISTS rate CASCADE; CREATE TABLE rate (id int PRIMARY KEY, junk int, cents int)
	INSERT INTO rate VALUES (1, 8, 250)`

func TestAVariableKeepsEachValueInItsOwnColumn(t *testing.T) {
	c := connect(t, serve(t, memkv.New()), "admin")
	for change, want := range map[string]string{
		"ALTER TABLE rate DROP junk, ADD memo int":                                                           "(2,250,)",
		"ALTER TABLE rate ALTER cents TYPE numeric(8, 2)":                                                    "(2,8,250.00)",
		"ALTER TABLE rate DROP junk, ALTER cents TYPE text":                                                  "(2,250)",
		"ALTER TABLE rate ADD n int NOT NULL DEFAULT 5":                                                      "(2,8,250,5)",
		"ALTER TABLE rate DROP cents, ADD cents int":                                                         "(2,8,)",
		"ALTER TABLE rate RENAME cents TO x; ALTER TABLE rate RENAME junk TO cents; r.cents := r.cents + 1":  "(2,8,251)",
		"BEGIN ALTER TABLE rate DROP junk; PERFORM 1 / (r.id - 1); EXCEPTION WHEN division_by_zero THEN END": "(2,8,250)",
	} {
		expect(t, c, rates+`
			DO $$ DECLARE r rate; BEGIN SELECT * INTO r FROM rate; `+change+`; r.id := 2; INSERT INTO rate VALUES (r.*); END $$
			SELECT FROM rate WHERE rate::text = '`+want+`' => SELECT 1`)
	}
	expect(t, c, rates+`
		DO $$ DECLARE r rate; BEGIN SELECT * INTO r FROM rate; ALTER TABLE rate RENAME cents TO x; r.x := 1; END $$ => ERROR 42703`)
}

func TestAVariableOfADroppedTableTakesNoRowOfOtherColumns(t *testing.T) {
	const begin = `DO $$ DECLARE r rate; BEGIN DROP TABLE rate; CREATE TABLE rate AS SELECT 1 AS id, `
	expect(t, connect(t, serve(t, memkv.New()), "admin"), rates+`
		`+begin+`250 AS cents, 8 AS junk; SELECT * INTO r FROM rate; END $$ => ERROR 42P01
		`+begin+`8 AS junk, 250 AS cents; SELECT * INTO r FROM rate; ASSERT r.cents = 250; END $$`)
}

func TestAnOutputIsReturnedWithTheColumnsThatItsCallerExpects(t *testing.T) {
	expect(t, connect(t, serve(t, memkv.New()), "admin"), rates+`
		CREATE FUNCTION f(OUT r rate) LANGUAGE plpgsql AS 'BEGIN ALTER TABLE rate DROP junk; SELECT * INTO r FROM rate; END'
		SELECT WHERE (f()).cents = 250 => SELECT 1`)
}

func TestABoundRowFollowsItsTable(t *testing.T) {
	c := connect(t, serve(t, memkv.New()), "admin")
	const bind = rates + `
		CREATE FUNCTION keep(r rate) RETURNS void LANGUAGE sql AS 'INSERT INTO rate VALUES (r.*)'
		BEGIN
		wire: Parse "" "SELECT keep($1)" | Bind "p" "" "(2,9,300)" | Sync`
	expect(t, c, bind+`
		ALTER TABLE rate DROP junk
		wire: Execute "p" 0 | Sync
		SELECT FROM rate WHERE rate::text = '(2,300)' => SELECT 1
		COMMIT`)
	expect(t, c, bind+`
		ALTER TABLE rate ALTER cents TYPE date USING date '2000-01-01'
		wire: Execute "p" 0 | Sync => ready E`)
}

func TestAHeldCursorsRowsFollowTheirTable(t *testing.T) {
	c := connect(t, serve(t, memkv.New()), "admin")
	expect(t, c, rates+`
		DECLARE held CURSOR WITH HOLD FOR SELECT rate FROM rate
		ALTER TABLE rate DROP junk`)
	if got, _ := c.Play("FETCH held"); len(got) != 3 || got[1] != "(1,250)" {
		t.Errorf("got %q", got)
	}
}

// PostgreSQL fails too, but with an internal error.
func TestARowThatIsMadeOfAVariableLosesNoReplacedColumn(t *testing.T) {
	const begin = `DO $$ DECLARE r rate; q rate; BEGIN SELECT * INTO r FROM rate; ALTER TABLE rate `
	expect(t, connect(t, serve(t, memkv.New()), "admin"), rates+`
		`+begin+`DROP cents, ADD cents bigint; q := row(r.*); UPDATE rate SET cents = q.cents; END $$ => ERROR 0A000
		`+begin+`DROP junk; q := row(r.*); ASSERT q.cents = 250; END $$`)
}
