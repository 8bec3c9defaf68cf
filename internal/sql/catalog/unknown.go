package catalog

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"

	"regionfast/internal/base/assert"
	"regionfast/internal/kv/row"
)

// Another release may have stored fields that this one does not know. When this one rewrites such a row, it carries
// them over, at any depth, for as long as the part that has them remains.

// decodeKnown is decode for a row that has only fields which this binary knows. It reports whether that is so.
func decodeKnown(value []byte, into any) bool {
	decoder := json.NewDecoder(bytes.NewReader(row.Find(value, 0).Bytes))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into) == nil
}

// encodeOver returns the row for a value that replaces an earlier row, which may be nil.
func encodeOver[T any](earlier []byte, value T) []byte {
	var known T
	if len(earlier) == 0 || decodeKnown(earlier, new(T)) || decode(earlier, &known) != nil {
		return encode(value)
	}
	next := treeOf(encode(value))
	carryUnknown(treeOf(earlier), treeOf(encode(known)), next)
	return encode(next)
}

// treeOf returns a row's JSON as maps and slices.
func treeOf(value []byte) (tree any) {
	decoder := json.NewDecoder(bytes.NewReader(row.Find(value, 0).Bytes))
	decoder.UseNumber()
	assert.NoError(decoder.Decode(&tree), "decoding the catalog")
	return tree
}

// carryUnknown adds to next what was in whole, but not in known, which is whole as this binary has understood it.
func carryUnknown(whole, known, next any) {
	switch whole := whole.(type) {
	case map[string]any:
		known, _ := known.(map[string]any)
		next, _ := next.(map[string]any)
		for name, field := range whole {
			_, isKnown := known[name]
			if _, isSet := next[name]; isSet {
				carryUnknown(field, known[name], next[name])
			} else if !isKnown && next != nil {
				next[name] = field
			}
		}
	case []any:
		known, _ := known.([]any)
		next, _ := next.([]any)
		for i := range min(len(whole), len(known)) {
			carryUnknown(whole[i], known[i], successor(known, i, next))
		}
	}
}

// successor returns what has become of an element of a list, or nil if it has gone. An element is told by its ID, or
// else by its contents or its name. One that has changed in both is in its old place, if no others have come or gone.
func successor(list []any, index int, next []any) any {
	element, _ := list[index].(map[string]any)
	find := func(same func(map[string]any) bool) any {
		for _, candidate := range next {
			if candidate, ok := candidate.(map[string]any); ok && same(candidate) {
				return candidate
			}
		}
		return nil
	}
	if id, ok := element["ID"]; ok {
		return find(func(other map[string]any) bool { return other["ID"] == id })
	}
	if index < len(next) && reflect.DeepEqual(list[index], next[index]) {
		return next[index]
	}
	name, named := element["Name"]
	found := find(func(other map[string]any) bool {
		return named && other["Name"] == name || reflect.DeepEqual(other, element)
	})
	if found != nil || len(next) != len(list) {
		return found
	}
	if slices.ContainsFunc(list, func(other any) bool { return reflect.DeepEqual(other, next[index]) }) {
		return nil
	}
	return next[index]
}
