package session

import (
	"hash/maphash"
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// A query of pg_catalog reads the whole catalog, so any schema change would fail its transaction. But migration tools
// ask whether their own table exists, migrate on a second connection, and then write to that table on the first. So a
// transaction remembers such a query with a hash of its result. When the catalog changes the query runs again, and
// the transaction goes on if the result is the same.

// resultHash is a sink that hashes the rows that it passes on.
type resultHash struct {
	columns []exec.Output
	next    sink // may be nil
	hash    maphash.Hash
}

var resultSeed = maphash.MakeSeed()

func newResultHash(plan *exec.Plan, next sink) *resultHash {
	h := &resultHash{columns: plan.Columns, next: next}
	h.hash.SetSeed(resultSeed)
	return h
}

func (h *resultHash) take(s *Session, row []types.Value) (kept int, _ error) {
	for i, value := range row {
		length := -1
		text := ""
		if !value.IsNull() {
			text = h.columns[i].Type.Format(&s.env, value)
			length = len(text)
		}
		maphash.WriteComparable(&h.hash, length)
		h.hash.WriteString(text)
	}
	maphash.WriteComparable(&h.hash, len(row)) // for rows with no columns
	if h.next == nil {
		return 0, nil
	}
	return h.next.take(s, row)
}

// onlyShowsCatalog reports whether a plan's result is a function of the catalog, and so worth checking again. A
// transaction that cannot write just stays at its timestamp.
func (s *Session) onlyShowsCatalog(plan *exec.Plan) bool {
	return plan.ReadsCatalog && !plan.Stored() && plan.Writes == "" && !plan.Volatile && !plan.Calls &&
		!s.txn.readOnly && !s.pin.Locked() && !s.pin.Excused()
}

// runCatalogQuery is runPlan for a plan that onlyShowsCatalog.
func (s *Session) runCatalogQuery(plan *exec.Plan, params []types.Value, to sink) (int64, error) {
	if err := s.login.permitPlan(plan); err != nil { // first, since running the query again would not
		return 0, err
	}
	params = slices.Clone(params)
	role := s.login.roleID()
	settings := s.settings
	result := newResultHash(plan, to)
	hashIn := func(other *catalog.Snapshot) (uint64, error) {
		twin := s.schema.twin(s.env.Context)
		defer twin.closeInternal()
		twin.login.setDefiner(role)
		twin.restoreSettings(settings)
		twin.pin.Suppose(other)
		again := newResultHash(plan, nil)
		run := twin.newContext()
		run.Params = params
		err := runRows(run, plan, func(row []types.Value) error {
			_, err := again.take(twin, row)
			return err
		})
		return again.hash.Sum64(), err
	}
	if future := s.pin.Future(); future != nil { // a driver's look at the types need not wait for a materialized view
		now, err := hashIn(s.pin.Committed())
		if then, failure := hashIn(future); err == nil && failure == nil && then == now {
			s.pin.Disregard(future)
			defer s.pin.Disregard(nil)
		}
	}
	before := s.pin.Mark()
	rows, err := s.runPlan(plan, params, nil, result)
	if err != nil {
		return 0, err
	}
	want := result.hash.Sum64()
	s.pin.ReplaceReads(before, plan.CatalogReads, func(other *catalog.Snapshot) bool {
		got, err := hashIn(other)
		return err == nil && got == want
	})
	return rows, nil
}
