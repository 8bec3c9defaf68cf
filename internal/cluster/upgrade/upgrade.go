// Package upgrade raises a cluster's version, once every member has a binary that reads the new one.
//
// The version is a row among the cluster's own keys, and so is each member's report of its binary. A member reports at
// every start. Finalize is one transaction, which reads the reports and writes the version, so it is safe to interrupt
// and to repeat:
//
//	node 1: reads up to 26 --+
//	node 2: reads up to 26 --+--> Finalize: 25 becomes 26 --> each node's version.Gate
//	node 3: reads up to 26 --+
//
// A node hears of the rise from the row, which it polls only while its binary is ahead of the cluster, or from the
// handshake with any peer that has heard. A report can be out of date, if a node was given its old binary again and
// has not yet said so. That node stops as soon as it hears of the rise, and loses nothing.
package upgrade

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
	"regionfast/internal/kv"
)

// Both kinds of row are JSON, so that a later release can add to them. Backups have neither.
const (
	versionKey   base.Key = "\x02version"
	reportPrefix base.Key = "\x02version of "
)

func reportKey(node base.NodeID) base.Key { return reportPrefix + base.Key(fmt.Sprint(node)) }

type versionRow struct{ Version version.Version }

// Binary describes a build of the program.
type Binary struct {
	Build          string
	Oldest, Newest version.Version
	// These are exprversion's Current and Previous.
	Expressions, PreviousExpressions string
}

// expressionsAt returns what the binary evaluates by in a cluster of some version.
func (b Binary) expressionsAt(v version.Version) string {
	if v < b.Newest {
		return cmp.Or(b.PreviousExpressions, b.Expressions)
	}
	return b.Expressions
}

// Config is what a Service needs.
type Config struct {
	Self    base.NodeID
	Binary  Binary
	Host    host.Host
	DB      kv.DB
	Gate    *version.Gate
	Members func() []base.NodeID // all but those that have been removed
	// Speaks returns the newest version that a peer which is connected has in common with this node, or else zero.
	Speaks func(base.NodeID) version.Version
}

// Service is one node's part in upgrades. It is safe for concurrent use.
type Service struct{ cfg Config }

// New returns a service, which does nothing until Follow.
func New(cfg Config) *Service { return &Service{cfg} }

// pollEvery costs the first range 1,000 reads a second in a cluster of 1,000 nodes, and only during an upgrade.
const pollEvery = time.Second

// Follow reports the node's binary, and then keeps its gate up with the cluster's version, until that can rise no further
// or ctx is done. It calls reported after each report that has succeeded.
func (s *Service) Follow(ctx context.Context, reported func()) {
	for ctx.Err() == nil {
		if s.report(ctx) == nil {
			reported()
			if s.cfg.Gate.Active() == s.cfg.Binary.Newest {
				return
			}
		}
		_ = host.Sleep(ctx, s.cfg.Host, pollEvery)
	}
}

// report reads the cluster's version. It writes only if that, or the node's report, is not yet in its row.
func (s *Service) report(ctx context.Context) error {
	var stored versionRow
	err := s.update(ctx, func(txn kv.Txn) error {
		var reported Binary
		stored = versionRow{}
		ops := []kv.Op{{Kind: kv.Get, Key: versionKey}, {Kind: kv.Get, Key: reportKey(s.cfg.Self)}}
		if err := txn.Do(ctx, ops); err != nil {
			return err
		} else if err := decode(ops[0].Row, &stored); err != nil {
			return err
		} else if err := decode(ops[1].Row, &reported); err != nil {
			return err
		}
		if reported != s.cfg.Binary {
			put(txn, reportKey(s.cfg.Self), s.cfg.Binary)
		}
		if known := s.cfg.Gate.Active(); stored.Version < known { // in a new cluster, or after an unsafe recovery
			put(txn, versionKey, versionRow{known})
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.cfg.Gate.Learn(stored.Version)
}

// IsFinalized reports whether the cluster had this binary's newest version at the call. Unlike the gate, it never lags
// behind a node that has begun to write in that version. Until then it costs a read.
func (s *Service) IsFinalized(ctx context.Context) (bool, error) {
	var err error
	if !s.cfg.Gate.Allows(s.cfg.Binary.Newest) {
		err = s.report(ctx)
	}
	return s.cfg.Gate.Allows(s.cfg.Binary.Newest), err
}

// update runs a transaction of one statement.
func (s *Service) update(ctx context.Context, statement func(kv.Txn) error) error {
	return kv.Update(ctx, s.cfg.DB, func(txn kv.Txn) error {
		return txn.Statement(ctx, func() error { return statement(txn) })
	})
}

func put(txn kv.Txn, key base.Key, value any) {
	row, _ := json.Marshal(value) // of numbers and strings, which cannot fail
	txn.Put(key, row)
}

// decode leaves value as it is if there is no row.
func decode(row []byte, value any) error {
	if row == nil {
		return nil
	}
	return json.Unmarshal(row, value)
}

// Status returns the cluster's version, and its members' binaries.
func (s *Service) Status(ctx context.Context) (status Status, err error) {
	err = s.update(ctx, func(txn kv.Txn) (err error) {
		status, err = s.read(ctx, txn)
		return err
	})
	return status, err
}

func (s *Service) read(ctx context.Context, txn kv.Txn) (Status, error) {
	members := slices.Sorted(slices.Values(s.cfg.Members()))
	ops := []kv.Op{{Kind: kv.Get, Key: versionKey}}
	for _, id := range members {
		ops = append(ops, kv.Op{Kind: kv.Get, Key: reportKey(id)})
	}
	var stored versionRow
	if err := txn.Do(ctx, ops); err != nil {
		return Status{}, err
	} else if err := decode(ops[0].Row, &stored); err != nil {
		return Status{}, err
	}
	status := Status{Version: max(stored.Version, s.cfg.Gate.Active())}
	for i, id := range members {
		member := NodeBinary{Node: id}
		if err := decode(ops[1+i].Row, &member.Binary); err != nil {
			return Status{}, err
		}
		if id == s.cfg.Self {
			member.Binary = s.cfg.Binary
		} else if speaks := s.cfg.Speaks(id); speaks != 0 && speaks < min(member.Newest, s.cfg.Binary.Newest) {
			member.Binary = Binary{} // it has gone back since its report
		}
		status.Members = append(status.Members, member)
	}
	return status, nil
}

// Finalize raises the cluster's version to the newest that any member reads, unless some member does not. It returns
// the status from before that.
func (s *Service) Finalize(ctx context.Context) (before Status, err error) {
	err = s.update(ctx, func(txn kv.Txn) (err error) {
		if before, err = s.read(ctx, txn); err != nil {
			return err
		}
		if err := before.CheckReady(); err != nil {
			return err
		}
		put(txn, versionKey, versionRow{before.Target()})
		return nil
	})
	if err != nil {
		return before, err
	}
	return before, s.cfg.Gate.Learn(before.Target())
}
