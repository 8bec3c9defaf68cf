package sorted

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// anyKey returns keys that often share more than the sixteen bytes which Sort compares first, or differ only in zeros.
func anyKey(r *rand.Rand) base.Key {
	key := "p" + strings.Repeat("x", 20*r.IntN(2))
	for range r.IntN(5) {
		key += string([]byte{0, 1, 0xfe}[r.IntN(3):][:1])
	}
	return base.Key(key)
}

func keysOf(b Block) (keys []base.Key) {
	for key := range b.All() {
		keys = append(keys, key)
	}
	return keys
}

// anyRun returns a run, and for each of its keys the tag of the first row.
func anyRun(t *testing.T, r *rand.Rand) (Run, map[base.Key]int64) {
	var b Builder
	first := map[base.Key]int64{}
	var repeats []int64
	for tag := range r.Int64N(40) << (3 * r.IntN(2)) {
		key := anyKey(r)
		b.Add(key, fmt.Append(nil, tag), tag)
		if _, seen := first[key]; !seen {
			first[key] = tag
		} else {
			repeats = append(repeats, tag)
		}
	}
	run := b.Sort()
	if !slices.EqualFunc(run.Repeats, repeats, func(r Repeat, tag int64) bool { return r.Tag == tag }) {
		t.Fatalf("the repeats are %v, and not the rows %d", run.Repeats, repeats)
	}
	return run, first
}

func TestABlockAnswersAsAMapDoes(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 1))
		run, first := anyRun(t, r)
		keys := slices.Sorted(maps.Keys(first))
		check := func(what string, got, want []base.Key) {
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d: %s has %q, and not %q", seed, what, got, want)
			}
		}
		check("the block", keysOf(run.Block), keys)
		for i, key := range keys {
			if _, value := run.Row(i); string(value) != fmt.Sprint(first[key]) || run.Tags[i] != first[key] {
				t.Fatalf("seed %d: %q has the row %s and the tag %d", seed, key, value, run.Tags[i])
			}
		}

		at := anyKey(r)
		i, has := slices.BinarySearch(keys, at)
		span := base.Span{Start: at, End: anyKey(r)}
		if run.Has(at) != has || run.HasAny(span) != slices.ContainsFunc(keys, span.Contains) {
			t.Fatalf("seed %d: a search of %q for %v is wrong", seed, keys, span)
		}
		below, rest := run.Cut(at)
		if r.IntN(2) == 0 {
			rest = rest.Packed()
		}
		var decoded Block
		if err := codec.Decode(codec.Append(nil, &rest), &decoded); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		check("the lower part", keysOf(below), keys[:i])
		check("the upper part", keysOf(decoded), keys[i:])

		var chunked []base.Key
		for chunk := range rest.Chunks(1+r.IntN(5), r.IntN(60)) {
			chunked = append(chunked, keysOf(chunk)...)
		}
		check("the chunks", chunked, keys[i:])

		other, _ := anyRun(t, r)
		lacks := func(key base.Key) bool { return !other.Has(key) }
		check("what is shared", slices.Collect(run.Shared(other.Block)), slices.DeleteFunc(slices.Clone(keys), lacks))
		check("what is left", keysOf(run.Without(keysOf(other.Block))), slices.DeleteFunc(keys, other.Has))
	}
}

func TestADamagedBlockIsRefusedOrCanBeRead(t *testing.T) {
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 2))
		run, _ := anyRun(t, r)
		if r.IntN(2) == 0 {
			run.Block = run.Packed()
		}
		coded := codec.Append(nil, &run.Block)
		coded[r.IntN(len(coded))] = byte(r.IntN(256))
		var decoded Block
		if codec.Decode(coded, &decoded) == nil && !slices.IsSorted(keysOf(decoded)) {
			t.Fatalf("seed %d: keys out of order were accepted", seed)
		}
	}
}

func TestAMergeKeepsTheEarliestRowOfEachKey(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 4))
		want := map[base.Key]int64{}
		var runs []Parts
		rows := 0
		for range r.IntN(6) {
			rest, first := anyRun(t, r)
			rows += rest.Len()
			maps.Copy(first, want)
			want = first
			runs = append(runs, func() (part Run, _ error) {
				n := min(1+r.IntN(9), rest.Len())
				part = Run{Block: rest.Slice(0, n), Tags: rest.Tags[:n]}
				rest = Run{Block: rest.Slice(n, rest.Len()), Tags: rest.Tags[n:]}
				return part, nil
			})
		}
		merger, _ := NewMerger(runs)
		var keys []base.Key
		for !merger.Done() {
			run, _ := merger.Next(1 + r.IntN(500))
			rows -= run.Len() + len(run.Repeats)
			for i, key := range keysOf(run.Block) {
				keys = append(keys, key)
				if run.Tags[i] != want[key] {
					t.Fatalf("seed %d: %q is the row of a later run", seed, key)
				}
			}
		}
		if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) || rows != 0 {
			t.Fatalf("seed %d: the merge has %q, and has lost %d rows", seed, keys, rows)
		}
	}
}

func BenchmarkSort(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 3))
	var builder Builder
	key := []byte("\x15\x12payee---\x00\x05\xf0\x11\x22\x33\x44\x55id-------")
	for i := 0; b.Loop(); i++ {
		key[3], key[4], key[len(key)-3], key[len(key)-2], key[len(key)-1] =
			byte(r.IntN(8)), byte(r.IntN(256)), byte(i>>16), byte(i>>8), byte(i)
		builder.Add(base.Key(stringOf(key)), []byte{9}, 0)
		if builder.Len() == 1<<18 {
			builder.Sort()
		}
	}
}

func TestClumpsLeaveOutTheRangesThatGetNoRow(t *testing.T) {
	name := func(n int) base.Key { return base.Key(fmt.Sprintf("%05d", n)) }
	rangeOf := func(key base.Key) base.Span { // ten keys each
		n, _ := strconv.Atoi(string(key[:4]))
		return base.Span{Start: name(10 * n), End: name(10*n + 10)}
	}
	clumpsOf := func(keys ...int) (sizes []int, ok bool) {
		var rows Builder
		for _, key := range keys {
			rows.Add(name(key), nil, 0)
		}
		clumps, ok := rows.Sort().Clumps(rangeOf)
		for _, clump := range clumps {
			sizes = append(sizes, clump.Len())
		}
		return sizes, ok
	}
	if sizes, ok := clumpsOf(1, 9, 10, 29, 40, 41, 990); !ok || !slices.Equal(sizes, []int{4, 2, 1}) {
		t.Errorf("the clumps have %v rows", sizes)
	}
	var scattered []int
	for i := range MaxClumps + 1 {
		scattered = append(scattered, 20*i)
	}
	if sizes, ok := clumpsOf(scattered[1:]...); !ok || len(sizes) != MaxClumps {
		t.Errorf("the most clumps come to %d", len(sizes))
	}
	if sizes, ok := clumpsOf(scattered...); ok || len(sizes) != 1 {
		t.Errorf("scattered rows come in %d pieces", len(sizes))
	}
}
