// Package audit keeps the audit log, which is the table regionfast.audit_log. Entries reach it in two ways:
//
//	a change of schema, privileges, settings or rows --Put--> its own transaction: both commit, or neither
//	a login, a refusal, an operator's command --Queue.Add--> the node's log at once, and the table soon after
//
// The second kind cannot wait for a commit, since an operator must be able to log in to a cluster that has no majority.
package audit

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/logqueue"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// Kind says what an entry is about.
type Kind string

// The kinds.
const (
	Login        Kind = "login"
	LoginRefused Kind = "login refused"
	Denied       Kind = "denied" // for want of a privilege
	Schema       Kind = "schema"
	Privileges   Kind = "privileges"
	Setting      Kind = "setting"
	Write        Kind = "write"
	Operator     Kind = "operator"
	Lost         Kind = "lost" // stands for entries that the queue had no room for, or that came too fast
)

// Entry is a row of the log. A field that is empty becomes NULL.
type Entry struct {
	Node     base.NodeID // that made the entry
	At       time.Time   // by that node's wall clock
	Kind     Kind
	Role     string // as it logged in, or the name in an operator's certificate
	Client   string // its address and port
	Database string
	PID      uint32 // of the session

	Command    string    // such as "UPDATE", or "drain"
	Detail     string    // the table that was written, what was changed, or why it was refused
	Statement  string    // as the client sent it
	Parameters []*string // of the statement; nil stands for NULL
}

// maxChars bounds each text of an entry.
const maxChars = 8192

// text makes a value of anything that a stranger may have sent, such as the name of a role.
func text(s string) types.Value {
	if s == "" {
		return types.Null
	}
	return types.NewString(Printable(s))
}

func textList(texts []*string) types.Value {
	if len(texts) == 0 {
		return types.Null
	}
	list := make([]types.Value, len(texts))
	for i, p := range texts {
		list[i] = types.Null
		if p != nil {
			list[i] = types.NewString(Printable(*p))
		}
	}
	return types.NewList(list)
}

func (e *Entry) row() kv.Pair {
	pid := types.Null
	if e.PID != 0 {
		pid = types.NewInt(int64(e.PID))
	}
	values := []types.Value{
		types.NewInt(int64(e.Node)), types.NewTimestamptz(e.At), types.NewInt(rand.Int64()),
		text(string(e.Kind)), text(e.Role), text(e.Client), text(e.Database), pid,
		text(e.Command), text(e.Detail), text(e.Statement), textList(e.Parameters),
	}
	table := catalog.AuditLog
	return kv.Pair{Key: base.Key(table.AppendRowKey(nil, values)), Row: table.AppendRow(nil, values)}
}

// Printable returns a text as an entry stores it.
func Printable(s string) string {
	s = strings.ToValidUTF8(s[:min(len(s), 4*maxChars)], "\uFFFD")
	return types.FirstChars(strings.ReplaceAll(s, "\x00", "\uFFFD"), maxChars)
}

// Put writes an entry as a part of a transaction, and returns its key.
func Put(txn kv.Txn, e Entry) base.Key {
	row := e.row()
	txn.Put(row.Key, row.Row)
	return row.Key
}

// Reword replaces the statement and the parameters of some entries. It calls parameters, unless that is nil, for each.
// It passes over those that have been rolled back.
func Reword(ctx context.Context, txn kv.Txn, keys []base.Key, statement string, parameters func() []*string) error {
	table := catalog.AuditLog
	for some := range slices.Chunk(keys, maxBatch) {
		ops := make([]kv.Op, len(some))
		for i, key := range some {
			ops[i] = kv.Op{Kind: kv.Get, Key: key}
		}
		if err := txn.Do(ctx, ops); err != nil {
			return err
		}
		for _, op := range ops {
			if op.Row == nil {
				continue
			}
			values, err := table.Values(op.Key, op.Row)
			if err != nil {
				return err
			}
			values[table.Named("statement")] = text(statement)
			values[table.Named("parameters")] = types.Null
			if parameters != nil {
				values[table.Named("parameters")] = textList(parameters())
			}
			txn.Put(op.Key, table.AppendRow(nil, values))
		}
	}
	return nil
}

// The queue holds at most maxQueued entries, and one transaction writes at most maxBatch.
const (
	maxQueued = 8192 / 3 * 4 // a quarter is for the roles that make few
	maxBatch  = 512
)

// Queue writes entries that belong to no transaction.
type Queue struct {
	db      kv.DB
	log     *slog.Logger
	rows    chan kv.Pair
	flushes chan flush
	used    atomic.Bool  // something has been queued or counted
	dropped atomic.Int64 // refused logins, since the last entry of the kind Lost

	refusals Refusals
	shares   shares
}

// NewQueue returns a queue, which holds its entries until Run is called.
func NewQueue(db kv.DB, log *slog.Logger) *Queue {
	return &Queue{db: db, log: log, rows: make(chan kv.Pair, maxQueued), flushes: make(chan flush)}
}

// Add never waits.
func (q *Queue) Add(e Entry) {
	const maxQueuedChars = 1024 // anybody can make these entries, and they wait in memory
	q.used.Store(true)
	for _, field := range []*string{&e.Role, &e.Database, &e.Detail, &e.Statement} {
		*field = types.FirstChars(Printable(*field), maxQueuedChars)
	}
	if e.Kind == LoginRefused {
		e.Role = firstBytes(e.Role, maxNameBytes)
		e.Database = firstBytes(e.Database, maxNameBytes)
		e.Detail = firstBytes(e.Detail, maxReasonBytes)
	}
	e.Parameters = nil
	row := e.row()
	var fits, quiet bool
	if e.Kind == LoginRefused {
		fits = q.refusals.Admit(e.Client, e.At)
	} else {
		fits, quiet = q.shares.take(&e, len(row.Key)+len(row.Row))
	}
	if !fits {
		q.leaveOut(&e)
		return
	}
	q.Print(&e)
	if !quiet && len(q.rows) >= maxQueued/4*3 { // a flood must not push out what others do meanwhile
		q.leaveOut(&e)
		return
	}
	select {
	case q.rows <- row:
	default:
		q.leaveOut(&e)
	}
}

// Charge takes an entry that a transaction is to write from its role's share, and reports whether it fits.
func (q *Queue) Charge(e Entry) bool {
	row := e.row()
	fits, _ := q.shares.take(&e, len(row.Key)+len(row.Row))
	return fits
}

// ChargeOrCount is Charge for an entry that is left out if it does not fit.
func (q *Queue) ChargeOrCount(e Entry) bool {
	fits := q.Charge(e)
	if !fits {
		q.leaveOut(&e)
	}
	return fits
}

// Print writes an entry to the node's own log only.
func (q *Queue) Print(e *Entry) {
	q.log.Info(logqueue.AuditMessage, "kind", e.Kind, "role", e.Role, "client", e.Client, "command", e.Command, "detail", e.Detail)
}

// leaveOut counts an entry that will not be in the table. A stranger's name is only a claim, so it is not kept.
func (q *Queue) leaveOut(e *Entry) {
	q.used.Store(true)
	if e.Kind == LoginRefused {
		q.dropped.Add(1)
	} else {
		q.shares.count(e)
	}
}

// Run writes the entries until ctx ends. stamp completes an entry with the node and its time.
func (q *Queue) Run(ctx context.Context, stamp func(Entry) Entry) {
	const countEvery = 2 * time.Second
	count := time.NewTicker(countEvery)
	defer count.Stop()
	countRoles := time.NewTicker(5 * countEvery) // less often, as there are more of them
	defer countRoles.Stop()
	for {
		var batch []kv.Pair
		select {
		case <-ctx.Done():
			return
		case first := <-q.rows:
			batch = append(batch, first)
		case <-count.C:
			batch = q.rowsOf(q.takeDropped(), stamp)
		case <-countRoles.C:
			batch = q.rowsOf(q.shares.takeCounts(stamp(Entry{}).At), stamp)
		case f := <-q.flushes:
			for some := range slices.Chunk(q.fill(f.counts, len(f.counts)+maxQueued), maxBatch) {
				q.write(ctx, some)
			}
			close(f.done)
		}
		if len(batch) > 0 {
			q.write(ctx, q.fill(batch, maxBatch))
		}
	}
}

// flush asks Run to write all that is queued, and some counts.
type flush struct {
	counts []kv.Pair
	done   chan struct{}
}

// Flush waits until the table has all that has been queued or counted, or ctx ends. The node's log has it in any case.
func (q *Queue) Flush(ctx context.Context, stamp func(Entry) Entry) {
	if !q.used.Load() {
		return
	}
	counts := append(q.takeDropped(), q.shares.takeCounts(stamp(Entry{}).At)...)
	f := flush{q.rowsOf(counts, stamp), make(chan struct{})}
	select {
	case q.flushes <- f:
	case <-ctx.Done():
	}
	select {
	case <-f.done:
	case <-ctx.Done():
	}
}

// fill adds queued rows to a batch, up to some length.
func (q *Queue) fill(batch []kv.Pair, length int) []kv.Pair {
	for len(q.rows) > 0 && len(batch) < length {
		batch = append(batch, <-q.rows)
	}
	return batch
}

func (q *Queue) takeDropped() []Entry {
	if n := q.dropped.Swap(0); n > 0 {
		return []Entry{{Kind: Lost, Detail: fmt.Sprintf("%d entries are not in this table", n)}}
	}
	return nil
}

// rowsOf completes some counts, and prints them too.
func (q *Queue) rowsOf(counts []Entry, stamp func(Entry) Entry) (rows []kv.Pair) {
	for _, lost := range counts {
		lost = stamp(lost)
		q.Print(&lost)
		rows = append(rows, lost.row())
	}
	return rows
}

// write keeps trying. The keys are fixed, so a commit whose outcome is unknown can be repeated.
func (q *Queue) write(ctx context.Context, batch []kv.Pair) {
	for ctx.Err() == nil {
		try, cancel := context.WithTimeout(ctx, 10*time.Second)
		txn := q.db.Begin(kv.Options{})
		for _, row := range batch {
			txn.Put(row.Key, row.Row)
		}
		err := txn.Commit(try)
		txn.Rollback()
		cancel()
		if err == nil {
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(500 * time.Millisecond):
		}
	}
}
