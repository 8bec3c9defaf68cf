// Package slab puts many long-lived objects of one type into a few large allocations.
//
// For each pointer that it follows, Go's collector reads the bookkeeping of the 8 KiB that it leads into, and among
// 60,000 ranges that is a wait for memory. Slabs have little bookkeeping, and are scanned in order. See
// journal/fewer-objects.md.
//
// No memory is ever handed out twice, so a stale pointer is as safe as with new. The price is that a slab, and whatever
// its dead objects point to, stays for as long as any of them is in use. So slabs are given up while too many are dead.
package slab

import (
	"runtime"
	"sync/atomic"
	"unsafe"
)

const (
	slabBytes = 64 << 10
	// leastSlabs is how many slabs' worth must be in use before there are any, so that a small node wastes nothing.
	leastSlabs = 2
)

// Of allocates objects for one task. The zero value is ready.
type Of[T any] struct {
	unused []T
	inUse  int64
	slabs  *atomic.Int64 // that the collector has yet to free
}

// New returns a zero object.
func (s *Of[T]) New() *T {
	s.inUse++
	if len(s.unused) == 0 {
		s.unused = s.newSlab()
	}
	if s.unused == nil {
		return new(T)
	}
	object := &s.unused[0]
	s.unused = s.unused[1:]
	return object
}

// newSlab returns nil if the slabs would then have room for over half as many again as are in use.
func (s *Of[T]) newSlab() []T {
	if s.slabs == nil {
		s.slabs = new(atomic.Int64)
	}
	size := int64(max(slabBytes/unsafe.Sizeof(s.unused[0]), 1))
	if s.inUse < leastSlabs*size || (s.slabs.Load()+1)*size > s.inUse+s.inUse/2 {
		return nil
	}
	slab := make([]T, size)
	s.slabs.Add(1)
	runtime.AddCleanup(&slab[0], func(slabs *atomic.Int64) { slabs.Add(-1) }, s.slabs)
	return slab
}

// Retire counts one object as no longer in use. Its owner should have it let go of anything large.
func (s *Of[T]) Retire() { s.inUse-- }
