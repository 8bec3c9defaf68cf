package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
)

// registerKey holds the register. One row suits it: every admission must see every bucket, and at 100
// bytes a member a cluster of 1,000 nodes fits in 100 KB.
const registerKey base.Key = "\x01roster"

// maxAttempts bounds the retries of one change. Its caller can always try again.
const maxAttempts = 8

// ErrNoSuchMember means that no node ever had that id.
var ErrNoSuchMember = errors.New("no such node")

// Applicant is a node with an empty data folder.
type Applicant struct {
	// Token is random, and the same in all attempts of one process, which therefore all get one id.
	Token uint64
	// Member has the region and the addresses.
	Member Member
}

// register is the record of admissions.
type register struct{ members memberList }

func (g *register) Code(c *codec.Coder) { g.members.Code(c) }

// A Check says why a change must not be made, or nil. It is called inside the transaction, with the table before and
// after the change, so that two changes cannot each pass alone. A nil Check allows all.
type Check func(before, after *View) error

// Admit gives each applicant an id and a bucket, all in one transaction, and returns them in order with
// the whole table, for the caller to Announce. An applicant at the address of a member replaces it,
// if check allows that; if not, nobody is admitted.
//
// known is the caller's view. It supplies what only gossip knows: the founder, and changed addresses.
// After any error, kv.ErrAmbiguous included, it is safe to call Admit again, on any node.
func Admit(ctx context.Context, db kv.DB, known *View, check Check, applicants ...Applicant) (
	admitted, all []Member, err error,
) {
	// A repeat takes no transaction, as the cluster may be unable to start until these very members answer.
	for _, a := range applicants {
		if m, ok := known.Admitted(a); ok {
			admitted = append(admitted, m)
		}
	}
	if len(admitted) == len(applicants) {
		return admitted, known.Members, nil
	}
	all, err = change(ctx, db, known, check, func(g *register) error {
		admitted = admitted[:0]
		ids := make([]base.NodeID, len(applicants))
		for i, a := range applicants {
			ids[i] = g.admit(a)
		}
		for _, id := range ids { // only now, as a later applicant may have replaced an earlier one
			i, _ := g.members.find(id)
			admitted = append(admitted, g.members[i])
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return admitted, all, nil
}

func (g *register) admit(a Applicant) base.NodeID {
	if m, ok := g.members.admitted(a); ok {
		return m.ID
	}
	m := a.Member
	m.ID = FounderID + 1
	m.Bucket = -1
	m.Status = Active
	m.Token = a.Token
	m.Unaccepted = g.needsAcceptance(m)
	taken := make([]bool, len(g.members)+1)
	for i := range g.members {
		switch other := &g.members[i]; {
		case other.Status == Removed:
		case other.Address == m.Address:
			other.Status = Removed
			if other.Region == m.Region {
				m.Bucket = other.Bucket
			}
		case other.Region == m.Region && other.Bucket < len(taken):
			taken[other.Bucket] = true
		}
		m.ID = max(m.ID, g.members[i].ID+1)
	}
	if m.Bucket < 0 {
		m.Bucket = slices.Index(taken, false)
	}
	g.members = append(g.members, m)
	return m.ID
}

// enoughRegions is one for each copy of a range. With fewer, any new region is a gain, whatever its name.
const enoughRegions = 5

// needsAcceptance counts the region of a member that the applicant replaces only if that is the applicant's own.
func (g *register) needsAcceptance(applicant Member) bool {
	regions := map[string]bool{}
	for _, m := range g.members {
		if m.StoresData() && (m.Address != applicant.Address || m.Region == applicant.Region) {
			regions[m.Region] = true
		}
	}
	return len(regions) >= enoughRegions && !regions[applicant.Region]
}

// AcceptRegion lets a region's members store data, in one transaction, and returns the whole table for the caller to
// Announce. It is as safe to repeat as Admit.
func AcceptRegion(ctx context.Context, db kv.DB, known *View, region string) (all []Member, err error) {
	return change(ctx, db, known, nil, func(g *register) error {
		found := false
		for i := range g.members {
			if m := &g.members[i]; m.Region == region && m.Status == Active {
				m.Unaccepted = false
				found = true
			}
		}
		if !found {
			return fmt.Errorf("%w: %q", kv.ErrUnknownRegion, region)
		}
		return nil
	})
}

// SetStatus raises the standing of members, in one transaction, and returns the whole table for the
// caller to Announce. It is as safe to repeat as Admit.
func SetStatus(ctx context.Context, db kv.DB, known *View, check Check, standing Status, ids ...base.NodeID) (
	all []Member, err error,
) {
	return change(ctx, db, known, check, func(g *register) error {
		for _, id := range ids {
			i, ok := g.members.find(id)
			if !ok {
				return fmt.Errorf("node %d: %w", id, ErrNoSuchMember)
			}
			g.members[i].Status = max(g.members[i].Status, standing)
		}
		return nil
	})
}

// Consult changes nothing, but runs a check in its turn among the changes. It returns the whole table.
func Consult(ctx context.Context, db kv.DB, known *View, check Check) (all []Member, err error) {
	return change(ctx, db, known, check, func(*register) error { return nil })
}

// change applies edit, which must be idempotent, to the register.
func change(ctx context.Context, db kv.DB, known *View, check Check, edit func(*register) error) (
	all []Member, err error,
) {
	for range maxAttempts {
		all, err = changeOnce(ctx, db, known, check, edit)
		if !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrDeadlock) && !errors.Is(err, kv.ErrAmbiguous) {
			break
		}
	}
	return all, err
}

func changeOnce(ctx context.Context, db kv.DB, known *View, check Check, edit func(*register) error) ([]Member, error) {
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	var g register
	err := txn.Statement(ctx, func() error {
		ops := []kv.Op{{Kind: kv.Lock, Key: registerKey}}
		if err := txn.Do(ctx, ops); err != nil {
			return err
		}
		g = register{}
		if ops[0].Row != nil {
			if err := codec.Decode(ops[0].Row, &g); err != nil {
				return fmt.Errorf("reading the register of nodes: %w", err)
			}
		}
		g.members, _ = g.members.merge(known.Members...)
		before := slices.Clone(g.members)
		if err := edit(&g); err != nil {
			return err
		}
		if check != nil {
			if err := check(before.view(), g.members.view()); err != nil {
				return err
			}
		}
		txn.Put(registerKey, codec.Append(nil, &g))
		return nil
	})
	if err == nil {
		err = txn.Commit(ctx)
	}
	if err != nil {
		return nil, err
	}
	return g.members, nil
}
