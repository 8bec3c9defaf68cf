package session

import (
	"context"
	"maps"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sequence"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file has the SQL functions on sequences. Package sequence hands out the values.

// draws takes values from sequences for a session, and remembers them for currval and lastval.
type draws struct {
	s         *Session
	drawn     sequence.Drawn
	drawing   sequence.Drawing
	unsettled base.Timestamp // for settleDraws, from the transactions that have ended
}

// onDraws makes a method of draws the body of a SQL function.
func onDraws(eval func(*draws, []types.Value) (types.Value, error)) sessionFunc {
	return func(s *Session, args []types.Value) (types.Value, error) { return eval(&s.draws, args) }
}

func init() {
	onSequence := func(name string, args []*types.Type, eval func(*draws, *catalog.Table, []types.Value) (int64, error)) builtin.Func {
		return function(name, builtin.Volatile, types.Int8, args, func(s *Session, args []types.Value) (types.Value, error) {
			table, err := s.draws.sequenceByOID(args[0])
			if err != nil {
				return types.Null, err
			} else if s.txn.readOnly && name != "currval" && s.schema.allTemporary(table) {
				return types.Null, sqlerr.Unsupported("%s() of a temporary sequence in a read-only transaction", name)
			} else if (s.txn.readOnly || s.asOf() != 0) && name != "currval" {
				return types.Null, sqlerr.New(sqlerr.ReadOnlySQLTransaction, "cannot execute %s() in a read-only transaction", name)
			} else if err := s.login.permitSequence(name, table); err != nil {
				return types.Null, err
			}
			n, err := eval(&s.draws, table, args[1:])
			return types.NewInt(n), err
		})
	}
	builtin.Register(
		onSequence("nextval", of(types.RegClass), (*draws).nextval),
		onSequence("currval", of(types.RegClass), (*draws).currval),
		onSequence("setval", of(types.RegClass, types.Int8), (*draws).setval),
		onSequence("setval", of(types.RegClass, types.Int8, types.Bool), (*draws).setval),
		function("pg_sequence_last_value", builtin.Volatile, types.Int8, of(types.RegClass), onDraws((*draws).lastValue)),
		function("lastval", builtin.Volatile, types.Int8, nil, onDraws((*draws).lastval)),
	)
}

func (d *draws) sequenceByOID(oid types.Value) (*catalog.Table, error) {
	s := d.s
	table := catalog.Get[*catalog.Table](s.pin.Snapshot(), catalog.ID(oid.Int()))
	here := catalog.Scope{Snapshot: s.pin.Snapshot(), DatabaseID: s.database}
	if table == nil || table.Kind != catalog.Sequence || here.IsElsewhere(table.ID) {
		return nil, sqlerr.New(sqlerr.WrongObjectType, "%q is not a sequence", types.RegClass.Format(&s.env, oid))
	}
	return table, nil
}

func (d *draws) lastval([]types.Value) (types.Value, error) {
	table := catalog.Get[*catalog.Table](d.s.pin.Snapshot(), d.drawn.Latest)
	if table == nil {
		return types.Null, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "lastval is not yet defined in this session")
	}
	return types.NewInt(d.drawn.Current[table.ID]), d.s.login.permitSequence("currval", table)
}

// lastValue is pg_sequence_last_value, which is NULL until a value has been drawn.
func (d *draws) lastValue(args []types.Value) (types.Value, error) {
	table, err := d.sequenceByOID(args[0])
	if err != nil {
		return types.Null, err
	}
	if err := d.s.login.permitSequence("currval", table); err != nil { // the two need the same privileges
		return types.Null, err
	}
	last, called, err := d.s.SequenceState(table)
	if err != nil || !called {
		return types.Null, err
	}
	return types.NewInt(last), nil
}

func (d *draws) nextval(table *catalog.Table, _ []types.Value) (n int64, err error) {
	if table.Sequence.Doubted || table.Closed() || d.s.replication.isWithheld(table) {
		return 0, catalog.ErrClosed
	}
	if committed := d.alteredSequence(table); committed != nil {
		n, err = d.drawAltered(table, committed)
	} else {
		n, err = d.drawNext(table)
	}
	if err != nil {
		return 0, err
	}
	d.drawn.SetCurrent(table.ID, n)
	d.drawn.Latest = table.ID
	return n, nil
}

// drawNext takes a sequence's next value. The wait for a block does not count against a speculative run's time.
func (d *draws) drawNext(table *catalog.Table) (n int64, err error) {
	s := d.s
	if pausedAt, paused := s.runner.pauseClock(); paused {
		defer s.runner.resumeClock(pausedAt)
	}
	s.runner.queueing.Deadline.NoteWork()
	defer s.runner.queueing.Deadline.NoteAnswer()
	key := table.SequenceKey()
	era, err := d.eraOf(table, key)
	if err != nil {
		return 0, err
	}
	if table.Sequence.Cache <= 1 && !s.schema.allTemporary(table) { // no other session draws from a temporary one
		n, err = d.drawInOrder(table, era)
	} else if earlier, ok := d.drawn.Redraw(key, era); ok {
		n = earlier
	} else {
		var last sequence.Position
		last.Last, last.Called = d.drawn.Current[table.ID]
		n, err = s.engine.sequences.Next(s.env.Context, &s.pin, table, last)
	}
	if err == nil && s.runner.isOneShot() {
		d.drawn.Keep(key, era, n)
	}
	return n, err
}

// eraOf returns a sequence's era. An outdated one does no harm, unless it lets an earlier run's values be used.
func (d *draws) eraOf(table *catalog.Table, key base.Key) (sequence.Era, error) {
	s := d.s
	if d.drawn.HasSpare(key) {
		return s.engine.sequences.ConfirmedEra(s.env.Context, &s.pin, table)
	}
	return s.engine.sequences.Era(table), nil
}

// drawInOrder is drawNext under CACHE 1. A run cannot simply have the values of an earlier one, which may have lost to
// a transaction with higher ones.
func (d *draws) drawInOrder(table *catalog.Table, era sequence.Era) (_ int64, err error) {
	s := d.s
	if spare := d.drawn.TakeSpare(table.SequenceKey(), era); len(spare) > 0 {
		s.engine.sequences.GiveBack(table, era, spare)
	}
	if err := s.locks.PassGatesOfPartitions(); err != nil {
		return 0, err
	}
	txn := s.Txn() // whose commit waits for the value's time
	s.batch.noteMark()
	call := sequence.Call{Pin: &s.pin, Table: table, Drawing: &d.drawing, Seen: s.locks.DrawAbove()}
	call.Returned = s.runner.wasReturned()
	if s.runner.isOneShot() {
		call.Ticket = s.runner.ticket
	}
	value, exact, err := s.engine.sequences.NextExactly(s.env.Context, call, txn, &s.txn.stamp)
	if err == nil && !exact {
		value, err = d.drawUnderLocks(txn, call)
	} else if err == nil {
		s.runner.noteExact()
		d.drawing.Unsettle(value.Behind) // a transaction that fails has no commit to wait for that
	}
	switch {
	case err != nil:
		return 0, err
	case value.Scheduled:
		txn.DrewInTick(table.SequenceKey(), value.Tick)
	default:
		txn.Drew(table.SequenceKey(), value.Behind)
	}
	return value.Number, nil
}

func (d *draws) drawUnderLocks(txn kv.DrawOrder, call sequence.Call) (sequence.Value, error) {
	s := d.s
	s.runner.Asked() // first, so that the locks and the sequence share one trip to the witnesses
	if err := txn.HoldRows(s.env.Context); err != nil {
		return sequence.Value{}, err
	}
	seen, err := txn.Newest(s.env.Context)
	if err != nil {
		return sequence.Value{}, err
	}
	call.Seen = max(call.Seen, seen)
	call.Gateway = s.origin.nodeStarted
	if s.runner.member != nil {
		d.drawing.Repeats = true
		d.drawing.Stall = s.runner.member.Stall
	}
	return s.engine.sequences.NextInOrder(s.env.Context, call)
}

// endDrawing comes before anything that may wait for another transaction, or that the client can tell the time of. So
// only a run of INSERTs that the client has sent together shares its trips from one statement to the next. A member of
// a group waits for nobody whose rows it does not see.
func (d *draws) endDrawing() {
	if d.s.runner.member == nil {
		d.drawing.End()
	}
}

// maxSettling is well over the 1.2 s that a value's time can lie ahead. Only a node that has lost the time waits so long.
const maxSettling = 3 * time.Second

// settleDraws comes before a batch's answers, so that whatever another client draws after those is higher. With
// settings.OrderOpenDraws off, it waits only once the transaction has ended, and a commit has waited already.
func (d *draws) settleDraws() {
	t := &d.s.txn
	if d.s.settings.current.UnorderedOpenDraws && t.open && !t.failed && t.number == 0 && d.unsettled == 0 {
		return
	}
	if until := max(d.unsettled, d.drawing.TakeUnsettled()); until != 0 {
		d.unsettled = 0
		ctx, cancel := context.WithTimeout(d.s.presence.parent, maxSettling) // a batch that is cancelled has answers too
		defer cancel()
		_ = d.s.engine.config.Cluster.AwaitPast(ctx, until) // after maxSettling it is past, though this node cannot tell
	}
}

// ownPosition is where a sequence is for a transaction that has altered it, and then drawn values that go back.
// Others must not go on from there unless it commits, or they would repeat values.
type ownPosition struct {
	sequence.Position
	table *catalog.Table
}

// alteredSequence returns the committed definition of a sequence, if the transaction has changed it but not its key.
func (d *draws) alteredSequence(table *catalog.Table) *catalog.SequenceDef {
	if table == nil || !d.s.pin.Locked() {
		return nil
	}
	theirs := catalog.Get[*catalog.Table](d.s.pin.Committed(), table.ID)
	if theirs == nil || d.s.pin.Committed().Has(table) || theirs.SequenceKey() != table.SequenceKey() {
		return nil
	}
	return theirs.Sequence
}

// drawAltered is drawNext for a sequence that alteredSequence has found.
func (d *draws) drawAltered(table *catalog.Table, committed *catalog.SequenceDef) (int64, error) {
	s := d.s
	_, isOwn := s.txn.positions[table.SequenceKey()]
	if !isOwn && (table.Sequence.Increment > 0) == (committed.Increment > 0) {
		forward := table
		if table.Sequence.Cycle {
			forward = table.Clone()
			forward.Sequence.Cycle = false
		}
		n, err := d.drawNext(forward)
		if err == nil || forward == table || sqlerr.From(err).Code != sqlerr.SequenceGeneratorLimitExceeded {
			return n, err
		}
	}
	last, called, err := s.SequenceState(table)
	if err != nil {
		return 0, err
	}
	next, err := sequence.Position{Last: last, Called: called}.Next(table)
	if err != nil {
		return 0, err
	}
	if s.txn.positions == nil {
		s.txn.positions = map[base.Key]ownPosition{}
	}
	s.txn.positions[table.SequenceKey()] = ownPosition{next, table}
	return next.Last, nil
}

// dropOwnPositions forgets the positions of the sequences whose changes have been undone, or overtaken.
func (d *draws) dropOwnPositions() {
	maps.DeleteFunc(d.s.txn.positions, func(key base.Key, own ownPosition) bool {
		table := catalog.Get[*catalog.Table](d.s.pin.Snapshot(), own.table.ID)
		return d.alteredSequence(table) == nil || table.SequenceKey() != key
	})
}

// undoOwnPositions follows a return to a savepoint, at which the transaction had the given ones. A position that began
// later stays only if its definition does.
func (d *draws) undoOwnPositions(earlier map[base.Key]ownPosition) {
	d.dropOwnPositions()
	maps.DeleteFunc(d.s.txn.positions, func(key base.Key, own ownPosition) bool {
		_, wasOwn := earlier[key]
		return !wasOwn && *catalog.Get[*catalog.Table](d.s.pin.Snapshot(), own.table.ID).Sequence != *own.table.Sequence
	})
}

// writeOwnPositions comes just before the commit.
func (d *draws) writeOwnPositions() {
	if len(d.s.txn.positions) == 0 {
		return
	}
	d.dropOwnPositions()
	for key, own := range d.s.txn.positions {
		d.s.Txn().Put(key, own.Row())
	}
}

func (d *draws) currval(table *catalog.Table, _ []types.Value) (int64, error) {
	n, ok := d.drawn.Current[table.ID]
	if !ok {
		return 0, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "currval of sequence %q is not yet defined in this session", table.Name)
	}
	return n, nil
}

func (d *draws) setval(table *catalog.Table, args []types.Value) (int64, error) {
	s := d.s
	if table.Closed() || s.replication.isWithheld(table) {
		return 0, catalog.ErrClosed
	}
	to := sequence.Position{Last: args[0].Int(), Called: len(args) == 1 || args[1].Bool()}
	if def := table.Sequence; to.Last < def.Min || to.Last > def.Max {
		return 0, sqlerr.New(sqlerr.NumericValueOutOfRange,
			"setval: value %d is out of bounds for sequence %q (%d..%d)", to.Last, table.Name, def.Min, def.Max)
	}
	if _, isOwn := s.txn.positions[table.SequenceKey()]; isOwn {
		s.txn.positions[table.SequenceKey()] = ownPosition{to, table}
		if to.Called {
			d.drawn.SetCurrent(table.ID, to.Last)
		}
		return to.Last, nil
	}
	if err := s.batch.orderByLocks(); err != nil {
		return 0, err
	}
	return to.Last, s.engine.sequences.Set(s.env.Context, &s.pin, table, to, func() error {
		if err := s.cannotRunAgain(); err != nil {
			return err
		}
		if to.Called {
			d.drawn.SetCurrent(table.ID, to.Last)
		}
		d.drawn.ForgetKept()
		return nil
	}, s.locks.RelyOnTokens)
}

// SequenceState implements exec.Session.
func (s *Session) SequenceState(table *catalog.Table) (last int64, called bool, err error) {
	if own, ok := s.txn.positions[table.SequenceKey()]; ok {
		return own.Last, own.Called, nil
	}
	if table.Sequence.Doubted || s.replication.isWithheld(table) {
		return 0, false, catalog.ErrClosed
	}
	if then := s.settings.current.AsOf; then != 0 {
		if at, moved, err := s.engine.sequences.ReadPast(s.env.Context, s.Txn(), then, table); moved || err != nil {
			return at.Last, at.Called, err
		}
	}
	if s.txn.stamp.IsSet() { // its later values might lie behind what it is shown
		return 0, false, kv.ErrInexact
	} else if err := s.batch.orderByLocks(); err != nil {
		return 0, false, err
	}
	s.txn.readPosition = true
	at, err := s.engine.sequences.Read(s.env.Context, &s.pin, table, &s.draws.drawing)
	s.draws.drawing.End() // the rest of its block may lie behind that
	if err == nil {
		err = s.batch.confirmMark()
	}
	return at.Last, at.Called, err
}

// ReleaseSequences gives back the values that the node has reserved under CACHE 1. It follows the last client's leaving.
func (e *Engine) ReleaseSequences(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // three of the longest trips; a gap does no harm
	defer cancel()
	e.sequences.GiveUpRights(ctx)
}

// noteTxnEnd keeps what settleDraws must wait for.
func (d *draws) noteTxnEnd() { d.unsettled = max(d.unsettled, d.drawing.TakeUnsettled()) }

// forget is DISCARD SEQUENCES.
func (d *draws) forget() { d.drawn = sequence.Drawn{} }

// importState takes over the values that a shipped transaction's other session has drawn.
func (d *draws) importState(state sessionState) {
	d.drawn.Current = state.currvals
	d.drawn.Latest = state.lastSequence
	d.drawing.ContinueFrom(state.drawnUntil)
}

// ReceiveAboutSequences takes a message that another node has sent through its Config.SequencePeers. It does not wait.
func (e *Engine) ReceiveAboutSequences(from base.Process, message []byte) {
	e.sequences.Receive(from, message)
}
