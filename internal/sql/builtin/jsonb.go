package builtin

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/decimal"
	"regionfast/internal/sql/types/jsontext"
)

// This file has the searches and edits that only jsonb has.

func init() {
	doc := jsonb.sqlType
	for name, outer := range map[string]int{"@> jsonb_contains": 0, "<@ jsonb_contained": 1} {
		define(name, of(doc.Type, doc.Type), types.Bool, func(env *env, a []value) (value, error) {
			container := a[outer].Str()
			part := a[1-outer].Str()
			if jsontext.KindOf(container) == jsontext.Array && jsontext.KindOf(part) < jsontext.Array {
				part = "[" + part + "]"
			}
			return boolean.result(jsonContains(env, container, part), env.Interrupted())
		})
	}
	pure2("? jsonb_exists", doc, text, boolean, func(s, key string) bool { return jsonKeys(s)[key] })
	pure2("?| jsonb_exists_any", doc, textArray, boolean, func(s string, keys []value) bool { return anyKey(s, keys, true) })
	pure2("?& jsonb_exists_all", doc, textArray, boolean, func(s string, keys []value) bool { return !anyKey(s, keys, false) })
	pure2("|| jsonb_concat", doc, doc, doc, jsonConcat)
	try2("- jsonb_delete", doc, text, doc, func(s, key string) (string, error) { return jsonWithout(s, []value{types.NewString(key)}) })
	try2("- jsonb_delete", doc, textArray, doc, jsonWithout)
	try2("- jsonb_delete", doc, int4, doc, func(s string, i int64) (string, error) {
		if err := needKind(s, jsontext.Array, "delete by integer index from"); err != nil {
			return "", err
		}
		return jsonEdit{action: remove}.apply(s, []value{types.NewString(strconv.FormatInt(i, 10))})
	})
	try2("#- jsonb_delete_path", doc, textArray, doc, jsonEdit{action: remove}.apply)
	editor := func(name string, ifFalse, ifTrue editAction, byDefault bool) {
		define(name, of(doc.Type, textArray.Type, doc.Type, types.Bool), doc.Type, func(env *env, a []value) (value, error) {
			edit := jsonEdit{action: map[bool]editAction{false: ifFalse, true: ifTrue}[a[3].Bool()], value: a[2].Str()}
			s, err := edit.apply(a[0].Str(), a[1].List())
			if err != nil {
				return null, err
			}
			return jsonb.adopt(env, s)
		}).withDefaults(types.NewBool(byDefault))
	}
	editor("jsonb_set", overwrite, overwriteOrCreate, true)
	editor("jsonb_insert", insertBefore, insertAfter, false)
	define("jsonb_set_lax", of(doc.Type, textArray.Type, doc.Type, types.Bool, types.Text), doc.Type, jsonbSetLax).
		onNull().withDefaults(types.NewBool(true), types.NewString("use_json_null"))
	// This is what an assignment to a subscript calls.
	define("jsonb_set_member", of(doc.Type, types.Text, doc.Type), doc.Type, jsonbSetMember).onNull()
	define("jsonb_pretty", of(doc.Type), types.Text, func(env *env, a []value) (value, error) {
		w := newJSONWriter(env)
		w.indented(a[0].Str(), "\n")
		return text.result(w.finish())
	})
	for _, j := range []jsonType{json, jsonb} {
		define(j.Name+"_strip_nulls", of(j.Type), j.Type, func(env *env, a []value) (value, error) {
			if err := jsontext.CheckEscapes(a[0].Str()); err != nil {
				return null, err
			}
			w := newJSONWriter(env)
			w.withoutNulls(a[0].Str())
			return w.as(j, "")
		})
	}
}

// jsonContains can take the product of the sizes, so it gives up if the statement is interrupted.
func jsonContains(env *env, container, part string) bool {
	kind := jsontext.KindOf(part)
	switch {
	case kind != jsontext.KindOf(container), env.Interrupted() != nil:
		return false
	case kind == jsontext.Number:
		return decimal.Compare(jsontext.NumberOf(container), jsontext.NumberOf(part)) == 0
	case kind == jsontext.Object:
		values := map[string]string{}
		for _, m := range jsontext.Members(container) {
			values[m.Key] = m.Value
		}
		return !slices.ContainsFunc(jsontext.Members(part), func(m jsontext.ObjectMember) bool {
			return values[m.Key] == "" || !jsonContains(env, values[m.Key], m.Value)
		})
	case kind == jsontext.Array:
		elements := jsontext.Elements(container)
		return !slices.ContainsFunc(jsontext.Elements(part), func(wanted string) bool {
			return !slices.ContainsFunc(elements, func(e string) bool { return jsonContains(env, e, wanted) })
		})
	}
	return container == part
}

// asElements takes anything but an array for an array of one.
func asElements(s string) []string {
	if jsontext.KindOf(s) == jsontext.Array {
		return jsontext.Elements(s)
	}
	return []string{s}
}

// jsonKeys returns the keys of an object, or the strings in an array.
func jsonKeys(s string) map[string]bool {
	keys := map[string]bool{}
	for _, m := range jsontext.Members(s) {
		keys[m.Key] = true
	}
	for _, e := range asElements(s) {
		if jsontext.KindOf(e) == jsontext.String {
			keys[jsontext.Unquote(e)] = true
		}
	}
	return keys
}

// anyKey reports whether any of the keys is present, or any is absent.
func anyKey(s string, keys []value, present bool) bool {
	has := jsonKeys(s)
	return slices.ContainsFunc(keys, func(key value) bool { return !key.IsNull() && has[key.Str()] == present })
}

func jsonConcat(a, b string) string {
	if jsontext.KindOf(a) == jsontext.Object && jsontext.KindOf(b) == jsontext.Object {
		return jsontext.NewObject(append(jsontext.Members(a), jsontext.Members(b)...))
	}
	return jsontext.NewArray(append(asElements(a), asElements(b)...))
}

func jsonWithout(s string, keys []value) (string, error) {
	unwanted := map[string]bool{}
	for _, key := range keys {
		unwanted[key.Str()] = unwanted[key.Str()] || !key.IsNull()
	}
	switch jsontext.KindOf(s) {
	case jsontext.Object:
		isUnwanted := func(m jsontext.ObjectMember) bool { return unwanted[m.Key] }
		return jsontext.NewObject(slices.DeleteFunc(jsontext.Members(s), isUnwanted)), nil
	case jsontext.Array:
		return jsontext.NewArray(slices.DeleteFunc(jsontext.Elements(s), func(e string) bool {
			return jsontext.KindOf(e) == jsontext.String && unwanted[jsontext.Unquote(e)]
		})), nil
	}
	return "", invalid("cannot delete from scalar")
}

type editAction uint8

const (
	remove editAction = iota
	overwrite
	overwriteOrCreate
	insertBefore
	insertAfter
)

// jsonEdit is a change at the end of a path. If the path breaks off before its last step, nothing changes.
type jsonEdit struct {
	action editAction
	value  string
}

func (e jsonEdit) apply(s string, path []value) (string, error) {
	switch {
	case jsontext.KindOf(s) < jsontext.Array:
		return "", invalid("cannot change a path in a scalar")
	case len(path) == 0, e.action <= overwrite && len(s) == len("[]"):
		return s, nil
	}
	return e.within(s, path)
}

func (e jsonEdit) within(s string, path []value) (string, error) {
	switch kind := jsontext.KindOf(s); {
	case path[0].IsNull():
		return "", sqlerr.New(sqlerr.NullValueNotAllowed, "path element is null")
	case kind == jsontext.Object:
		members, err := e.inObject(jsontext.Members(s), path)
		return jsontext.NewObject(members), err
	case kind == jsontext.Array:
		elements, err := e.inArray(jsontext.Elements(s), path)
		return jsontext.NewArray(elements), err
	}
	return s, nil
}

func (e jsonEdit) inObject(members []jsontext.ObjectMember, path []value) (_ []jsontext.ObjectMember, err error) {
	switch i := slices.IndexFunc(members, func(m jsontext.ObjectMember) bool { return m.Key == path[0].Str() }); {
	case i < 0 && len(path) == 1 && e.action > overwrite:
		members = append(members, jsontext.ObjectMember{Key: path[0].Str(), Value: e.value})
	case i < 0:
	case len(path) > 1:
		members[i].Value, err = e.within(members[i].Value, path[1:])
	case e.action == remove:
		members = slices.Delete(members, i, i+1)
	case e.action >= insertBefore:
		err = invalid("cannot replace existing key")
	default:
		members[i].Value = e.value
	}
	return members, err
}

func (e jsonEdit) inArray(elements []string, path []value) ([]string, error) {
	index, err := strconv.ParseInt(strings.TrimLeft(path[0].Str(), " "), 10, 32)
	if err != nil {
		return nil, sqlerr.New(sqlerr.InvalidTextRepresentation, `path element is not an integer: "%s"`, path[0].Str())
	}
	i := int(fromEnd(index, len(elements)))
	switch missing := i < 0 || i >= len(elements); {
	case missing && len(path) == 1 && e.action > overwrite:
		elements = slices.Insert(elements, min(max(i, 0), len(elements)), e.value)
	case missing:
	case len(path) > 1:
		elements[i], err = e.within(elements[i], path[1:])
	case e.action == remove:
		elements = slices.Delete(elements, i, i+1)
	case e.action >= insertBefore:
		elements = slices.Insert(elements, i+int(e.action-insertBefore), e.value)
	default:
		elements[i] = e.value
	}
	return elements, err
}

func (w *jsonWriter) indented(s, newLine string) {
	if jsontext.KindOf(s) < jsontext.Array || w.err != nil {
		w.add(s)
		return
	}
	inner := newLine + "    "
	separator := ""
	w.add(s[:1])
	for _, e := range jsontext.Elements(s) {
		w.add(separator, inner)
		w.indented(e, inner)
		separator = ","
	}
	for _, m := range jsontext.Members(s) {
		w.add(separator, inner)
		w.quoted(m.Key)
		w.add(": ")
		w.indented(m.Value, inner)
		separator = ","
	}
	w.add(newLine, s[len(s)-1:])
}

func (w *jsonWriter) withoutNulls(s string) {
	s = jsontext.Trim(s)
	if jsontext.KindOf(s) == jsontext.String {
		w.quoted(jsontext.Unquote(s))
		return
	} else if jsontext.KindOf(s) < jsontext.Array {
		w.add(s)
		return
	}
	separator := ""
	w.add(s[:1])
	for _, e := range jsontext.Elements(s) {
		w.add(separator)
		w.withoutNulls(e)
		separator = ","
	}
	for _, m := range jsontext.Members(s) {
		if jsontext.KindOf(m.Value) != jsontext.Null {
			w.add(separator)
			w.quoted(m.Key)
			w.add(":")
			w.withoutNulls(m.Value)
			separator = ","
		}
	}
	w.add(s[len(s)-1:])
}

// jsonbSetLax is jsonb_set with a last argument that says what to do if the new value is NULL.
func jsonbSetLax(env *env, a []value) (value, error) {
	target := a[0]
	path := a[1]
	replacement := a[2]
	create := a[3]
	treatment := a[4]
	if target.IsNull() || path.IsNull() || create.IsNull() {
		return null, nil
	}
	edit := jsonEdit{action: overwrite, value: replacement.Str()}
	if create.Bool() {
		edit.action = overwriteOrCreate
	}
	switch {
	case !replacement.IsNull() && !treatment.IsNull():
	case treatment.Str() == "use_json_null":
		edit.value = "null"
	case treatment.Str() == "delete_key":
		edit.action = remove
	case treatment.Str() == "return_target":
		return target, nil
	case treatment.Str() == "raise_exception":
		return null, sqlerr.New(sqlerr.NullValueNotAllowed, "JSON value must not be null")
	default:
		return null, invalid(`null_value_treatment must be "delete_key", "return_target", "use_json_null", ` +
			`or "raise_exception"`)
	}
	s, err := edit.apply(target.Str(), path.List())
	if err != nil {
		return null, err
	}
	return jsonb.adopt(env, s)
}

// jsonbSetMember sets a member or an element. What is missing is made, and a gap in an array is filled with nulls.
func jsonbSetMember(env *env, a []value) (value, error) {
	if a[1].IsNull() {
		return null, sqlerr.New(sqlerr.NullValueNotAllowed, "jsonb subscript in assignment must not be null")
	}
	i, notNumber := strconv.Atoi(a[1].Str())
	s := a[0].Str()
	if s == "" && notNumber == nil {
		s = "[]"
	} else if s == "" {
		s = "{}"
	}
	member := cmp.Or(a[2].Str(), "null")
	elements := jsontext.Elements(s)
	switch kind := jsontext.KindOf(s); {
	case kind < jsontext.Array:
		return null, invalid("cannot replace existing key")
	case kind == jsontext.Object || notNumber != nil:
	case i < -len(elements):
		return null, invalid("path element is out of range: %d", i)
	case i > types.MaxValueBytes/len("null, "):
		return null, types.ErrTooLarge()
	case i > len(elements):
		if err := env.Reserve(32 * i); err != nil {
			return null, err
		}
		s = jsontext.NewArray(append(elements, slices.Repeat([]string{"null"}, i-len(elements))...))
	}
	s, err := jsonEdit{action: overwriteOrCreate, value: member}.apply(s, a[1:2])
	if err != nil {
		return null, err
	}
	return jsonb.adopt(env, s)
}
