package prefetch

import (
	"reflect"
	"slices"
	"testing"
)

func TestAListHasThePartsThatArePickedOnce(t *testing.T) {
	type shared struct{ secret *int }
	type link struct {
		next    any
		shared  *shared
		missing *link
		done    chan struct{}
	}
	first := &link{shared: &shared{new(1)}, done: make(chan struct{})}
	second := &link{next: first}
	first.next = second
	var list List
	list.Add(nil, 7, first.missing)
	list.AddWithParts(first, func(t reflect.Type) bool { return t != reflect.TypeFor[shared]() })
	list.Add(second)
	size := reflect.TypeFor[link]().Size()
	want := []object{{addressOf(first), size}, {addressOf(second), size}, {reflect.ValueOf(first.done).Pointer(), channelBytes}}
	if !slices.Equal(list.objects, want) {
		t.Errorf("got %v, want %v", list.objects, want)
	}
	list.objects = append(list.objects, object{1 << 40, 64}) // memory that has gone
	list.Fetch()
}
