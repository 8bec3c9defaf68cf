package feed

import (
	"context"
	"encoding/binary"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/bulk"
	"regionfast/internal/sql/catalog"
)

// The rows of a load are stored in the order of their keys, and each has its place in the statement: see
// catalog.LoadPlace. A feed reads them once to count them, and that also shows whether the two orders differ. If so, it
// sorts them on its node's disk. If they are too many for that, it reads them once more for each part of the places.

// mostLoadRuns are merged at once, with a part of each in memory. Together those parts take as much as two runs.
const mostLoadRuns = 4 * bulk.MostRuns

// load is what counting has shown of the rows that one statement has loaded.
type load struct {
	at         base.Timestamp // when its tables had just those rows
	isCounted  bool
	isShuffled bool
	lastPlace  int64 // the highest
	bytes      int64
}

// eachLoadedRow visits the insertions that some events of one load stand for. The first call may give any order.
func (d *decoder) eachLoadedRow(ctx context.Context, tables []event, visit func(event) error) error {
	l := tables[0].all.load
	visitRow := func(table int, r kv.Pair) error {
		values, err := tables[table].table.Values(r.Key, r.Row)
		if err != nil {
			return err
		}
		return visit(tables[table].withOnly(catalog.Insert, nil, values))
	}
	switch {
	case !l.isCounted:
		l.isCounted = true
		return d.inKeyOrder(ctx, tables, func(table int, r kv.Pair) error {
			l.count(r)
			return visitRow(table, r)
		})
	case !l.isShuffled:
		return d.inKeyOrder(ctx, tables, visitRow)
	}
	parts := l.bytes/d.sortRoom() + 1
	places := l.lastPlace/parts + 1
	for first := int64(0); first <= l.lastPlace; first += places {
		if err := d.inPlaceOrder(ctx, tables, first, first+places, visitRow); err != nil {
			return err
		}
	}
	return nil
}

func (l *load) count(r kv.Pair) {
	place := catalog.LoadPlace(r.Row)
	l.isShuffled = l.isShuffled || place < l.lastPlace
	l.lastPlace = max(l.lastPlace, place)
	l.bytes += int64(len(r.Key) + len(r.Row) + sortOverhead)
}

// sortOverhead is about what a row takes in a sort, apart from its key and its value.
const sortOverhead = 52

// sortRoom returns how many bytes one sort is to have. It leaves most of the free room to statements, and to parts
// whose rows are wider than the others.
func (d *decoder) sortRoom() int64 {
	var free int64
	if folder := d.source.Spill; folder != nil {
		free = folder.Room() - folder.Used()
	}
	return min(max(free/4, int64(d.source.RunBytes/2)), int64(mostLoadRuns*d.source.RunBytes))
}

func (d *decoder) inKeyOrder(ctx context.Context, tables []event, visit func(table int, r kv.Pair) error) error {
	for i, e := range tables {
		err := d.eachCommitted(ctx, e.table, e.all.load.at, func(r kv.Pair) error { return visit(i, r) })
		if err != nil {
			return err
		}
	}
	return nil
}

// inPlaceOrder visits the rows whose places are from one up to another.
func (d *decoder) inPlaceOrder(
	ctx context.Context, tables []event, from, to int64, visit func(table int, r kv.Pair) error,
) error {
	sorter := bulk.Sorter{Spill: d.source.Spill, RunBytes: d.source.RunBytes}
	defer sorter.Close()
	const placeBytes, tableBytes = 8, 4
	var key []byte
	err := d.inKeyOrder(ctx, tables, func(table int, r kv.Pair) error {
		d.working()
		place := catalog.LoadPlace(r.Row)
		if place < from || place >= to {
			return nil
		}
		key = binary.BigEndian.AppendUint64(key[:0], uint64(place))
		key = binary.BigEndian.AppendUint32(key, uint32(table))
		key = append(key, r.Key...)
		return sorter.Add(base.Key(key), r.Row)
	})
	if err != nil {
		return err
	}
	return sorter.Each(func(key base.Key, row []byte) error {
		table := binary.BigEndian.Uint32([]byte(key[placeBytes : placeBytes+tableBytes]))
		return visit(int(table), kv.Pair{Key: key[placeBytes+tableBytes:], Row: row})
	})
}
