package sql

import (
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sequence"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file has the SQL functions on sequences. Package sequence hands out the values.

func init() {
	onSequence := func(name string, args []*types.Type, eval func(*Session, *catalog.Table, []types.Value) (int64, error)) builtin.Func {
		return function(name, builtin.Volatile, types.Int8, args, func(s *Session, args []types.Value) (types.Value, error) {
			table, err := s.sequenceByOID(args[0])
			if err != nil {
				return types.Null, err
			} else if s.txn.readOnly && name != "currval" && s.allTemporary(table) {
				return types.Null, sqlerr.Unsupported("%s() of a temporary sequence in a read-only transaction", name)
			} else if (s.txn.readOnly || s.asOf() != 0) && name != "currval" {
				return types.Null, sqlerr.New(sqlerr.ReadOnlySQLTransaction, "cannot execute %s() in a read-only transaction", name)
			} else if err := s.permitSequence(name, table); err != nil {
				return types.Null, err
			}
			n, err := eval(s, table, args[1:])
			return types.NewInt(n), err
		})
	}
	builtin.Register(
		onSequence("nextval", of(types.RegClass), (*Session).nextval),
		onSequence("currval", of(types.RegClass), (*Session).currval),
		onSequence("setval", of(types.RegClass, types.Int8), (*Session).setval),
		onSequence("setval", of(types.RegClass, types.Int8, types.Bool), (*Session).setval),
		function("pg_sequence_last_value", builtin.Volatile, types.Int8, of(types.RegClass), (*Session).lastValue),
		function("lastval", builtin.Volatile, types.Int8, nil, func(s *Session, _ []types.Value) (types.Value, error) {
			if s.drawn.Latest == 0 {
				return types.Null, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "lastval is not yet defined in this session")
			}
			return types.NewInt(s.drawn.Current[s.drawn.Latest]), nil
		}),
	)
}

func (s *Session) sequenceByOID(oid types.Value) (*catalog.Table, error) {
	table := catalog.Get[*catalog.Table](s.pin.Snapshot(), catalog.ID(oid.Int()))
	if table == nil || table.Kind != catalog.Sequence {
		return nil, sqlerr.New(sqlerr.WrongObjectType, "%q is not a sequence", types.RegClass.Format(&s.env, oid))
	}
	return table, nil
}

// lastValue is pg_sequence_last_value, which is NULL until a value has been drawn.
func (s *Session) lastValue(args []types.Value) (types.Value, error) {
	table, err := s.sequenceByOID(args[0])
	if err != nil {
		return types.Null, err
	}
	if err := s.permitSequence("currval", table); err != nil { // the two need the same privileges
		return types.Null, err
	}
	last, called, err := s.SequenceState(table)
	if err != nil || !called {
		return types.Null, err
	}
	return types.NewInt(last), nil
}

func (s *Session) nextval(table *catalog.Table, _ []types.Value) (n int64, err error) {
	d := &s.drawn
	key := table.SequenceKey()
	n, drawnBefore := d.Redraw(key)
	if !drawnBefore {
		if n, err = s.drawNext(table); err != nil {
			return 0, err
		}
	}
	if s.attempt.oneShot {
		d.Keep(key, n)
	}
	d.SetCurrent(table.ID, n)
	d.Latest = table.ID
	return n, nil
}

// drawNext takes a sequence's next value. The wait for a block does not count against a speculative run's time.
func (s *Session) drawNext(table *catalog.Table) (int64, error) {
	if pausedAt, paused := s.attempt.speculation.pauseClock(); paused {
		defer s.attempt.speculation.resumeClock(pausedAt)
	}
	return s.engine.sequences.Next(s.env.Context, &s.pin, table)
}

func (s *Session) currval(table *catalog.Table, _ []types.Value) (int64, error) {
	n, ok := s.drawn.Current[table.ID]
	if !ok {
		return 0, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "currval of sequence %q is not yet defined in this session", table.Name)
	}
	return n, nil
}

func (s *Session) setval(table *catalog.Table, args []types.Value) (int64, error) {
	to := sequence.Position{Last: args[0].Int(), Called: len(args) == 1 || args[1].Bool()}
	if def := table.Sequence; to.Last < def.Min || to.Last > def.Max {
		return 0, sqlerr.New(sqlerr.NumericValueOutOfRange,
			"setval: value %d is out of bounds for sequence %q (%d..%d)", to.Last, table.Name, def.Min, def.Max)
	}
	return to.Last, s.engine.sequences.Set(s.env.Context, &s.pin, table, to, func() error {
		if err := s.cannotRepeat(); err != nil {
			return err
		}
		if to.Called {
			s.drawn.SetCurrent(table.ID, to.Last)
		}
		s.drawn.ForgetKept()
		return nil
	})
}

// SequenceState implements exec.Session.
func (s *Session) SequenceState(table *catalog.Table) (last int64, called bool, err error) {
	at, err := s.engine.sequences.Read(s.env.Context, &s.pin, table)
	return at.Last, at.Called, err
}
