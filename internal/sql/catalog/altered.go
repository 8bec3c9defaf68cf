package catalog

import (
	"bytes"
	"encoding/json"

	"regionfast/internal/base/assert"
)

// Alters reports whether the transaction has dropped a committed table, or changed more of it than its comments.
func (p *Pin) Alters(committed *Table) bool {
	if p.Snapshot().Has(committed) {
		return false
	}
	own := Get[*Table](p.Snapshot(), committed.ID)
	return own == nil || !bytes.Equal(own.withoutComments(), committed.withoutComments())
}

// withoutComments returns the stored form that the table would have if it had no comments.
func (t *Table) withoutComments() []byte {
	bare := t.Clone()
	bare.Comment = ""
	bare.ConstraintComments = nil
	for _, column := range bare.Columns {
		column.Comment = ""
	}
	for _, index := range append(bare.Indexes, bare.Primary) {
		index.Comment = ""
	}
	for _, trigger := range bare.Triggers {
		trigger.Comment = ""
	}
	data, err := json.Marshal(bare)
	assert.NoError(err, "encoding a table")
	return data
}
