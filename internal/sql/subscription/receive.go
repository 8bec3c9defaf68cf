package subscription

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"regionfast/internal/base/sleep"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// This file reads the slot, and tells the source what is committed.

const (
	// confirmEvery is how often the source is told the position, well within its wal_sender_timeout.
	confirmEvery = 100 * time.Millisecond
	// sourceTimeout is how long the source may be silent. It is PostgreSQL's wal_receiver_timeout.
	sourceTimeout = time.Minute
	// While tables are closed for a transaction's parts, a source that is silent for probeAfter must take a new connection
	// within probeTimeout. That is ten trips across the WAN, and opens the tables within 10 s of the loss of its region.
	probeAfter, probeTimeout = time.Second, 3 * time.Second
	// queueLength is how many transactions may wait: over a second of all that PostgreSQL can commit.
	queueLength = 1 << 16
)

// follow applies the source's changes, until something fails.
func (w *worker) follow(ctx context.Context, at position) error {
	from, confirmed, err := w.connectToSlot(ctx, &at)
	if err != nil {
		return err
	}
	defer from.close()
	roots, err := from.roots(ctx)
	if err != nil {
		return err
	}
	publications := quotedList(w.def.Publications)
	again, markers := overlapOf(at, confirmed), w.def.markersAfter(at)
	if publications != at.Publications {
		if err := from.checkFormerOverlap(ctx, at, again); err != nil {
			return err
		}
		again = &overlap{start: at.LSN, end: at.LSN, passed: true}
	}
	// The position must come to have a last transaction that this stream can show again, and that follows every copy.
	var own marker
	if publications != at.Publications || len(markers) == 0 && at.Last.End < w.def.copiedUpTo() {
		if own, err = from.writeMarker(ctx); err != nil {
			return err
		}
		markers = append(markers, own)
	}
	if err := from.startStream(ctx, w.def.Slot, publications, again.start); err != nil {
		return err
	}
	session, err := w.openSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	w.show(func(c *claim) { c.PID = session.ID() })
	w.log.Info("a subscription is following its publisher", "from", at.LSN)

	q := &queue{waiting: make(chan *transaction, queueLength)}
	q.committed.Store(uint64(at.LSN))
	r := &receiver{
		worker: w, from: from, queue: q, queued: at.LSN, overlap: again, markers: markers,
		idleFrom: own.Before, roots: roots, relations: map[uint32]*relation{}, heard: time.Now(),
	}
	a := &applier{worker: w, session: session, queue: q, publications: publications, at: at}
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context) error{r.run, a.run} {
		group.Go(func() error { return w.Contain("following a subscription", func() error { return run(ctx) }) })
	}
	return group.Wait()
}

func quotedList(names []string) string { return list(names, catalog.QuoteAlways) }

// pluginOptions returns the names and values that pgoutput takes. Before version 14 it has no option for messages, and
// sends a marker's transaction anyway.
func (s source) pluginOptions(publications string) [][2]string {
	options := [][2]string{{"proto_version", "1"}, {"publication_names", publications}}
	var major int
	_, _ = fmt.Sscanf(s.ParameterStatus("server_version"), "%d", &major) // every server reports it
	if major >= 14 {
		options = append(options, [2]string{"messages", "true"})
	}
	return options
}

func (s source) startStream(ctx context.Context, slot, publications string, start lsn) error {
	arguments := list(s.pluginOptions(publications), func(o [2]string) string { return o[0] + " " + literal(o[1]) })
	err := pglogrepl.StartReplication(ctx, s.PgConn, catalog.QuoteAlways(slot), start,
		pglogrepl.StartReplicationOptions{PluginArgs: []string{arguments}})
	return sourceError(ctx, "could not start WAL streaming", err)
}

// sendStatus also has reading end when the next status is due.
func (s source) sendStatus(ctx context.Context, status pglogrepl.StandbyStatusUpdate) error {
	now, socket := time.Now(), s.Conn()
	err := errors.Join(socket.SetWriteDeadline(now.Add(sourceTimeout)), socket.SetReadDeadline(now.Add(confirmEvery)))
	if err != nil {
		return err
	}
	return pglogrepl.SendStandbyStatusUpdate(ctx, s.PgConn, status)
}

var errStreamEnded = errors.New("the publisher has ended the stream")

// queue is all that the receiver and the applier share.
type queue struct {
	waiting   chan *transaction
	weight    atomic.Int64  // of what waits
	committed atomic.Uint64 // the LSN of the position
}

// transaction is one of the source's, or a part of a large one. One with no commit only moves the position.
type transaction struct {
	commit    lsn
	end       lsn // zero if another part follows
	earlier   int // how many changes its earlier parts have
	changes   []change
	weight    int
	sent      time.Time
	committed time.Time
	marked    lsn // the From of the marker that it is, if any
}

// change is one row's, or a TRUNCATE.
type change struct {
	relation *relation
	old, new tuple // an insert has no old one, and a delete no new one. Only the identity of the old one counts.
	lacksOld bool  // it is an update whose new row stands in for the old one

	truncated []*relation
	restart   bool // RESTART IDENTITY
}

type tuple = []*pglogrepl.TupleDataColumn

// tupleOf is never nil, since that stands for no row. A table may have no columns.
func tupleOf(data *pglogrepl.TupleData) tuple {
	if data.Columns == nil {
		return tuple{}
	}
	return data.Columns
}

// emptyInsertBytes is the length of an insert with no columns, which pglogrepl takes for one byte too short.
const emptyInsertBytes = 8

// receiver turns the slot's messages into transactions.
type receiver struct {
	*worker
	from      source
	queue     *queue
	overlap   *overlap
	markers   awaitedMarkers
	idleFrom  lsn // below it, only a transaction moves the position
	roots     map[uint32]*root
	relations map[uint32]*relation
	open      *transaction
	queued    lsn // the end of the last transaction
	queuedAt  time.Time
	reached   lsn // what the source has said that it has sent, outside a transaction

	sent, heard, confirmed, probed time.Time
}

func (r *receiver) run(ctx context.Context) error {
	const what = "could not receive data from WAL stream"
	for {
		if err := r.confirm(ctx); err != nil {
			return err
		} else if err := r.passIdle(ctx); err != nil {
			return err
		}
		message, err := r.from.ReceiveMessage(context.Background()) // confirm has set a deadline
		switch m := message.(type) {
		case *pgproto3.CopyData:
			r.heard = time.Now()
			if err := r.take(ctx, m.Data); err != nil {
				return err
			}
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(m)
		case *pgproto3.NoticeResponse:
			if m.Routine == "LoadPublications" { // PostgreSQL 18 only warns of a missing one, and leaves its changes out
				return sqlerr.New(sqlerr.UndefinedObject, "the publisher would leave changes out: %s", m.Message)
			}
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = errStreamEnded
		}
		if err != nil && (!errors.Is(err, os.ErrDeadlineExceeded) || time.Since(r.heard) > sourceTimeout) {
			return sourceError(ctx, what, err)
		} else if err != nil && r.keepsWritersWaiting() {
			if err := r.probe(ctx); err != nil {
				return err
			}
		}
	}
}

// keepsWritersWaiting reports whether the source has fallen silent amid a transaction whose parts have closed tables.
func (r *receiver) keepsWritersWaiting() bool {
	isSilent := time.Since(r.heard) > probeAfter && time.Since(r.probed) > probeAfter
	return isSilent && r.open != nil && len(withheldBy(r.meta.ID, r.scope().Snapshot)) > 0
}

// probe fails if the source cannot be reached. Its silence alone proves nothing, since it may be decoding a long run of
// changes that are not published. A refusal shows that it is there.
func (r *receiver) probe(ctx context.Context) error {
	config, err := parseConnection(r.def.Connection)
	if err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := pgconn.ConnectConfig(limited, config)
	r.probed = time.Now()
	if err == nil {
		source{conn}.close()
	} else if _, isRefusal := errors.AsType[*pgconn.PgError](err); !isRefusal {
		return sourceError(ctx, "the publisher has fallen silent amid a large transaction", err)
	}
	return nil
}

// confirm tells the source the committed position, if that is due.
func (r *receiver) confirm(ctx context.Context) error {
	now := time.Now()
	if now.Sub(r.confirmed) < confirmEvery {
		return nil
	} else if err := ctx.Err(); err != nil {
		return err
	}
	r.confirmed = now
	r.show(func(c *claim) { c.Received, c.Sent, c.Heard = r.queued, r.sent, r.heard })
	status := pglogrepl.StandbyStatusUpdate{ReplyRequested: !r.overlap.passed || now.Sub(r.heard) > sourceTimeout/6}
	if r.overlap.passed { // or else the slot might move past a fork
		status.WALWritePosition = lsn(r.queue.committed.Load())
	}
	return sourceError(ctx, "could not send data to WAL stream", r.from.sendStatus(ctx, status))
}

// passIdle moves the position past log that has nothing for the subscription, so that the source can discard it.
func (r *receiver) passIdle(ctx context.Context) error {
	if r.open != nil || r.reached <= r.queued || r.reached < r.idleFrom || time.Since(r.queuedAt) < confirmEvery {
		return nil
	}
	return r.enqueue(ctx, &transaction{end: r.reached})
}

// enqueue waits while a whole batch is waiting already.
func (r *receiver) enqueue(ctx context.Context, t *transaction) error {
	for r.queue.weight.Load() >= batchWeight || len(r.queue.waiting) == queueLength {
		if err := errors.Join(sleep.For(ctx, confirmEvery/20), r.confirm(ctx)); err != nil {
			return err
		}
		r.heard = time.Now()
	}
	t.sent = r.sent
	r.queued, r.queuedAt = max(r.queued, t.end), time.Now()
	r.queue.weight.Add(int64(t.weight))
	r.queue.waiting <- t
	return nil
}

func (r *receiver) take(ctx context.Context, data []byte) error {
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		r.sent = keepalive.ServerTime
		if err != nil || r.open != nil {
			return err
		}
		r.reached = keepalive.ServerWALEnd
		return cmp.Or(r.overlap.reach(r.reached), r.markers.reach(r.reached))
	}
	record, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	r.sent = record.ServerTime
	if len(record.WALData) == emptyInsertBytes && record.WALData[0] == byte(pglogrepl.MessageTypeInsert) {
		record.WALData = append(slices.Clip(record.WALData), 0)
	}
	message, err := pglogrepl.Parse(record.WALData)
	if err != nil {
		return err
	}
	var c change
	switch m := message.(type) {
	case *pglogrepl.BeginMessage:
		r.open = &transaction{commit: m.FinalLSN, committed: m.CommitTime}
		r.open.marked, err = r.markers.begin(m)
		return cmp.Or(r.overlap.begin(m), err)
	case *pglogrepl.CommitMessage:
		return r.commit(ctx, m.TransactionEndLSN)
	case *pglogrepl.RelationMessage:
		r.relations[m.RelationID] = &relation{RelationMessage: m, root: r.roots[m.RelationID]}
		return nil
	case *pglogrepl.InsertMessage:
		c = change{relation: r.relations[m.RelationID], new: tupleOf(m.Tuple)}
	case *pglogrepl.DeleteMessage:
		c = change{relation: r.relations[m.RelationID], old: tupleOf(m.OldTuple)}
	case *pglogrepl.UpdateMessage:
		c = updateOf(r.relations[m.RelationID], m)
	case *pglogrepl.TruncateMessage:
		c.restart = m.Option&pglogrepl.TruncateOptionRestartIdentity != 0
		for _, id := range m.RelationIDs {
			c.truncated = append(c.truncated, r.relations[id])
		}
	default:
		return nil
	}
	return r.add(ctx, c)
}

var errOutOfOrder = sqlerr.New(sqlerr.ProtocolViolation, "the publisher has sent a message out of order")

func (r *receiver) commit(ctx context.Context, end lsn) error {
	t := r.open
	if t == nil {
		return errOutOfOrder
	}
	r.open = nil
	if len(t.changes) == 0 && t.earlier == 0 && t.marked == 0 { // the source may lose this one, and no harm is done
		r.reached = max(r.reached, end)
		return nil
	}
	t.end = end
	return r.enqueue(ctx, t)
}

func (r *receiver) add(ctx context.Context, c change) error {
	t := r.open
	if t == nil || c.relation == nil && c.truncated == nil {
		return errOutOfOrder
	} else if err := r.overlap.change(); err != nil {
		return err
	}
	t.changes = append(t.changes, c)
	t.weight += c.weight()
	if t.weight < batchWeight {
		return nil
	}
	r.open = &transaction{commit: t.commit, committed: t.committed, earlier: t.earlier + len(t.changes)}
	return r.enqueue(ctx, t)
}

// updateOf completes an update. The source sends the old row only if it must, and leaves large values that have not
// changed out of the new one. The old one may have them: see identity.go.
func updateOf(r *relation, m *pglogrepl.UpdateMessage) change {
	c := change{relation: r, old: tupleOf(m.NewTuple), new: tupleOf(m.NewTuple), lacksOld: m.OldTuple == nil}
	if c.lacksOld {
		return c
	}
	c.old = tupleOf(m.OldTuple)
	for i, value := range c.new {
		if isUnchanged(value) && c.old[i].DataType == pglogrepl.TupleDataTypeText {
			c.new[i] = c.old[i]
		}
	}
	return c
}
