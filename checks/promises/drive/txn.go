package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast.test/promises/record"
)

// The ways to send a transaction.
const (
	batch      = "batch"      // BEGIN, the statements and COMMIT in one round trip
	steps      = "steps"      // each in a round trip of its own
	autocommit = "autocommit" // no BEGIN: the statements, then one Sync
)

// The ways in which a client spoils its own commit, shortly after sending it.
const (
	hangUp = iota + 1
	cancelRequest
	statementTimeout
)

// longer than the longest pause, so that what a node answers on waking is heard
const defaultTimeout = 15 * time.Second

// errRollBack, from a statement's reader, ends the transaction with ROLLBACK.
var errRollBack = errors.New("rolled back by the client")

type statement struct {
	sql  string
	args []any
	// read notes a complete result in the op. Its error says why no database could have answered so.
	read func(rows [][]string, affected int64) error
}

type txn struct {
	*record.Op
	statements []statement
	rollBack   bool
	begin      string        // default: BEGIN
	setting    time.Duration // of max_staleness, which a transaction that writes must ignore
	setLocal   bool          // make that setting inside the transaction
	mischief   int
	delay      time.Duration // of the mischief
	timeout    time.Duration // default: defaultTimeout
	conn       *conn         // default: one from the node's pool
}

func (r *run) newTxn(workload, style string) *txn {
	return &txn{Op: &record.Op{ID: r.opIDs.Add(1), Workload: workload, Style: style}}
}

func (t *txn) add(read func([][]string, int64) error, sql string, args ...any) {
	t.statements = append(t.statements, statement{sql, args, read})
}

func affects(want int) func([][]string, int64) error {
	return func(_ [][]string, affected int64) error {
		if affected != int64(want) {
			return fmt.Errorf("changed %d rows, not %d", affected, want)
		}
		return nil
	}
}

// numbers parses a result of so many bigint columns.
func numbers(rows [][]string, columns int) ([][]int64, error) {
	parsed := make([][]int64, len(rows))
	for i, row := range rows {
		if len(row) != columns {
			return nil, fmt.Errorf("a row of %d columns, not %d", len(row), columns)
		}
		for _, text := range row {
			n, err := strconv.ParseInt(text, 10, 64)
			if err != nil {
				return nil, err
			}
			parsed[i] = append(parsed[i], n)
		}
	}
	return parsed, nil
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func anyStyle(rng *rand.Rand) string { return oneOf(rng, batch, steps, autocommit) }

var stalenessBounds = []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second}

// allowStale turns a transaction that only reads into one with bounded staleness.
func (t *txn) allowStale(rng *rand.Rand, bound time.Duration) {
	if t.Style == autocommit && len(t.statements) > 1 {
		t.Style = batch
	}
	t.Staleness, t.setting, t.begin = bound, bound, "BEGIN READ ONLY"
	t.setLocal = t.Style != autocommit && rng.IntN(2) == 0
}

// vary gives the transaction, now and then, one of the twists that the interface allows.
func (r *run) vary(rng *rand.Rand, t *txn) {
	switch roll := rng.IntN(100); {
	case roll < 6 && t.Style != autocommit:
		t.rollBack = true
	case roll >= 90 && !r.isPostgres():
		t.begin = "BEGIN ISOLATION LEVEL READ COMMITTED"
	case !t.Writes() && roll < 35:
		t.allowStale(rng, oneOf(rng, stalenessBounds...))
	case !t.Writes() && roll < 60:
		t.begin = "BEGIN READ ONLY"
	case t.Writes() && roll < 15 && (t.Style != autocommit || len(t.statements) == 1):
		t.setting, t.setLocal = 5*time.Second, t.Style != autocommit
	case t.Writes() && roll < 21:
		t.mischief = oneOf(rng, hangUp, cancelRequest, statementTimeout)
		t.delay = time.Duration(1+rng.IntN(120)) * time.Millisecond
	}
}

// roundTrips groups the statements as the style says. The last group ends the transaction.
func (t *txn) roundTrips() [][]statement {
	if t.Style == autocommit {
		return [][]statement{t.statements}
	}
	all := []statement{{sql: cmp.Or(t.begin, "BEGIN")}}
	if t.setLocal {
		all = append(all, statement{sql: fmt.Sprintf("SET LOCAL regionfast.max_staleness = '%s'", interval(t.setting))})
	}
	all = append(append(all, t.statements...), statement{sql: "COMMIT"})
	if t.rollBack {
		all[len(all)-1].sql = "ROLLBACK"
	}
	if t.Style == batch {
		return [][]statement{all}
	}
	return slices.Collect(slices.Chunk(all, 1))
}

// attempt runs the transaction once through the node, and records it.
func (r *run) attempt(t *txn, node *Node) record.Outcome {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(t.timeout, defaultTimeout))
	defer cancel()
	from := node.pool
	if !t.Writes() && !t.Final && (r.StandbyReads == "all" || r.StandbyReads == "stale" && t.Staleness > 0) {
		from = node.standby
	}
	if r.isPostgres() {
		t.setting, t.setLocal = 0, false
	}
	t.Node, t.Start, t.Outcome = node.Name, r.Now(), record.Aborted
	c, err := t.connect(ctx, from)
	if err == nil {
		t.Start = r.Now()
		t.Outcome, err = t.execute(ctx, c)
	}
	t.End = r.Now()
	if c != nil {
		if t.mischief == cancelRequest {
			c.close() // the request may still be on its way
		} else {
			from.put(c, err)
		}
	}

	if err != nil {
		t.Error = err.Error()
	}
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		t.Code = pgErr.Code
	}
	if t.Code == "23514" && slices.ContainsFunc(t.Moves, func(m record.Amount) bool { return m.Amount < 0 }) {
		t.Declined = true
	}
	t.Steps = slices.DeleteFunc(t.Steps, func(s record.Step) bool { return s.Append == 0 && s.List == nil }) // never answered
	r.Recorder.Op(t.Op)
	return t.Outcome
}

// connect returns a connection that needs no round trip but the transaction's own.
func (t *txn) connect(ctx context.Context, from *pool) (c *conn, err error) {
	if c = t.conn; c == nil {
		if c, err = from.get(ctx); err != nil {
			return nil, err
		}
	}
	var staleness, timeout time.Duration
	if !t.setLocal {
		staleness = t.setting
	}
	if t.mischief == statementTimeout {
		timeout = t.delay
	}
	if err = c.configure(ctx, staleness, timeout); err != nil {
		return c, err
	}
	return c, c.prepare(ctx, t.statements)
}

func (t *txn) execute(ctx context.Context, c *conn) (record.Outcome, error) {
	trips := t.roundTrips()
	for i, trip := range trips {
		committing := i == len(trips)-1 && !t.rollBack
		if committing && t.mischief == hangUp {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, t.delay)
			defer cancel()
		}
		if committing && t.mischief == cancelRequest {
			defer time.AfterFunc(t.delay, func() { c.CancelRequest(ctx) }).Stop()
		}
		results, err := c.send(ctx, trip)
		for j, result := range results {
			if trip[j].read == nil {
				continue
			}
			if wrong := trip[j].read(textRows(result), result.CommandTag.RowsAffected()); wrong == errRollBack {
				return record.Aborted, wrong
			} else if wrong != nil {
				t.Garbled = fmt.Sprintf("%.80s %.200s: %v", trip[j].sql, fmt.Sprint(trip[j].args), wrong)
			}
		}
		switch answered := len(results) == len(trip); {
		case c.unreplicated:
			return record.Unknown, errors.New("stopped waiting for the standbys")
		case committing && answered && results[len(results)-1].CommandTag.String() == "COMMIT":
			return record.Committed, nil
		case err != nil:
			return outcomeOf(err, committing), err
		case committing && t.Style == autocommit:
			return record.Committed, nil
		}
	}
	return record.Aborted, errRollBack
}

// outcomeOf says what an error tells of its transaction, as the documents promise.
func outcomeOf(err error, commitSent bool) record.Outcome {
	pgErr, ok := errors.AsType[*pgconn.PgError](err)
	switch {
	case !ok || cmp.Or(pgErr.SeverityUnlocalized, pgErr.Severity) != "ERROR": // the connection is lost
		if commitSent {
			return record.Unknown
		}
	case pgErr.Code == "40003":
		return record.Unknown
	case pgErr.Code == "23505" && pgErr.ConstraintName == "idempotency_key":
		return record.Duplicate
	}
	return record.Aborted
}
