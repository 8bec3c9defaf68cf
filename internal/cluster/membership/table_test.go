package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

type letter struct {
	to      base.NodeID
	message []byte
}

type post struct{ letters []letter }

func (p *post) Send(to base.NodeID, _ host.Class, _ host.Port, message []byte) {
	p.letters = append(p.letters, letter{to, message})
}

// Nodes move, restart from any older save and hear gossip late, twice or never. In the end all must agree,
// on each node's present address and on the highest standing that survived anywhere.
func TestGossipConverges(t *testing.T) {
	const size = 5
	for seed := range uint64(300) {
		r, network := rand.New(rand.NewPCG(seed, 0)), &post{}
		var (
			nodes   [size + 1]*Table
			saves   [size + 1][][]byte
			address [size + 1]string
		)
		restart := func(id base.NodeID) {
			saved := append(saves[id], nil)[r.IntN(len(saves[id])+1)]
			nodes[id] = New(Config{Self: id, Network: network, Saved: saved, Save: func(b []byte) { saves[id] = append(saves[id], b) }})
			address[id] = fmt.Sprint("host", r.IntN(3))
			nodes[id].Merge(Member{ID: id, Address: address[id]})
		}
		pick := func() base.NodeID { return base.NodeID(1 + r.IntN(size)) }
		for id := range base.NodeID(size) {
			restart(id + 1)
		}
		for range 100 {
			switch n := nodes[pick()]; r.IntN(6) {
			case 0:
				restart(pick())
			case 1:
				if m, ok := n.View().Member(pick()); ok {
					m.Status = Status(r.IntN(3))
					n.Announce(m)
				}
			case 2, 3:
				n.Offer(pick())
			default:
				if len(network.letters) > 0 {
					l := network.letters[r.IntN(len(network.letters))]
					nodes[l.to].Receive(base.Process{}, l.message)
				}
			}
		}
		var standing [size + 1]Status
		for _, n := range nodes[1:] {
			for _, m := range n.View().Members {
				standing[m.ID] = max(standing[m.ID], m.Status)
			}
		}
		for range 3 {
			for _, from := range nodes[1:] {
				for _, to := range nodes[1:] {
					if from.View().Digest != to.View().Digest {
						to.Receive(base.Process{}, from.View().encoded)
					}
				}
			}
		}
		for _, n := range nodes[1:] {
			if !slices.Equal(n.View().Members, nodes[1].View().Members) || len(n.View().Members) != size {
				t.Fatalf("seed %d: %v and %v", seed, n.View().Members, nodes[1].View().Members)
			}
		}
		for _, m := range nodes[1].View().Members {
			if m.Address != address[m.ID] || m.Status != standing[m.ID] {
				t.Fatalf("seed %d: %+v, want %s and %v", seed, m, address[m.ID], standing[m.ID])
			}
		}
	}
}

var founder = Founder(Member{Region: "east", Address: "a"})

func apply(token uint64, region, address string) Applicant {
	return Applicant{token, Member{Region: region, Address: address}}
}

func TestSeatsAndReplacement(t *testing.T) {
	ctx, db, known := context.Background(), memkv.New(), NewView(founder)
	admit := func(a Applicant, id base.NodeID, seat int) *View {
		t.Helper()
		admitted, all, err := Admit(ctx, db, known, nil, a)
		if err != nil || admitted[0].ID != id || admitted[0].Bucket != seat {
			t.Fatalf("got %+v, %v; want node %d in seat %d", admitted, err, id, seat)
		}
		return NewView(all...)
	}
	admit(apply(1, "east", "b"), 2, 1)
	admit(apply(2, "west", "c"), 3, 0)
	admit(apply(3, "east", "d"), 4, 2)
	admit(apply(1, "east", "b"), 2, 1) // a retry

	if _, err := SetStatus(ctx, db, known, nil, Removed, 1); err != nil {
		t.Fatal(err)
	}
	view := admit(apply(4, "east", "d"), 5, 2) // its predecessor's bucket, though a lower one is free
	if m, _ := view.Member(4); m.Status != Removed || !view.Replaced(m) {
		t.Fatalf("the predecessor is %+v", m)
	}
	admit(apply(5, "east", "e"), 6, 0)

	known = NewView(Member{ID: 3, Region: "west", Address: "moved", Version: 1})
	if m, _ := admit(apply(6, "west", "c"), 7, 1).Member(3); m.Status != Active {
		t.Fatal("a node was removed for an address that it had left")
	}
	if _, err := SetStatus(ctx, db, known, nil, Leaving, 99); !errors.Is(err, ErrNoSuchMember) {
		t.Fatal(err)
	}
}

// doubtfulDB commits, and then says that it may not have.
type doubtfulDB struct {
	kv.DB
	lies int
}

type doubtfulTxn struct {
	kv.FullTxn
	db *doubtfulDB
}

func (db *doubtfulDB) Begin(o kv.Options) kv.FullTxn { return doubtfulTxn{db.DB.Begin(o), db} }

func (t doubtfulTxn) Commit(ctx context.Context) error {
	err := t.FullTxn.Commit(ctx)
	if t.db.lies--; t.db.lies >= 0 {
		return kv.ErrAmbiguous
	}
	return err
}

func TestAmbiguousCommitAdmitsOnce(t *testing.T) {
	db := memkv.New()
	db.FailCommits(kv.ErrAmbiguous, kv.ErrConflict)
	admitted, all, err := Admit(context.Background(), &doubtfulDB{db, 4}, NewView(founder), nil, apply(1, "east", "b"))
	if err != nil || len(all) != 2 || admitted[0].ID != 2 || admitted[0].Status != Active {
		t.Fatalf("got %+v of %+v, %v", admitted, all, err)
	}
}

func TestThousandApplicantsThroughFiveSeeds(t *testing.T) {
	db := memkv.New()
	var (
		wg       sync.WaitGroup
		admitted [5][]Member
	)
	for seed := range admitted {
		wg.Go(func() {
			for batch := range 4 {
				var applicants []Applicant
				for i := range 50 {
					n := seed*200 + batch*50 + i
					applicants = append(applicants, apply(uint64(n), fmt.Sprint("region", n%5), fmt.Sprint("host", n)))
				}
				members, _, err := Admit(context.Background(), db, NewView(founder), nil, applicants...)
				if err != nil {
					t.Error(err)
				}
				admitted[seed] = append(admitted[seed], members...)
			}
		})
	}
	wg.Wait()
	ids, seats := map[base.NodeID]bool{}, map[string]bool{}
	for _, m := range slices.Concat(admitted[:]...) {
		if ids[m.ID], seats[fmt.Sprint(m.Region, "/", m.Bucket)] = true, true; m.ID == FounderID || m.Bucket >= 200 {
			t.Fatalf("%+v", m)
		}
	}
	if len(ids) != 1000 || len(seats) != 1000 {
		t.Fatalf("%d ids and %d seats", len(ids), len(seats))
	}
}

func TestTheSuccessorOfASixthRegionsOnlyNodeNeedsNoAcceptance(t *testing.T) {
	ctx, db, known := t.Context(), memkv.New(), NewView(founder)
	for i, name := range []string{"b", "c", "d", "e", "f"} {
		if _, _, err := Admit(ctx, db, known, nil, apply(uint64(i+1), name, name)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := AcceptRegion(ctx, db, known, "f"); err != nil {
		t.Fatal(err)
	}
	admitted, _, err := Admit(ctx, db, known, nil, apply(7, "c", "c"), apply(8, "misspelt", "d"))
	if err != nil || admitted[0].Unaccepted || !admitted[1].Unaccepted {
		t.Errorf("got %+v, %v", admitted, err)
	}
}
