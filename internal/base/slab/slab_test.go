package slab

import (
	"math/rand/v2"
	"runtime"
	"testing"
)

type object [1024]byte

func TestObjectsAreApartAndChurnWastesLittle(t *testing.T) {
	var s Of[object]
	rng := rand.New(rand.NewPCG(1, 1))
	live := make([]*object, 2000)
	replace := func(i int) {
		live[i] = s.New()
		if *live[i] != (object{}) {
			t.Fatal("an object is not new")
		}
		live[i][0] = 1
	}
	for i := range live {
		replace(i)
	}
	if n := s.slabs.Load(); n*slabBytes < int64(len(live)*len(object{}))*9/10 {
		t.Errorf("there are only %d slabs", n)
	}
	for round := range 20_000 {
		s.Retire()
		replace(rng.IntN(len(live)))
		if n := s.slabs.Load(); n*slabBytes > int64(len(live)*len(object{}))*3/2 {
			t.Fatalf("there are %d slabs", n)
		}
		if round%2000 == 0 {
			runtime.GC()
		}
	}
}
