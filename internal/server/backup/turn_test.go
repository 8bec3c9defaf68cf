package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// overtaken is a store in which something happens just before the first file of some kind is created.
type overtaken struct {
	store
	kind      string // a part of the file's name
	meanwhile func()
}

func (o *overtaken) create(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, o.kind) && o.meanwhile != nil {
		o.meanwhile()
		o.meanwhile = nil
	}
	return o.store.create(ctx, name, data)
}

// clone returns a cluster that has the receipts that f has now.
func (f *fragile) clone() *fragile {
	ctx, other := f.t.Context(), newFragile(f.t)
	from, to := f.db.Begin(kv.Options{}), other.db.Begin(kv.Options{})
	defer from.Rollback()
	rows, _, err := from.Scan(ctx, base.Span{Start: receiptPrefix, End: receiptPrefix + "\xff"}, 100, false)
	f.must(err)
	for _, r := range rows {
		to.Put(r.Key, r.Row)
	}
	f.must(to.Commit(ctx))
	return other.goOn()
}

// writer returns a function that stores one more file of a kind in a place.
func (f *fragile) writer(a *Archive, kind string) func() error {
	ctx := f.t.Context()
	if kind == "manifest" {
		return func() error {
			_, err := Take(ctx, f.Client, a, nil, Options{})
			return err
		}
	}
	r := f.archiver(a)
	began, err := r.begin(ctx)
	f.must(err)
	r.receipt.Store(&began.receipts[0])
	r.durable.Store(int64(began.at))
	return func() error {
		f.goOn()
		nodes := newRotation(r.Node, nil, nil)
		defer nodes.close()
		_, err := r.copySegment(ctx, nodes)
		return err
	}
}

func TestOnlyOneOfTwoClonesThatRaceWritesToAPlace(t *testing.T) {
	kinds := []string{"manifest", ".changes"}
	for _, slow := range kinds {
		for _, quick := range kinds {
			for _, heldAt := range []string{slow, "turns/"} {
				t.Run(slow+" held at "+heldAt+" for "+quick, func(t *testing.T) {
					f := newFragile(t)
					a := f.place()
					ok(t, f.writer(a, "manifest")())
					overtake := f.clone().writer(a, quick)
					var quickErr error
					held := *a
					held.store = &overtaken{a.store, heldAt, func() { quickErr = overtake() }}
					f.goOn()
					winner := f.writer(&held, slow)()
					loser := quickErr
					if heldAt != slow {
						winner, loser = loser, winner
					}
					if winner != nil || !errors.Is(loser, errPutBack) {
						t.Errorf("the winner got %v, and the loser %v", winner, loser)
					}
				})
			}
		}
	}
}

func TestWritersOfOneHistoryThatRaceBothSucceed(t *testing.T) {
	f := newFragile(t)
	a := f.place()
	archive := f.writer(a, ".changes")
	var early *fragile
	held := *a
	held.store = &overtaken{a.store, "turns/", func() {
		early = f.clone()
		ok(t, archive())
	}}
	ok(t, f.writer(&held, "manifest")())

	// The backup's turn is the last, and must stand for the segment too, which may still be on its way.
	ok(t, os.RemoveAll(filepath.Join(a.folder, segmentsFolder)))
	if err := early.writer(a, "manifest")(); !errors.Is(err, errPutBack) {
		t.Errorf("a clone from between the backup and the segment got %v", err)
	}
}

func TestAnArchiverDoesNotTakeATurnThatHasExpired(t *testing.T) {
	f := newFragile(t)
	a := f.place()
	archive := f.writer(a, ".changes")
	ok(t, archive())
	backUp := f.clone().goOn().writer(a, "manifest")
	ok(t, backUp())
	old, err := filepath.Glob(filepath.Join(a.folder, "turns/*/*/*"))
	ok(t, err)
	ok(t, backUp())
	for _, file := range old {
		ok(t, os.Remove(file))
	}
	if err := archive(); len(old) != 2 || !errors.Is(err, errPutBack) {
		t.Errorf("after %d turns had expired, got %v", len(old), err)
	}
}

// twoSteps is a store that finds a name free, and then replaces whatever has come to have it meanwhile.
type twoSteps struct{ overtaken }

func (s *twoSteps) create(ctx context.Context, name string, data []byte) error {
	if meanwhile := s.meanwhile; strings.Contains(name, s.kind) && meanwhile != nil {
		s.meanwhile = nil
		meanwhile()
		if err := s.remove(ctx, name); err != nil {
			return err
		}
	}
	return s.store.create(ctx, name, data)
}

func TestACloneThatReplacesTheTurnOfAnotherStoresNothing(t *testing.T) {
	kinds := []string{"manifest", ".changes"}
	for _, slow := range kinds {
		for _, quick := range kinds {
			for _, isClone := range []bool{true, false} {
				f := newFragile(t)
				a := f.place()
				ok(t, f.writer(a, "manifest")())
				other, want := f, error(nil)
				if isClone {
					other, want = f.clone(), errPutBack
				}
				overtake := other.writer(a, quick)
				held := *a
				held.store = &twoSteps{overtaken{a.store, "turns/", func() { ok(t, overtake()) }}}
				f.goOn()
				write := f.writer(&held, slow)
				if !isClone && slow == quick {
					continue // the two would also want the same name for their files
				}
				for try := range 3 {
					if err := write(); !errors.Is(err, want) {
						t.Errorf("try %d of %s after %s got %v, and not %v", try, slow, quick, err, want)
					}
				}
			}
		}
	}
}
