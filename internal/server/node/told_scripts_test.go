package node

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// This file draws the transactions that told_test.go plays.

const toldSchema = `
	CREATE TABLE payments (ref int PRIMARY KEY, due timestamptz);
	CREATE TABLE counters (id int PRIMARY KEY, n int);
	CREATE TABLE vault (id int PRIMARY KEY, n int);
	CREATE TABLE gate (id int PRIMARY KEY);
	CREATE TABLE events (id int PRIMARY KEY);
	CREATE TABLE orders (id int PRIMARY KEY, payee text);
	INSERT INTO counters SELECT i, 0 FROM generate_series(0, 3) i;
	INSERT INTO vault VALUES (1, 1);
	INSERT INTO gate VALUES (1);
	INSERT INTO orders VALUES (1, '1'), (2, '2'), (3, 'z'), (4, '4');
	CREATE FUNCTION redeem(counter int) RETURNS void LANGUAGE sql AS $$
		UPDATE counters SET n = n - 1000000 WHERE id = counter AND n >= 1000000;
		UPDATE vault SET n = n * 2 $$;
	CREATE FUNCTION pay(payee text) RETURNS int LANGUAGE plpgsql AS $$
		BEGIN UPDATE counters SET n = n + 1 WHERE id = 0; RETURN payee::int; END $$`

type moveKind int

const (
	plainMove    moveKind = iota
	hiddenMove            // a driver sends it by itself, and hides its error
	snapshotRead          // it takes no lock
	fetchMove
	rivalWrite // the second connection makes these two
	migration
	nestedBlock
)

// move is one thing that an application does.
type move struct {
	kind   moveKind
	sql    string
	wire   string // its messages, if it cannot be sent as text
	inside []move // of a nested block, whose errors the application catches
}

// scriptWriter draws one transaction. Nobody waits in it, but for the vault, which a third connection keeps locked.
type scriptWriter struct {
	*rand.Rand
	seed, drawn int
	isWhole     bool // it is sent at once, so there is no rival
	locked      [4]bool
	hasGate     bool
	hasMigrated bool
}

func (w *scriptWriter) number() int {
	w.drawn++
	return w.seed*1000 + w.drawn
}

func (w *scriptWriter) oneOf(choices ...string) string { return choices[w.IntN(len(choices))] }

func plain(format string, args ...any) move { return move{sql: fmt.Sprintf(format, args...)} }

// lockedCounter returns a counter that the rival must leave alone from now on. It always leaves the first.
func (w *scriptWriter) lockedCounter() int {
	id := w.IntN(len(w.locked))
	w.locked[id] = true
	return id
}

func (w *scriptWriter) transaction() (moves []move) {
	moves = append(moves, plain("INSERT INTO payments (ref) VALUES (%d)", w.number()))
	for range 2 + w.IntN(6) {
		moves = append(moves, w.moves(0)...)
	}
	return moves
}

func (w *scriptWriter) moves(depth int) []move {
	switch choice := w.IntN(16); {
	case choice < 2:
		return []move{{kind: snapshotRead, sql: w.oneOf("SELECT sum(n) FROM counters", "SELECT n FROM counters WHERE id = 9")}}
	case choice < 4:
		return w.rival()
	case choice < 6:
		return []move{w.write()}
	case choice < 7:
		return w.poll()
	case choice < 9 && depth == 0:
		return w.page()
	case choice < 10:
		name := fmt.Sprint("p", w.number())
		return []move{plain("PREPARE %s AS SELECT 1", name), {kind: hiddenMove, sql: "DEALLOCATE " + name}}
	case depth < 2:
		return w.nested(depth)
	}
	return nil
}

func (w *scriptWriter) write() move {
	if w.IntN(3) == 0 {
		return plain("INSERT INTO payments (ref) VALUES (%d)", w.number())
	}
	return plain(w.oneOf(
		"UPDATE counters SET n = n + 1 WHERE id = %d", "UPDATE counters SET n = n * 3 %% 101 WHERE id = %d RETURNING n",
		"SELECT n FROM counters WHERE id = %d FOR UPDATE", "SELECT n FROM counters WHERE id = %d FOR UPDATE NOWAIT",
	), w.lockedCounter())
}

func (w *scriptWriter) rival() []move {
	if w.isWhole {
		return nil
	} else if w.IntN(5) == 0 && !w.hasMigrated {
		w.hasMigrated = true
		return []move{{kind: migration, sql: fmt.Sprint("ALTER TABLE payments ADD note", w.number(), " text")}}
	}
	free := []string{"-1"}
	for id := 1; id < len(w.locked); id++ {
		if !w.locked[id] {
			free = append(free, strconv.Itoa(id))
		}
	}
	return []move{{kind: rivalWrite, sql: "UPDATE counters SET n = n + 1 WHERE id IN (" + strings.Join(free, ", ") + ")"}}
}

// poll reads the events under the lock that their writers share.
func (w *scriptWriter) poll() (moves []move) {
	if !w.hasGate && !w.isWhole {
		moves = append(moves, move{kind: snapshotRead, sql: "SELECT count(*) FROM orders"},
			move{kind: rivalWrite, sql: fmt.Sprintf("SELECT FROM gate FOR SHARE; INSERT INTO events VALUES (%d)", w.number())})
	}
	w.hasGate = true
	moves = append(moves, plain("SELECT id FROM gate FOR UPDATE"))
	const query = "SELECT count(*) FROM events"
	name := fmt.Sprint("poll", w.number())
	switch w.IntN(3) {
	case 0:
		return append(moves, plain(query))
	case 1:
		return append(moves, move{wire: fmt.Sprintf(`Parse "" %q | Bind "" "" | Execute "" 5`, query)})
	default:
		return append(moves, plain("DECLARE %s CURSOR FOR %s", name, query), plain("FETCH ALL %s", name),
			move{kind: hiddenMove, sql: "CLOSE " + name})
	}
}

// page reads a cursor, whose query may fail at its third row, and writes meanwhile.
func (w *scriptWriter) page() []move {
	name := fmt.Sprint("pages", w.number())
	column := w.oneOf("id", "payee::int", "pay(payee)", "current_setting(CASE id WHEN 3 THEN 'no.such' ELSE 'bytea_output' END)")
	directions := []string{"NEXT", "2", "LAST", "ABSOLUTE -2", "ALL", "FIRST", "PRIOR"}
	if strings.HasPrefix(column, "pay(") { // PostgreSQL calls a function again on the way back
		directions = directions[:5]
	}
	moves := []move{plain("DECLARE %s SCROLL CURSOR FOR SELECT %s FROM orders ORDER BY id", name, column)}
	for range 1 + w.IntN(3) {
		inside := []move{{kind: fetchMove, sql: "FETCH " + w.oneOf(directions...) + " " + name}}
		if w.IntN(3) == 0 {
			inside = []move{w.write()}
		}
		moves = append(moves, move{kind: nestedBlock, inside: inside})
	}
	return append(moves, move{kind: hiddenMove, sql: "CLOSE " + name})
}

// nested returns a block that often fails, and perhaps a change by the rival to what has just been read.
func (w *scriptWriter) nested(depth int) (moves []move) {
	if w.IntN(2) == 0 {
		moves = append([]move{{kind: snapshotRead, sql: "SELECT sum(n) FROM counters"}}, w.rival()...)
	}
	var inside []move
	for range w.IntN(3) {
		inside = append(inside, w.moves(depth+1)...)
	}
	switch w.IntN(9) {
	case 0:
		inside = append(inside, plain("SELECT 1 / (id - 3) FROM orders"))
	case 1:
		inside = append(inside, move{wire: `Parse "" "SELECT $1::uuid" | Bind "" "" none | Execute "" 0`})
	case 2:
		inside = append(inside, plain("SELECT n FROM vault FOR UPDATE NOWAIT"))
	case 3:
		inside = append(inside, plain("SET LOCAL lock_timeout = 20"), plain("UPDATE vault SET n = n * 2"))
	case 4:
		inside = append(inside, plain("SET LOCAL statement_timeout = 50"), plain("SELECT redeem(%d)", w.lockedCounter()))
	default:
		inside = append(inside, w.write())
	}
	return append(moves, move{kind: nestedBlock, inside: inside})
}

// booking returns a move that prepares a statement in another zone than the session's, and one that runs it again.
func (w *scriptWriter) booking() (first []move, again move) {
	name := fmt.Sprint("book", w.number())
	run := func() string { return fmt.Sprintf(`Bind "" %s %d | Execute "" 0`, name, w.number()) }
	parse := fmt.Sprintf(`Parse %s "INSERT INTO payments (ref, due) VALUES ($1, '2026-01-01 00:00')" | `, name)
	return []move{plain("SET LOCAL TimeZone = 'Asia/Tokyo'"), {wire: parse + run()}}, move{wire: run()}
}
