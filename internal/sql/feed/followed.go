package feed

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// followed is the publications that a slot's streams have named, from some version of the catalog on.
type followed struct {
	Since base.Timestamp
	Names []string
}

// selection is that of a request with these names in place of its own. It leaves out those that stand for nothing.
func (f followed) selection(request Request) selection {
	return func(s *catalog.Snapshot) []published {
		request.publications = slices.DeleteFunc(slices.Clone(f.Names), func(name string) bool {
			return s.Publication(request.Database, name) == nil
		})
		return selectPublished(s, &request)
	}
}

// follow notes the publications of a new stream.
func (s *Slot) follow(ctx context.Context, txn kv.Txn, names []string) error {
	if names == nil || len(s.Followed) > 0 && slices.Equal(s.Followed[len(s.Followed)-1].Names, names) {
		return nil
	}
	// No node is told of this commit, so it must not make the slot wide.
	now, err := catalog.ReadForReplay(ctx, txn)
	if err != nil {
		return err
	}
	for _, name := range names {
		if now.Publication(s.Database, name) == nil {
			return errNoPublication(name)
		}
	}
	s.noteFollowed(followed{now.Version(), names})
	return nil
}

// maxFollowed is how many lists of names a slot keeps when IsWide needs fewer. A consumer may resume from a position
// that was sent under any of them: see mayHaveSent.
const maxFollowed = 8

func (s *Slot) noteFollowed(latest followed) {
	s.Followed = append(s.Followed, latest)
	for i := 0; i+1 < len(s.Followed) && len(s.Followed) > maxFollowed; {
		if next := s.Followed[i+1]; next.Since <= max(s.Confirmed, s.Followed[i].Since) {
			s.Followed = slices.Delete(s.Followed, i, i+1)
		} else {
			i++
		}
	}
}

// IsWide reports whether the slot may come to send what is written to any table under some catalog. That is so while
// it follows no publications, or one of them is missing, since the next of that name may have any table.
func (s *Slot) IsWide(under *catalog.Snapshot) bool {
	for _, f := range slices.Backward(s.Followed) {
		if f.Since <= under.Version() {
			return slices.ContainsFunc(f.Names, func(name string) bool { return under.Publication(s.Database, name) == nil })
		}
	}
	return true
}
