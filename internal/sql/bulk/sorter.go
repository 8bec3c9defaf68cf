package bulk

import (
	"regionfast/internal/base"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/spill"
)

// Sorter puts rows with distinct keys in order. It holds about RunBytes of them in memory, and the rest in Spill. If that
// is nil, it holds all in memory. It must be closed.
type Sorter struct {
	Spill    *spill.Folder
	RunBytes int

	rows Buffer
	held heldRuns
}

// Add copies a row.
func (s *Sorter) Add(key base.Key, value []byte) error {
	s.rows.Add(0, key, value, 0)
	if s.rows.Bytes() < s.RunBytes || s.Spill == nil {
		return nil
	}
	return s.held.spill(&Config{Spill: s.Spill, RunBytes: s.RunBytes}, s.rows.Sort())
}

// Each follows the last Add, and visits the rows in order.
func (s *Sorter) Each(visit func(base.Key, []byte) error) error {
	return s.held.merge(s.rows.Sort(), s.RunBytes, func(runs []sorted.Run) error {
		for _, run := range runs {
			for key, value := range run.All() {
				if err := visit(key, value); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// Close gives back the room on the disk.
func (s *Sorter) Close() { s.held.drop() }
