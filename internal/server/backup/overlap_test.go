package backup

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/walltime"
)

func TestAnArchiveThatMixesTwoHistoriesIsReadOnlyUpToWhereTheyPart(t *testing.T) {
	at := func(n int, row []byte) kv.Change {
		return kv.Change{Key: kv.FirstTableKey, Version: base.Version{Time: second(n)}, Row: row}
	}
	for name, test := range map[string]struct {
		changes []kv.Change // of a segment from 3 s to 9 s
		mixed   bool
	}{
		"the same":    {[]kv.Change{at(4, nil), at(5, nil), at(6, nil), at(8, nil)}, false},
		"another row": {[]kv.Change{at(4, nil), at(5, []byte("row")), at(6, nil)}, true},
		"a gap":       {[]kv.Change{at(4, nil), at(6, nil)}, true},
		"fewer":       {[]kv.Change{at(4, nil)}, true},
	} {
		ctx, a := t.Context(), newPlace(t)
		backedUp(t, a, 1, 0, 1)
		stored(t, a, 0, 6)
		stored(t, a, 1, 2)
		_, err := a.putSegment(ctx, &segment{format: 2, cluster: "c", after: second(3), through: second(9),
			timeline: walltime.Timeline{{Wall: noon}}, changes: test.changes})
		ok(t, err)
		for _, until := range []int{4, 5, 9} {
			chain, err := a.ChainTo(ctx, Moment{LSN: second(until)})
			ok(t, err)
			if err := chain.Verify(ctx, Options{}); (err != nil) != (test.mixed && until > 4) {
				t.Errorf("%s, up to %d s: got %v", name, until, err)
			}
		}
	}
}

// While the archiver is held up, a copy of its cluster has all that the place has, and so may put a backup there.
func TestAnArchiverThatWasHeldUpDoesNotFollowTheBackupOfAClone(t *testing.T) {
	for name, backUpClone := range map[string]func(*fragile, *Archive) error{
		"that takes a turn": func(f *fragile, a *Archive) error { return f.clone().writer(a, "manifest")() },
		"that takes no turn": func(f *fragile, a *Archive) error {
			last, err := a.lastManifest(f.t.Context())
			f.must(err)
			last.Number += 10
			last.Receipt = Receipt{Issuer: "a clone", Serial: 2}
			return a.putManifest(f.t.Context(), last)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFragile(t)
			a := f.place()
			r := &Archiver{Node: f.Client, Archive: a, Every: time.Millisecond, Log: slog.New(slog.DiscardHandler)}
			archiveUntil(t, r, hasPeriod(t, a))

			ok(t, backUpClone(f, a))
			r.storedAt = r.storedAt.Add(-10 * r.Every)

			f.goOn()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			nodes := newRotation(r.Node, nil, nil)
			defer nodes.close()
			if _, err := r.copySegment(ctx, nodes); !errors.Is(err, errPutBack) {
				t.Errorf("got %v", err)
			}
		})
	}
}
