package node

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv/run"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/sql/sqltest"
)

// Seeded transactions are played on a node and on PostgreSQL, a message at a time, as a driver sends them. Both must give
// the same rows, tags, errors and status, and must store the same. What the node stores must also be what the driver has
// told its application.
//
// One connection pays, a rival changes rows and tables between its statements, and a third keeps a row locked. Nothing
// else waits, and only a statement that waits for that row has a timeout. So a slow machine changes no verdict.

var (
	toldFirst = flag.Int("told-first", 0, "the first seed of TestSessionsAreToldWhatPostgreSQLTellsThem")
	toldSeeds = flag.Int("told-seeds", 200, "how many seeds it plays")
)

// These are the only differences that are excused. Each is the beginning of an entry in docs/differences.md.
const (
	excuseConflict  = "A statement or a COMMIT can get `40001`"
	excuseSnapshot  = "A read that takes no lock"
	excuseMigration = "A migration does not wait"
	excuseTimeout   = "A timeout in a transaction that is sent whole"
	excuseCursor    = "A write runs the open cursors"
)

func TestTheManualHasEachExcusedDifference(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/differences.md")
	ok(t, err)
	for _, excuse := range []string{excuseConflict, excuseSnapshot, excuseMigration, excuseTimeout, excuseCursor} {
		if !strings.Contains(string(manual), "- **"+excuse) {
			t.Errorf("docs/differences.md lacks the entry %q", excuse)
		}
	}
}

func TestSessionsAreToldWhatPostgreSQLTellsThem(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	programs := cmp.Or(os.Getenv("PG_BIN"), "/usr/lib/postgresql/15/bin")
	if _, err := os.Stat(filepath.Join(programs, "initdb")); err != nil {
		t.Skip("PostgreSQL 15 is not installed: set PG_BIN to the folder of its programs")
	}
	postgres, err := localcluster.StartPublisher(t.Context(), programs)
	ok(t, err)
	t.Cleanup(postgres.Close)
	url := postgres.DSN(localcluster.PostgresPrimary)
	for name, way := range map[string]*run.Mode{"plain": new(run.Locking), "speculative": nil, "shipped": new(run.Member)} {
		mustPlay(t, dialForTold(t, url), "CREATE DATABASE "+name)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNode(t, "east")
			n.way = way
			n.start().awaitReady()
			if name != "shipped" {
				n.stopShipping()
			}
			theirs := strings.Replace(url, "/postgres?", "/"+name+"?synchronous_commit=off&", 1)
			g := newGame(t, "postgres://admin@"+n.SQL+"/regionfast?sslmode=disable", theirs)
			for seed := range *toldSeeds {
				g.play(*toldFirst + seed)
			}
			t.Logf("%d of %d transactions have committed; excused: %v", g.commits, *toldSeeds, g.excused)
			if g.commits < *toldSeeds/4 {
				t.Error("too few have committed for the comparison to say much")
			} else if name == "shipped" && sumOfMetric([]*testNode{n}, "group_members") == 0 {
				t.Error("none was shipped")
			}
		})
	}
}

func (n *testNode) stopShipping() {
	n.run("ALTER SYSTEM SET regionfast.group_commit = off")
	eventually(n.t, func() error {
		if !strings.Contains(n.logged.text(), "group_commit=false") {
			return errors.New("the node has yet to read its settings")
		}
		return nil
	})
}

func dialForTold(t *testing.T, url string) *sqltest.Client {
	c, err := sqltest.Connect(t.Context(), url+"&TimeZone=UTC")
	ok(t, err)
	t.Cleanup(c.Close)
	return c
}

// answers is what a server has said to some messages: rows, tags and errors, and last the transaction's status.
type answers []string

// failure returns the code of the error among them, or "".
func (a answers) failure() string {
	for _, line := range a {
		if code, isError := strings.CutPrefix(line, "ERROR "); isError {
			return code[:5]
		}
	}
	return ""
}

// exchange sends messages in the notation of sqltest. It leaves out the rows of a statement that fails, as drivers do.
func exchange(t *testing.T, c *sqltest.Client, messages string) (kept answers) {
	lines, err := c.Play("wire: " + messages)
	ok(t, err)
	tags := []string{"BEGIN", "CLOSE", "COMMIT", "DEALLOCATE", "DECLARE", "FETCH", "INSERT", "PREPARE", "RELEASE",
		"ROLLBACK", "SAVEPOINT", "SELECT", "SET", "UPDATE"}
	completed := 0
	for _, line := range lines {
		word, _, _ := strings.Cut(line, " ")
		if word == "ERROR" {
			kept = kept[:completed]
		}
		if word != "ParseComplete" && word != "BindComplete" && word != "TimeZone" {
			kept = append(kept, line)
		}
		if slices.Contains(tags, word) {
			completed = len(kept)
		}
	}
	return kept
}

func asQuery(sql string) string { return fmt.Sprintf("Query %q", sql) }

func mustPlay(t *testing.T, c *sqltest.Client, sql string) answers {
	got := exchange(t, c, asQuery(sql))
	if got.failure() != "" {
		t.Fatalf("%s: %s", sql, c.Message)
	}
	return got
}

// onBoth is a connection to the node, and its like to PostgreSQL.
type onBoth struct{ ours, theirs *sqltest.Client }

// game plays transactions on both servers.
type game struct {
	t                    *testing.T
	payer, rival, holder onBoth
	commits              int
	excused              map[string]int
	round
}

// round is the state of one transaction.
type round struct {
	seed       int
	extended   bool // statements go by Parse, Bind and Execute
	releases   bool // the driver releases a savepoint after it has returned to it
	log        []string
	savepoints int
	hasRival   bool     // another transaction has committed since this one began
	wasStopped bool     // a statement has met a conflict or a timeout
	migrations []string // that PostgreSQL has yet to make
}

func newGame(t *testing.T, ours, theirs string) *game {
	dial := func() onBoth { return onBoth{dialForTold(t, ours), dialForTold(t, theirs)} }
	g := &game{t: t, payer: dial(), rival: dial(), holder: dial(), excused: map[string]int{}}
	g.mustAgree(g.rival, toldSchema)
	return g
}

func (g *game) fail(format string, args ...any) {
	g.t.Fatalf("seed %d:\n%s\n%s", g.seed, strings.Join(g.log, "\n"), fmt.Sprintf(format, args...))
}

func (g *game) mustAgree(who onBoth, sql string) {
	if ours, theirs := mustPlay(g.t, who.ours, sql), mustPlay(g.t, who.theirs, sql); !slices.Equal(ours, theirs) {
		g.fail("%s gives %q, and on PostgreSQL %q", sql, ours, theirs)
	}
}

func (g *game) play(seed int) {
	w := &scriptWriter{Rand: rand.New(rand.NewPCG(uint64(seed), 66)), seed: seed, isWhole: seed%3 == 0}
	g.round = round{seed: seed, extended: w.IntN(2) == 0, releases: w.IntN(3) > 0}
	g.mustAgree(g.holder, "BEGIN; SELECT id FROM vault FOR UPDATE")
	moves := w.transaction()
	var isPaid bool
	if w.isWhole {
		isPaid = g.playWhole(w, moves)
	} else if g.send(plain("BEGIN")) && g.playMoves(moves) {
		isPaid = g.send(plain("COMMIT"))
	} else {
		g.send(move{kind: hiddenMove, sql: "ROLLBACK"})
	}
	g.mustAgree(g.holder, "ROLLBACK")
	for _, sql := range g.migrations {
		mustPlay(g.t, g.rival.theirs, sql)
	}
	stored := mustPlay(g.t, g.rival.ours, fmt.Sprint("SELECT FROM payments WHERE ref = ", seed*1000+1))
	if isPaid != slices.Contains(stored, "SELECT 1") {
		g.fail("the application takes the payment for made: %v, but a look for it gives %q", isPaid, stored)
	} else if isPaid {
		g.commits++
	}
	g.mustAgree(g.rival, fmt.Sprintf(`SELECT ref, due::text FROM payments WHERE ref >= %d ORDER BY ref;
		SELECT id::text, n::text FROM counters ORDER BY 1`, seed*1000))
}

// playMoves reports whether the moves have ended without an exception in the application.
func (g *game) playMoves(moves []move) bool {
	for _, m := range moves {
		switch {
		case m.kind == rivalWrite:
			g.hasRival = true
			g.log = append(g.log, "rival: "+m.sql)
			g.mustAgree(g.rival, m.sql)
		case m.kind == migration:
			g.hasRival = true
			g.log = append(g.log, "rival: "+m.sql)
			mustPlay(g.t, g.rival.ours, m.sql)
			g.migrations = append(g.migrations, m.sql)
			g.excused[excuseMigration]++
		case m.kind == nestedBlock:
			g.playNested(m.inside)
		case m.kind == fetchMove && g.wasStopped:
			g.excused[excuseCursor]++
		case !g.send(m) && m.kind != hiddenMove:
			return false
		}
	}
	return true
}

func (g *game) playNested(moves []move) {
	g.savepoints++
	name := fmt.Sprint("s", g.savepoints)
	g.send(move{kind: hiddenMove, sql: "SAVEPOINT " + name})
	hasEndedWell := g.playMoves(moves)
	if !hasEndedWell {
		g.send(move{kind: hiddenMove, sql: "ROLLBACK TO " + name})
	}
	if hasEndedWell || g.releases {
		g.send(move{kind: hiddenMove, sql: "RELEASE " + name})
	}
}

// inMessages returns a move in the extended protocol, with no Sync.
func (m move) inMessages() string {
	return cmp.Or(m.wire, fmt.Sprintf(`Parse "" %q | Bind "" "" | Execute "" 0`, m.sql))
}

// send has the payer make a move on both servers, and reports whether it has got no error.
func (g *game) send(m move) bool {
	messages := asQuery(m.sql)
	if g.extended || m.wire != "" {
		messages = m.inMessages() + " | Sync"
	}
	ours := exchange(g.t, g.payer.ours, messages)
	g.log = append(g.log, fmt.Sprintf("payer: %s => %q", cmp.Or(m.sql, m.wire), ours))
	code := ours.failure()
	g.wasStopped = g.wasStopped || code == "40001" || code == "57014"
	if code == "40001" && g.hasRival && m.kind != hiddenMove { // so PostgreSQL is made to fail there too
		g.excused[excuseConflict]++
		messages = asQuery("DO $$BEGIN RAISE serialization_failure; END$$")
		if m.sql == "COMMIT" {
			messages = asQuery("ROLLBACK; DO $$BEGIN RAISE serialization_failure; END$$")
			ours = slices.Insert(ours, 0, "ROLLBACK")
		}
	}
	theirs := exchange(g.t, g.payer.theirs, messages)
	if m.kind == snapshotRead && g.hasRival && !slices.Equal(ours, theirs) {
		g.excused[excuseSnapshot]++
		ours, theirs = ours[len(ours)-2:], theirs[len(theirs)-2:] // the tag and the status
	}
	if !slices.Equal(ours, theirs) {
		g.fail("PostgreSQL answers %q; our message is %q", theirs, g.payer.ours.Message)
	}
	return code == ""
}

// flatten returns moves as they are sent before any answer has come.
func (g *game) flatten(moves []move) (flat []move) {
	for _, m := range moves {
		if m.kind == nestedBlock {
			flat = slices.Concat(flat, []move{plain("SAVEPOINT s")}, g.flatten(m.inside), []move{plain("RELEASE s")})
		} else {
			flat = append(flat, m)
		}
	}
	return flat
}

// playWhole sends a transaction at once. If it fails under a savepoint, the application returns to that and commits.
func (g *game) playWhole(w *scriptWriter, moves []move) (isPaid bool) {
	moves = moves[:min(len(moves), 2+w.IntN(4))] // a short one is likelier to be of a kind that can be shipped
	booking, again := w.booking()
	books := w.IntN(3) == 0
	if books {
		moves = slices.Insert(moves, 1, booking...)
	}
	var texts, pipeline []string
	for _, m := range slices.Concat([]move{plain("BEGIN")}, g.flatten(moves), []move{plain("COMMIT")}) {
		texts, pipeline = append(texts, m.sql), append(pipeline, m.inMessages())
	}
	messages := strings.Join(pipeline, " | ") + " | Sync"
	if !g.extended && !slices.Contains(texts, "") {
		messages = asQuery(strings.Join(texts, "; "))
	}
	ours, theirs := exchange(g.t, g.payer.ours, messages), exchange(g.t, g.payer.theirs, messages)
	g.log = append(g.log, fmt.Sprintf("payer: %s\n => %q", messages, ours))
	if slices.Equal(ours, theirs) {
		isPaid = ours.failure() == "" || g.send(plain("ROLLBACK TO s")) && g.send(plain("COMMIT"))
		if !isPaid {
			g.send(plain("ROLLBACK"))
		}
		if books {
			g.send(again)
		}
		return isPaid
	}
	// A run that guesses its way past one wait may be stopped by a timeout that is set later.
	timeouts := []string{"57014", "55P03"}
	isFirstAnswer := slices.Equal(ours, answers{"ERROR " + ours.failure(), "ready E"})
	if !isFirstAnswer || !slices.Contains(timeouts, ours.failure()) || !slices.Contains(timeouts, theirs.failure()) {
		g.fail("PostgreSQL answers %q; our message is %q", theirs, g.payer.ours.Message)
	}
	g.excused[excuseTimeout]++
	mustPlay(g.t, g.payer.theirs, "ROLLBACK")
	exchange(g.t, g.payer.ours, asQuery("ROLLBACK TO s"))
	return exchange(g.t, g.payer.ours, asQuery("COMMIT")).failure() == ""
}
