package sequence

import (
	"maps"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
)

// Drawn is the values that one session has drawn from sequences. The zero value is ready for use.
//
// A transaction that is run again gets the values that it had before, so that it leaves no more gaps than it would in
// PostgreSQL. That holds only within one Era of the sequence.
type Drawn struct {
	Current map[catalog.ID]int64 // what currval returns, for each sequence
	Latest  catalog.ID           // the sequence that lastval reads
	marked  bool                 // a Mark shares Current, which must be copied before it changes

	attempt map[base.Key]kept // the values that this run of the transaction has drawn
	spare   map[base.Key]kept // the values of earlier runs, which this one has not drawn yet
}

// kept is some values of one sequence, in the order of their drawing.
type kept struct {
	era    Era
	values []int64
}

// Era is a time in which a sequence is neither set nor altered. A value of an earlier one may be handed out again.
type Era struct {
	epoch      int
	definition base.Timestamp
}

// HasSpare reports whether earlier runs of the transaction have left values of a sequence.
func (d *Drawn) HasSpare(key base.Key) bool { return len(d.spare[key].values) > 0 }

// Redraw returns the next value that an earlier run of the transaction drew from a sequence, if one is left.
func (d *Drawn) Redraw(key base.Key, era Era) (n int64, ok bool) {
	spare := d.TakeSpare(key, era)
	if len(spare) == 0 {
		return 0, false
	}
	d.spare[key] = kept{era, spare[1:]}
	return spare[0], true
}

// TakeSpare returns all the values that Redraw would.
func (d *Drawn) TakeSpare(key base.Key, era Era) []int64 {
	spare := d.spare[key]
	delete(d.spare, key)
	if spare.era != era {
		return nil
	}
	return spare.values
}

// Keep notes values for the next run of the transaction. The era is from before they were drawn.
func (d *Drawn) Keep(key base.Key, era Era, values ...int64) {
	if d.attempt == nil {
		d.attempt = map[base.Key]kept{}
	}
	earlier := d.attempt[key]
	if earlier.era != era {
		earlier.values = nil
	}
	d.attempt[key] = kept{era, append(earlier.values, values...)}
}

// Rewind begins another run of the transaction.
func (d *Drawn) Rewind() {
	for key, spare := range d.spare {
		d.Keep(key, spare.era, spare.values...)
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
