package feed

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// eachCommitted visits the stored rows of a table at a timestamp. A feed leaves out the parts of a transaction that is given
// up, and their undoing. So where a key's version is such a part, this has the row from before it.
func (d *decoder) eachCommitted(ctx context.Context, t *catalog.Table, at base.Timestamp, visit func(kv.Pair) error) error {
	var parts catalog.Undoing
	if d.isGivenUp(published{Table: t}) {
		parts = catalog.Undoing{Since: t.WithheldSince(), Until: at}
	} else if t.Withholding != nil && t.Withholding.Undoing != nil {
		parts = *t.Withholding.Undoing
	}
	isPart := func(written base.Timestamp) bool { return parts.Since < written && written <= parts.Until }
	err := d.eachPage(ctx, t, at, func(rows []kv.Pair) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			if !isPart(rows[i].Written) {
				err = visit(rows[i])
			}
		}
		return err
	})
	if err != nil || parts.Until == 0 {
		return err
	}
	return d.eachPage(ctx, t, parts.Since, func(rows []kv.Pair) error {
		later := make([]kv.Op, len(rows))
		for i, r := range rows {
			later[i] = t.Primary.Get(r.Key)
		}
		txn := d.source.DB.Begin(kv.Options{At: at})
		defer txn.Rollback()
		err := txn.Do(ctx, later)
		for i := 0; i < len(rows) && err == nil; i++ {
			if isPart(later[i].Written) {
				err = visit(rows[i])
			}
		}
		return err
	})
}

func (d *decoder) eachPage(ctx context.Context, t *catalog.Table, at base.Timestamp, visit func([]kv.Pair) error) error {
	txn := d.source.DB.Begin(kv.Options{At: at})
	defer txn.Rollback()
	for span := t.Primary.Span(); !span.Empty(); {
		rows, rest, err := t.Primary.Scan(ctx, txn, span, 0)
		if err == nil {
			err = visit(rows)
		}
		if err != nil {
			return err
		}
		span = rest
	}
	return nil
}
