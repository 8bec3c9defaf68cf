package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
)

// merge moves what some neighbouring runs have into a new run just above them, or else into the bottom just below them.
// It goes in steps, in the order of keys. Each writes one table, and then cuts those keys out of the runs:
//
//	output  [=== done ===|== step ==]
//	runs                 [----------|------------------]
//
// A read finds the same whether a step's keys are in the output, in the runs or in both. So a crash may come at any
// point, and what it leaves is just some more runs.
//
// On the way, a version is dropped if a newer one hides it from every read at or above the threshold. A deletion stays,
// since an older version may lie elsewhere or come again. Removing those is for Collect.
type merge struct {
	runs   []*sortedRun // the newest first
	output *sortedRun   // nil for the bottom
	keys   keyRange     // what is left to do
	frees  bool         // it is for the sake of room
	begun  bool

	// everyRun has each step take whatever runs there are, and all that the bottom has of its keys. No other step may be
	// under way meanwhile.
	everyRun bool
}

func (m *merge) target() keyspace {
	if m.output == nil {
		return bottom
	}
	return m.output.space
}

// step takes a merge's next step. The caller has called beginStep, so nothing else changes what its keyspaces have.
func (s *Store) step(m *merge) error {
	set := s.holdFiles()
	defer set.release()
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	var inputs, order []*input
	defer func() { _ = closeAll(inputs) }() // after an earlier error
	begin := func(space keyspace, keys keyRange) {
		in := s.newInput(set, levels, space, keys)
		inputs = append(inputs, in)
		order = advance(slices.Insert(order, 0, in))
	}
	for _, run := range m.runs {
		begin(run.space, m.keys)
	}
	written := m.keys
	if m.output == nil {
		switch end := s.endOfStub(levels[len(levels)-1], m.keys); {
		case m.everyRun:
		case end != nil && (len(order) == 0 || compare(order[0].key, end) >= 0):
			probe.Hit("a merge rewrites the stub of a table")
			written.upper, order = end, nil
		case len(order) == 0:
			written.lower = written.upper
		default:
			written.lower = higher(startOfTable(levels[len(levels)-1], order[0].key), written.lower)
		}
	}
	begin(m.target(), written) // a new run has some of the keys if this step has failed before, and may be their only copy

	files := &stagedFiles{store: s, category: compactionWrites, pace: s.paceMerge()}
	defer files.discard()
	table := stagedTable{files: files, space: m.target()}
	below := newOlderKeys(set, m)
	if end := s.mergeInto(&table, order, below); end != nil {
		written.upper = end
	}
	err = cmp.Or(closeAll(inputs), below.Close())
	inputs = nil
	table.finish()
	if err := cmp.Or(err, files.err); err != nil {
		return err
	}
	return s.changeFiles(nil, func() error { return s.install(m, files, written) })
}

func closeAll(inputs []*input) (err error) {
	for _, in := range inputs {
		err = cmp.Or(in.close(), err)
	}
	return err
}

// startOfTable returns the prefix at which the table that spans a key begins, or the key's own if there is none. The
// tables before it need not be written again.
func startOfTable(tables []pebble.SSTableInfo, key []byte) []byte {
	for _, table := range tables {
		if compare(table.Smallest.UserKey, key) <= 0 && compare(key, table.Largest.UserKey) <= 0 {
			key = table.Smallest.UserKey
			break
		}
	}
	return bytes.Clone(prefixOf(key))
}

// endOfStub returns the prefix above what the last step has left of a table at the start of some keys, or nil if it has
// left none or most. If no run has a key there, the stub would otherwise keep its whole file until the next sweep.
func (s *Store) endOfStub(tables []pebble.SSTableInfo, keys keyRange) []byte {
	for _, table := range tables {
		if table.Virtual && bytes.Equal(prefixOf(table.Smallest.UserKey), keys.lower) && table.Size < uint64(s.tableBytes())*7/8 {
			end := comparer.ImmediateSuccessor(nil, prefixOf(table.Largest.UserKey))
			if compare(end, keys.upper) <= 0 {
				return end
			}
		}
	}
	return nil
}

// advance moves the first of some inputs on, and puts it in its place among the others or leaves it out.
func advance(order []*input) []*input {
	in := order[0]
	if !in.next() {
		return order[1:]
	}
	for i := 1; i < len(order) && order[i].precedes(in); i++ {
		order[i-1], order[i] = order[i], in
	}
	return order
}

// mergeInto fills a table from some inputs. It returns the prefix of the first row that is left, or nil.
func (s *Store) mergeInto(table *stagedTable, order []*input, below *olderKeys) (end []byte) {
	// Mostly garbage would otherwise make a step as long as it likes.
	const readPerWritten = 4
	threshold := base.Timestamp(s.durableThreshold.Load())
	full := s.tableBytes()
	var last []byte
	read := 0
	hidden := false // the rest of the row's versions are
	for ; len(order) > 0 && table.files.err == nil; order = advance(order) {
		table.files.pace.tick()
		in := order[0]
		if prefix := in.key[:in.prefix]; !bytes.Equal(prefix, prefixOf(last)) {
			if table.size() >= full || read >= readPerWritten*full || read >= full/4 && s.isAwaited(table.space) {
				return bytes.Clone(prefix)
			}
			hidden = false
		} else if bytes.Equal(in.key, last) {
			continue // a newer run has had the last word
		}
		last = append(last[:0], in.key...)
		read += len(in.key) + len(in.value)
		switch {
		case in.kind == isRemoval:
			if below.mayHave(in.key) {
				table.add(in.key, isRemoval, in.value)
			}
		case hidden:
			probe.Hit("a merge drops an old version")
		default:
			table.add(in.key, isSet, in.value)
			hidden = in.prefix < len(in.key) && timeOf(in.key) <= threshold && !holdsTrail(in.key)
		}
	}
	return nil
}

// install has a step's table replace what the target has of some keys. The caller holds s.changing.
func (s *Store) install(m *merge, files *stagedFiles, written keyRange) error {
	if len(files.paths) == 0 {
		if err := s.excise(m.target(), written); err != nil {
			return err
		}
	} else {
		start, end := m.target().bounds(written)
		_, err := s.db.IngestAndExcise(context.Background(), files.paths, nil, nil, pebble.KeyRange{Start: start, End: end})
		if err != nil {
			return err
		}
	}
	// The oldest goes first, so that no key outlasts its removal or its newer value.
	for _, run := range slices.Backward(m.runs) {
		if err := s.excise(run.space, keyRange{m.keys.lower, written.upper}); err != nil {
			return err
		}
	}
	if m.output != nil {
		m.output.frees += files.frees
	}
	m.keys.lower = written.upper
	s.steps.Add(1)
	return nil
}

// excise removes some keys of a keyspace, with no tombstone.
func (s *Store) excise(space keyspace, keys keyRange) error {
	if keys.empty() {
		return nil
	}
	start, end := space.bounds(keys)
	return s.db.Excise(context.Background(), pebble.KeyRange{Start: start, End: end})
}
