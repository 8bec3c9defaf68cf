package session

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
)

// lockEnv is the session as its locks see it. It implements ordering.Env.
type lockEnv struct{ s *Session }

func (e lockEnv) ID() uint32                 { return e.s.id }
func (e lockEnv) Context() context.Context   { return e.s.env.Context }
func (e lockEnv) LockTimeout() time.Duration { return e.s.settings.current.LockTimeout }
func (e lockEnv) MakeRoomForLock() error     { return e.s.memory.recountLasting(advisoryLockBytes) }
func (e lockEnv) Txn() kv.FullTxn            { return e.s.Txn() }
func (e lockEnv) Begun() kv.FullTxn          { return e.s.txn.kv }
func (e lockEnv) Sibling() kv.FullTxn        { return e.s.schema.beginSibling(nil) }
func (e lockEnv) IsInternal() bool           { return e.s.internal }
func (e lockEnv) ReadOnly() bool             { return e.s.txn.readOnly }
func (e lockEnv) SnapshotIsFixed() bool      { return e.s.txn.stale || e.s.txn.exported || e.s.asOf() != 0 }
func (e lockEnv) Provisional() bool          { return e.s.runner.provisional() }
func (e lockEnv) ForgoSpeculation() error    { return e.s.runner.forgoSpeculation() }
func (e lockEnv) CannotRepeat() error        { return e.s.cannotRepeat() }

func (e lockEnv) WillAwaitGates(closed []ordering.Passage) bool {
	return e.s.runner.willAwaitGates(closed)
}

func (e lockEnv) IsTemporary(table *catalog.Table) bool {
	return e.s.schema.tempSchema != "" && e.s.schema.allTemporary(table)
}

func (e lockEnv) Member() kv.GroupMember {
	if e.s.runner.member == nil {
		return nil
	}
	return e.s.runner.member.GroupMember
}

// EnterPartition implements exec.Session. As in PostgreSQL, a lock on one partition keeps nobody out of the others.
func (s *Session) EnterPartition(partition, through *catalog.Table) error {
	path := append(make([]*catalog.Table, 0, 4), partition)
	for id := partition.PartitionOf; id != 0 && id != through.ID; id = path[0].PartitionOf {
		path = slices.Insert(path, 0, catalog.Get[*catalog.Table](s.pin.Snapshot(), id))
	}
	return s.locks.PassGates(path, kv.Wait)
}

// MustLockKeys implements exec.Session.
func (s *Session) MustLockKeys(table *catalog.Table) (bool, error) {
	return s.locks.MustLockKeys(table)
}

// WillShareKeys implements exec.Session.
func (s *Session) WillShareKeys(table *catalog.Table) (bool, error) {
	if allLock, err := s.locks.AllLockKeys(table); allLock || err != nil {
		return allLock, err
	} else if err := s.runner.forgoSpeculation(); err != nil {
		return false, err
	}
	return s.locks.WillShareKeys(table)
}

// guardTokens comes just before a commit, and makes it rely on the session's tokens if it writes.
func (s *Session) guardTokens() error {
	if s.locks.Taken() {
		return ordering.ErrLockTaken
	} else if s.locks.Count() == 0 || s.onlyReads() {
		return nil
	}
	s.Txn()
	if s.runner.isReserved() { // it commits at its snapshot, and may take no lock
		return s.locks.RelyOnTokens(s.txn.kv)
	}
	return s.locks.GuardTokens(s.txn.kv, s.runner.speculates())
}

func (e lockEnv) LeaveWitnessesToCommit() bool { return e.s.runner.leaveWitnessesToCommit() }

func (e lockEnv) EndDrawing() {
	e.s.draws.endDrawing()
	e.s.runner.askAnew()
}
