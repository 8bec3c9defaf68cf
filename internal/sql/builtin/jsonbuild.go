package builtin

import (
	"cmp"
	"strconv"
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/jsontext"
)

// This file has what makes JSON of other values. Each function spaces its json as PostgreSQL's does.

func init() {
	converter := func(name string, arg *types.Type, j jsonType) {
		typed(name, of(arg), j.Type, func(env *env, t []*types.Type, a []value) (value, error) {
			w := newJSONWriter(env)
			w.value(env, t[0], a[0])
			return w.as(j, "")
		}).stable()
	}
	converter("row_to_json", types.Record, json)
	converter("array_to_json", types.AnyArray, json)
	typed("row_to_json", of(types.Record, types.Bool), json.Type, toJSONLines).stable()
	typed("array_to_json", of(types.AnyArray, types.Bool), json.Type, toJSONLines).stable()
	for _, j := range []jsonType{json, jsonb} {
		converter("to_"+j.Name, types.AnyElement, j)
		defineJSONBuilders(j)
		defineJSONAggregates(j)
	}
}

type jsonWriter struct {
	builder
	items int
}

func newJSONWriter(env *env) jsonWriter { return jsonWriter{builder: builder{env: env}} }

// quoted writes a string. Escapes can make it six times as long, so it goes a piece at a time.
func (w *jsonWriter) quoted(s string) {
	const pieceBytes = 64 << 10
	w.add(`"`)
	for s != "" && w.err == nil {
		n := min(len(s), pieceBytes)
		piece := jsontext.AppendQuoted(nil, s[:n])
		w.add(string(piece[1 : len(piece)-1]))
		s = s[n:]
	}
	w.add(`"`)
}

// as returns what has been written, with an ending.
func (w *jsonWriter) as(j jsonType, ending string) (value, error) {
	s, err := w.finish()
	if err != nil {
		return null, err
	}
	return j.adopt(w.env, s+ending)
}

// item begins an element or a member of the outermost value.
func (w *jsonWriter) item(separator string) {
	w.items++
	if w.items > 1 {
		w.add(separator)
	}
}

func (w *jsonWriter) value(env *env, t *types.Type, v value) {
	switch base := t.Base(); {
	case w.err != nil:
	case v.IsNull():
		w.add("null")
	case v.Kind() == types.KindList:
		w.list(env, t, v.List())
	case base == types.JSON || base == types.JSONB:
		w.add(v.Str())
	default:
		s := scalarText(env, t, v)
		if number := t.IsInteger() || t.Kind == types.KindFloat || t.Kind == types.KindNumeric; base == types.Bool || number && s[len(s)-1] <= '9' {
			w.add(s)
		} else {
			w.quoted(s) // as NaN and Infinity are too
		}
	}
}

func scalarText(env *env, t *types.Type, v value) string {
	switch t.Base() {
	case types.Bool:
		return strconv.FormatBool(v.Bool())
	case types.Timestamp:
		return string(datetime.AppendTimestamp(nil, v.Int(), nil, true))
	case types.Timestamptz:
		return string(datetime.AppendTimestamp(nil, v.Int(), env.Location(), true))
	}
	return t.Format(env, v)
}

func (w *jsonWriter) list(env *env, t *types.Type, list []value) {
	brackets := "{}"
	if t.Elem != nil {
		brackets = "[]"
	}
	w.add(brackets[:1])
	for i, v := range list {
		if i > 0 {
			w.add(",")
		}
		if t.Elem != nil {
			w.value(env, t.Elem, v)
			continue
		}
		if i < len(t.Fields) && t.Fields[i].OtherNames {
			w.err = cmp.Or[error](w.err, sqlerr.Unsupported("JSON of mixed records whose fields have unlike names"))
		} else if i < len(t.Fields) && t.Fields[i].Name != "" {
			w.quoted(t.Fields[i].Name)
		} else {
			w.quoted("f" + strconv.Itoa(i+1))
		}
		w.add(":")
		w.value(env, t.FieldType(i, v), v)
	}
	w.add(brackets[1:])
}

// member writes a key and a value.
func (w *jsonWriter) member(env *env, t []*types.Type, pair []value) error {
	switch {
	case pair[0].IsNull():
		return invalid("object key must not be null")
	case pair[0].Kind() == types.KindList || t[0] == types.JSON || t[0] == types.JSONB:
		return invalid("key value must be scalar, not array, composite, or json")
	}
	w.item(", ")
	w.quoted(scalarText(env, t[0], pair[0]))
	w.add(" : ")
	w.value(env, t[1], pair[1])
	return w.err
}

func defineJSONBuilders(j jsonType) {
	array := func(env *env, t []*types.Type, a []value) (value, error) {
		w := newJSONWriter(env)
		w.add("[")
		for i, v := range a {
			w.item(", ")
			w.value(env, t[i], v)
		}
		return w.as(j, "]")
	}
	object := func(env *env, t []*types.Type, a []value) (value, error) {
		if len(a)%2 != 0 {
			return null, invalid("argument list must have even number of elements")
		}
		w := newJSONWriter(env)
		w.add("{")
		for i := 0; i < len(a); i += 2 {
			if err := w.member(env, t[i:], a[i:]); err != nil {
				return null, err
			}
		}
		return w.as(j, "}")
	}
	typed(j.Name+"_build_array", nil, j.Type, array).stable()
	typed(j.Name+"_build_array", of(types.Any), j.Type, array).onNull().variadic().stable()
	typed(j.Name+"_build_object", nil, j.Type, object).stable()
	typed(j.Name+"_build_object", of(types.Any), j.Type, object).onNull().variadic().stable()

	zip := func(keys, values []value) (value, error) {
		if len(keys) != len(values) {
			return null, sqlerr.New(sqlerr.ArraySubscriptError, "there must be as many keys as values")
		}
		var w jsonWriter
		w.add("{")
		for i := range keys {
			if keys[i].IsNull() {
				return null, sqlerr.New(sqlerr.NullValueNotAllowed, "null value not allowed for object key")
			}
			if err := w.member(nil, of(types.Text, types.Text), []value{keys[i], values[i]}); err != nil {
				return null, err
			}
		}
		return w.as(j, "}")
	}
	try2(j.Name+"_object", textArray, textArray, raw(j.Type), zip)
	try1(j.Name+"_object", textArray, raw(j.Type), func(list []value) (value, error) {
		var halves [2][]value
		for i, v := range list {
			halves[i%2] = append(halves[i%2], v)
		}
		return zip(halves[0], halves[1])
	})
}

func defineJSONAggregates(j jsonType) {
	for name, args := range map[string][]*types.Type{"_agg": of(types.AnyElement), "_object_agg": of(types.Any, types.Any)} {
		bind := func(f *Func) error {
			f.Aggregate = func() Accumulator { return &jsonCollector{result: j, args: f.Args} }
			return nil
		}
		f := Func{Args: args, Result: j.Type, Bind: bind}
		_ = bind(&f) // so that the declaration, too, shows that it is an aggregate
		declare(j.Name+name, f).onNull().grows().stable()
	}
}

// jsonCollector gathers one argument into an array, or two into an object.
type jsonCollector struct {
	jsonWriter
	result  jsonType
	args    []*types.Type
	session *env // of the latest Add, for Result
}

func (c *jsonCollector) Add(env *env, a []value) error {
	c.session = env
	if len(a) == 2 {
		if c.items == 0 {
			c.add("{ ")
		}
		return c.member(env, c.args, a)
	}
	c.item(", ")
	if c.items == 1 {
		c.add("[")
	} else if a[0].Kind() == types.KindList {
		c.add("\n ")
	}
	c.value(env, c.args[0], a[0])
	return c.err
}

func (c *jsonCollector) Result() (value, error) {
	defer c.session.Account().ReleaseScratch()
	whole := c.jsonWriter
	whole.env = c.session // making jsonb of it takes time and memory
	switch {
	case c.items == 0:
		return null, nil
	case len(c.args) == 2:
		return whole.as(c.result, " }")
	}
	return whole.as(c.result, "]")
}

// toJSONLines converts a row or an array, and if asked puts each of its own parts on a line.
func toJSONLines(env *env, t []*types.Type, a []value) (value, error) {
	w := newJSONWriter(env)
	w.value(env, t[0], a[0])
	plain, err := w.as(json, "")
	if err != nil || !a[1].Bool() {
		return plain, err
	}
	text := plain.Str()
	parts := jsontext.Elements(text)
	for _, m := range jsontext.Members(text) {
		parts = append(parts, string(jsontext.AppendQuoted(nil, m.Key))+":"+m.Value)
	}
	return types.NewString(text[:1] + strings.Join(parts, ",\n ") + text[len(text)-1:]), nil
}
