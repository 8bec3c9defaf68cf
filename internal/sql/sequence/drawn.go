package sequence

import (
	"maps"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
)

// Drawn is the values that one session has drawn from sequences. The zero value is ready for use.
//
// A transaction that is run again gets the values that it had before, so that it leaves no more gaps than it would in
// PostgreSQL.
type Drawn struct {
	Current map[catalog.ID]int64 // what currval returns, for each sequence
	Latest  catalog.ID           // the sequence that lastval reads
	marked  bool                 // a Mark shares Current, which must be copied before it changes

	attempt map[base.Key][]int64 // the values that this run of the transaction has drawn
	spare   map[base.Key][]int64 // the values of earlier runs, which this one has not drawn yet
}

// Visible returns a copy of what currval and lastval show, with no values to draw again.
func (d *Drawn) Visible() Drawn {
	return Drawn{Current: maps.Clone(d.Current), Latest: d.Latest}
}

// Redraw returns the next value that an earlier run of the transaction drew from a sequence, if one is left.
func (d *Drawn) Redraw(key base.Key) (n int64, ok bool) {
	spare := d.spare[key]
	if len(spare) == 0 {
		return 0, false
	}
	d.spare[key] = spare[1:]
	return spare[0], true
}

// TakeSpare returns all the values that Redraw would.
func (d *Drawn) TakeSpare(key base.Key) []int64 {
	spare := d.spare[key]
	delete(d.spare, key)
	return spare
}

// Keep notes values for the next run of the transaction.
func (d *Drawn) Keep(key base.Key, values ...int64) {
	if d.attempt == nil {
		d.attempt = map[base.Key][]int64{}
	}
	d.attempt[key] = append(d.attempt[key], values...)
}

// Rewind begins another run of the transaction.
func (d *Drawn) Rewind() {
	for key, values := range d.spare {
		d.Keep(key, values...)
	}
	d.spare = d.attempt
	d.attempt = nil
}

// ForgetKept drops the values that another run could have drawn again.
func (d *Drawn) ForgetKept() {
	d.attempt = nil
	d.spare = nil
}

// Mark is what currval and lastval showed at one moment.
type Mark struct {
	current map[catalog.ID]int64
	latest  catalog.ID
}

// Mark returns what currval and lastval show now.
func (d *Drawn) Mark() Mark {
	d.marked = true
	return Mark{d.Current, d.Latest}
}

// ReturnTo makes currval and lastval show what they did at a mark.
func (d *Drawn) ReturnTo(m Mark) {
	d.Current = m.current
	d.Latest = m.latest
	d.marked = true
}

// SetCurrent sets what currval returns for a sequence.
func (d *Drawn) SetCurrent(id catalog.ID, n int64) {
	if d.marked {
		d.Current = maps.Clone(d.Current)
		d.marked = false
	}
	if d.Current == nil {
		d.Current = map[catalog.ID]int64{}
	}
	d.Current[id] = n
}
