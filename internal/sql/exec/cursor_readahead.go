package exec

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// ReadAhead is what volatile routines have read for a cursor while it was being opened. PostgreSQL would call them no
// sooner than the first fetch, so their results are wrong if the transaction writes one of those tables before that.
type ReadAhead struct {
	// EachRow says that PostgreSQL would call them as each row is fetched, so that writes matter until the last.
	EachRow bool

	tables   []catalog.ID
	outdated bool
}

func (r *ReadAhead) noteReads(p *Plan) {
	for _, t := range p.Uses {
		r.tables = appendNew(r.tables, t.ID)
	}
}

// NoteWrites is called for each plan that writes while that matters.
func (r *ReadAhead) NoteWrites(p *Plan) {
	wasRead := func(t *catalog.Table) bool { return slices.Contains(r.tables, t.ID) }
	r.outdated = r.outdated || slices.ContainsFunc(p.Targets, wasRead)
}

// Err returns an error if something that was read has been written since.
func (r *ReadAhead) Err() error {
	if r == nil || !r.outdated {
		return nil
	}
	return sqlerr.Unsupported("fetching from this cursor after a write to a table that its volatile function reads").
		WithHint("Declare the function STABLE, or call it in the select list or the WHERE of a simple query.")
}
