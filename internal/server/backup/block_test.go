package backup

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// randomPairs has keys that are prefixes of each other, rows that are gone, and rows that are empty.
func randomPairs(rng *rand.Rand) (rows pairs) {
	values := map[base.Key][]byte{}
	for range 1 + rng.IntN(300) {
		key := make([]byte, rng.IntN(1+rng.IntN(200)))
		for i := range key {
			key[i] = byte(rng.IntN(2) * rng.IntN(2))
		}
		values[base.Key(key)] = [][]byte{nil, {}, bytes.Repeat(key, rng.IntN(4))}[rng.IntN(3)]
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		rows = append(rows, pair{key, values[key]})
	}
	return rows
}

func blockOf(rows pairs) (b rowBlock) {
	for _, row := range rows {
		b.add(row.key, row.value)
	}
	return b
}

func fileOf(b rowBlock) []byte {
	var file codec.Coder
	b.writeTo(&file)
	return file.Written()
}

func samePair(a, b pair) bool {
	return a.key == b.key && bytes.Equal(a.value, b.value) && (a.value == nil) == (b.value == nil)
}

func TestABlockGivesTheSameRowsAsAListOfFormat11(t *testing.T) {
	for seed := range uint64(200) {
		rows := randomPairs(rand.New(rand.NewPCG(seed, 0)))
		b := blockOf(rows)
		if base.Key(b.first) != rows[0].key || base.Key(b.last) != rows[len(rows)-1].key || b.size != rows.size() {
			t.Fatalf("seed %d: the block says that it has %d bytes, from %q to %q", seed, b.size, b.first, b.last)
		}
		for file := slices.Concat(fileOf(b), codec.Append(nil, &rows), fileOf(b)); len(file) > 0; {
			got, rest, err := appendBlock(nil, file)
			if err != nil || !slices.EqualFunc(got, rows, samePair) {
				t.Fatalf("seed %d: %d of %d rows were read, or others: %v", seed, len(got), len(rows), err)
			}
			file = rest
		}
	}
}

func TestABlockThatIsCutShortIsAnError(t *testing.T) {
	b := blockOf(randomPairs(rand.New(rand.NewPCG(1, 0))))
	file := fileOf(b)
	for end := 1; end < len(file); end++ {
		if _, _, err := appendBlock(nil, file[:end]); err == nil {
			t.Fatalf("%d of %d bytes were taken for a block", end, len(file))
		}
		short := rowBlock{lengths: b.lengths, data: b.data[:min(end, len(b.data)-1)]}
		if _, err := short.appendRows(nil); err == nil {
			t.Fatalf("%d bytes were taken for all the rows", len(short.data))
		}
	}
}
