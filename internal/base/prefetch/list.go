package prefetch

import (
	"reflect"
	"slices"
)

// List is some objects that are used together and lie apart. To follow the pointers between them would wait for each in
// turn, whereas their addresses can all be asked for at once. It keeps no object alive, and one that has since been
// replaced only wastes its hint.
type List struct{ objects []object }

type object struct{ address, bytes uintptr }

// Fetch asks for all the objects.
func (l List) Fetch() {
	for _, o := range l.objects {
		lines(o.address, o.bytes)
	}
}

// Reset empties the list.
func (l *List) Reset() { l.objects = l.objects[:0] }

// channelBytes is about the size of the runtime's part of a channel.
const channelBytes = 96

// Add adds what a pointer or a channel refers to. It ignores nil, and values of other kinds.
func (l *List) Add(references ...any) {
	for _, reference := range references {
		l.add(reflect.ValueOf(reference))
	}
}

// add reports whether the object is new.
func (l *List) add(v reflect.Value) bool {
	var o object
	switch v.Kind() {
	case reflect.Pointer:
		o = object{v.Pointer(), v.Type().Elem().Size()}
	case reflect.Chan:
		o = object{v.Pointer(), channelBytes}
	}
	isNew := o.address != 0 && o.bytes != 0 && !slices.Contains(l.objects, o)
	if isNew {
		l.objects = append(l.objects, o)
	}
	return isNew
}

// AddWithParts is Add for an object of another package, together with its channels and with what its pointers lead to,
// as far as those are to the types that are picked. No other goroutine may be changing any of these pointers.
func (l *List) AddWithParts(pointer any, pick func(reflect.Type) bool) {
	if v := reflect.ValueOf(pointer); l.add(v) {
		l.addParts(v.Elem(), pick)
	}
}

func (l *List) addParts(v reflect.Value, pick func(reflect.Type) bool) {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			l.addParts(v.Field(i), pick)
		}
	case reflect.Interface:
		l.addParts(v.Elem(), pick)
	case reflect.Chan:
		l.add(v)
	case reflect.Pointer:
		if pick(v.Type().Elem()) && l.add(v) {
			l.addParts(v.Elem(), pick)
		}
	}
}
