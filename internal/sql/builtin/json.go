package builtin

import (
	"strconv"

	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/jsontext"
)

// This file has what takes json and jsonb apart. Both are text, so one function serves the two.

// jsonType is json or jsonb.
type jsonType struct {
	sqlType[string]
	// adopt makes a value of JSON that was not cut from one: it checks the depth, and makes jsonb canonical.
	adopt func(*env, string) (value, error)
}

func newJSONType(t *types.Type, wrap func(string) value) jsonType {
	return jsonType{stringType(t, wrap), func(env *env, s string) (value, error) {
		if err := checkSize(len(s)); err != nil {
			return null, err
		}
		return t.Parse(env, s)
	}}
}

var (
	json  = newJSONType(types.JSON, types.NewString)
	jsonb = newJSONType(types.JSONB, types.NewJSONB)
)

func init() {
	for _, j := range []jsonType{json, jsonb} {
		defineJSONParts(j, "", "", j.Type, j.put)
		defineJSONParts(j, ">", "_text", types.Text, jsonAsText)
		pure1(j.Name+"_typeof", j.sqlType, text, func(s string) string { return jsontext.KindOf(s).String() })
		try1(j.Name+"_array_length", j.sqlType, int4, func(s string) (int64, error) {
			return int64(len(jsontext.Elements(s))), needKind(s, jsontext.Array, "get array length of")
		})
		set(j.Name+"_object_keys", of(j.Type), types.Text, func(_ *env, a []value) (Next, error) {
			if err := jsontext.CheckEscapes(a[0].Str()); err != nil {
				return nil, err
			}
			var keys []value
			for _, m := range jsontext.Members(a[0].Str()) {
				keys = append(keys, types.NewString(m.Key))
			}
			return each(keys, 1), needKind(a[0].Str(), jsontext.Object, "call "+j.Name+"_object_keys on")
		})
	}
}

func needKind(s string, want jsontext.Kind, action string) error {
	switch kind := jsontext.KindOf(s); {
	case kind == want:
		return nil
	case kind < jsontext.Array:
		return invalid("cannot %s a scalar", action)
	default:
		return invalid("cannot %s an %s", action, kind)
	}
}

func jsonAsText(s string) (value, error) {
	switch jsontext.KindOf(s) {
	case jsontext.Null:
		return null, nil
	case jsontext.String:
		if err := jsontext.CheckEscapes(s); err != nil {
			return null, err
		}
		s = jsontext.Unquote(s)
	}
	return text.put(s)
}

// defineJSONParts declares the ways to get at parts of a value, either as JSON (->) or as text (->>).
func defineJSONParts(j jsonType, operatorSuffix, nameSuffix string, result *types.Type, put func(string) (value, error)) {
	found := func(s string, ok bool) (value, error) {
		if !ok {
			return null, nil
		}
		return put(s)
	}
	try2("->"+operatorSuffix, j.sqlType, text, raw(result), func(s, key string) (value, error) { return found(jsontext.Lookup(s, key)) })
	try2("->"+operatorSuffix, j.sqlType, int4, raw(result), func(s string, i int64) (value, error) {
		if j.Type == types.JSONB && jsontext.KindOf(s) < jsontext.Array { // jsonb takes a scalar for an array of one
			return found(s, i == 0 || i == -1)
		}
		return found(jsonElement(s, i))
	})
	try2("#>"+operatorSuffix, j.sqlType, textArray, raw(result), func(s string, path []value) (value, error) { return found(jsonAtPath(s, path)) })
	define(j.Name+"_extract_path"+nameSuffix, of(j.Type, types.Text), result, func(_ *env, a []value) (value, error) {
		return found(jsonAtPath(a[0].Str(), a[1:]))
	}).variadic()

	key := types.Field{Name: "key", Type: types.Text}
	part := types.Field{Name: "value", Type: result}
	declare(j.Name+"_array_elements"+nameSuffix, Func{
		Args: of(j.Type), Result: result, Columns: []types.Field{part},
		Rows: func(_ *env, a []value) (Next, error) {
			var rows []value
			for _, e := range jsontext.Elements(a[0].Str()) {
				v, err := put(e)
				if err != nil {
					return nil, err
				}
				rows = append(rows, v)
			}
			return each(rows, 1), needKind(a[0].Str(), jsontext.Array, "extract elements from")
		},
	})
	declare(j.Name+"_each"+nameSuffix, Func{
		Args: of(j.Type), Result: types.NewRecord([]types.Field{key, part}), Columns: []types.Field{key, part},
		Rows: func(_ *env, a []value) (Next, error) {
			if err := jsontext.CheckEscapes(a[0].Str()); err != nil {
				return nil, err
			}
			var rows []value
			for _, m := range jsontext.Members(a[0].Str()) {
				v, _ := put(m.Value) // a part is no larger than the whole
				rows = append(rows, types.NewString(m.Key), v)
			}
			return each(rows, 2), needKind(a[0].Str(), jsontext.Object, "call "+j.Name+"_each on")
		},
	})
}

// fromEnd turns a negative index into one from the start.
func fromEnd(i int64, length int) int64 {
	if i < 0 {
		return i + int64(length)
	}
	return i
}

func jsonElement(s string, i int64) (string, bool) {
	elements := jsontext.Elements(s)
	i = fromEnd(i, len(elements))
	if i < 0 || i >= int64(len(elements)) {
		return "", false
	}
	return elements[i], true
}

func jsonAtPath(s string, path []value) (_ string, ok bool) {
	for _, step := range path {
		if i, err := strconv.ParseInt(step.Str(), 10, 32); err == nil && jsontext.KindOf(s) == jsontext.Array {
			s, ok = jsonElement(s, i)
		} else {
			s, ok = jsontext.Lookup(s, step.Str())
		}
		if !ok || step.IsNull() {
			return "", false
		}
	}
	return jsontext.Trim(s), true
}
