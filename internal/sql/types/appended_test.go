package types

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// Arrays are appended to at random, mostly the newest. Each must stay equal to a twin that was copied.
func TestAppendedArraysShareNoChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	arrays, twins := []Value{Null}, [][]Value{nil}
	copies := 0
	for i := range 2000 {
		from := i
		if random.IntN(50) == 0 {
			from -= random.IntN(min(i, 5) + 1)
		}
		more := slices.Repeat([]Value{NewString(`"` + strconv.Itoa(i))}, random.IntN(3))
		longer, err := arrays[from].Appended(more...)
		if err != nil {
			t.Fatal(err)
		}
		if longer.p != arrays[from].p {
			copies++
		}
		arrays, twins = append(arrays, longer), append(twins, slices.Concat(twins[from], more))
	}
	for i := 1; i < len(arrays); i++ {
		got, want := arrays[i], NewList(twins[i])
		if Compare(got, want) != 0 || got.Size() != want.Size() || got.Extent(1<<30) != want.Extent(1<<30) {
			t.Fatalf("array %d, or its size, differs from its twin's", i)
		}
	}
	if copies > 200 {
		t.Errorf("%d of 2,000 appends made a copy", copies)
	}
}
