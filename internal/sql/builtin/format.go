package builtin

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"

	"regionfast/internal/sql/builtin/template"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

// This file has the functions that turn values of other types into text, and back.

func init() {
	concatenate := func(env *env, t []*types.Type, a []value) (value, error) {
		left, leftErr := asText(env, t[0], a[0])
		right, rightErr := asText(env, t[1], a[1])
		return text.result(left+right, cmp.Or(leftErr, rightErr))
	}
	typed("||", of(types.AnyNonArray, types.Text), types.Text, concatenate).stable()
	typed("||", of(types.Text, types.AnyNonArray), types.Text, concatenate).stable()
	typed("concat", of(types.Any), types.Text, func(env *env, t []*types.Type, a []value) (value, error) {
		return text.result(join(env, "", t, a))
	}).onNull().variadic().stable()
	typed("concat_ws", of(types.Text, types.Any), types.Text, func(env *env, t []*types.Type, a []value) (value, error) {
		if a[0].IsNull() {
			return null, nil
		}
		return text.result(join(env, a[0].Str(), t[1:], a[1:]))
	}).onNull().variadic().stable()
	typed("format", of(types.Text), types.Text, format).stable()
	typed("format", of(types.Text, types.Any), types.Text, format).onNull().variadic().stable()
	pure1("quote_ident", text, text, QuoteIdentifier)
	quote := func(env *env, t []*types.Type, a []value) (value, error) {
		if a[0].IsNull() {
			return text.put("NULL")
		}
		s, err := asText(env, t[0], a[0])
		return text.result(QuoteLiteral(s), err)
	}
	for _, t := range of(types.Text, types.AnyElement) {
		typed("quote_literal", of(t), types.Text, quote).stable()
		typed("quote_nullable", of(t), types.Text, quote).onNull().stable()
	}
	defineTemplates()
}

// asText returns what a cast to text gives, which for a few types is not how they print.
func asText(env *env, t *types.Type, v value) (string, error) {
	switch t.Base() {
	case types.Inet:
		return types.NetworkText(v.Inet()), nil
	case types.Bool:
		return strconv.FormatBool(v.Bool()), nil
	case types.Bpchar:
		return strings.TrimRight(v.Str(), " "), nil
	}
	return t.Text(env, v)
}

func join(env *env, separator string, t []*types.Type, values []value) (string, error) {
	out := builder{env: env}
	before := ""
	for i, v := range values {
		if !v.IsNull() && out.err == nil {
			out.add(before)
			out.addValue(t[i], v)
			before = separator
		}
	}
	return out.finish()
}

// QuoteLiteral returns SQL for a string.
func QuoteLiteral(s string) string {
	quoted := "'" + strings.ReplaceAll(s, "'", "''") + "'"
	if strings.Contains(s, `\`) {
		return "E" + strings.ReplaceAll(quoted, `\`, `\\`)
	}
	return quoted
}

var plainIdentifier = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)

// QuoteIdentifier returns SQL for a name, with quotes only if it needs them.
func QuoteIdentifier(name string) string {
	if plainIdentifier.MatchString(name) && !mustBeQuoted[name] {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// specifier is %[position$][-][width or *[position$]]type.
var specifier = regexp.MustCompile(`(?s)^%(?:(\d+)\$)?(-*)(?:(\d+)|(\*)(?:(\d+)\$)?)?(.?)`)

// formatter hands out the arguments of format.
type formatter struct {
	env   *env
	types []*types.Type
	args  []value
	last  int
}

// take returns the argument at a position, or if there is none the one after the last that was taken.
func (f *formatter) take(position string) (s string, isNull bool, err error) {
	f.last++
	if position != "" {
		f.last, _ = strconv.Atoi(position)
	}
	if f.last == 0 {
		return "", false, invalid("format specifies argument 0, but arguments are numbered from 1")
	}
	if f.last >= len(f.args) {
		return "", false, invalid("too few arguments for format()")
	}
	if f.args[f.last].IsNull() {
		return "", true, nil
	}
	s, err = f.types[f.last].Text(f.env, f.args[f.last])
	return s, false, err
}

func (f *formatter) convert(spec []string) (string, error) {
	position := spec[1]
	leftAligned := spec[2] != ""
	width := spec[3]
	star := spec[4]
	widthPosition := spec[5]
	verb := spec[6]
	if verb != "s" && verb != "I" && verb != "L" {
		return "", invalid(`unrecognized format() type specifier "%s"`, verb)
	}
	var err error
	noWidth := width == ""
	if star != "" {
		if width, noWidth, err = f.take(widthPosition); err != nil {
			return "", err
		}
	}
	columns := types.NewInt(0)
	if !noWidth {
		if columns, err = types.Int4.Parse(nil, width); err != nil {
			return "", err
		}
	}
	s, isNull, err := f.take(position)
	switch {
	case err != nil:
		return "", err
	case verb == "I" && isNull:
		return "", sqlerr.New(sqlerr.NullValueNotAllowed, "null values cannot be formatted as an SQL identifier")
	case verb == "I":
		s = QuoteIdentifier(s)
	case verb == "L" && isNull:
		s = "NULL"
	case verb == "L":
		s = QuoteLiteral(s)
	}
	missing := max(columns.Int(), -columns.Int()) - characters.count(s)
	if err := f.env.Reserve(ifAllowed(int(missing))); err != nil {
		return "", err
	}
	filling, err := repeat(" ", missing)
	if leftAligned || columns.Int() < 0 {
		return s + filling, err
	}
	return filling + s, err
}

func format(env *env, t []*types.Type, a []value) (value, error) {
	if a[0].IsNull() {
		return null, nil
	}
	f := formatter{env: env, types: t, args: a}
	out := builder{env: env}
	for rest := a[0].Str(); rest != "" && out.err == nil; {
		piece, _, _ := strings.Cut(rest, "%")
		length := len(piece)
		if strings.HasPrefix(rest, "%%") {
			piece = "%"
			length = 2
		} else if length == 0 {
			spec := specifier.FindStringSubmatch(rest)
			piece, out.err = f.convert(spec)
			length = len(spec[0])
		}
		out.add(piece)
		rest = rest[length:]
	}
	return text.result(out.finish())
}

func defineTemplates() {
	toChar := func(t *types.Type, write func(env *env, v value, picture string) (string, error)) {
		define("to_char", of(t, types.Text), types.Text, func(env *env, a []value) (value, error) {
			if t.Category != types.CategoryNumeric && (a[1].Str() == "" || !datetime.IsFinite(a[0].Int())) {
				return null, nil
			}
			return text.result(write(env, a[0], a[1].Str()))
		}).stable()
	}
	toChar(types.Timestamp, func(_ *env, v value, p string) (string, error) { return template.FormatTimestamp(p, v.Int(), nil) })
	toChar(types.Timestamptz, func(env *env, v value, p string) (string, error) {
		return template.FormatTimestamp(p, v.Int(), env.Location())
	})
	toChar(types.Interval, func(_ *env, v value, p string) (string, error) { return template.FormatInterval(p, v.Interval()) })
	toChar(types.Numeric, func(_ *env, v value, p string) (string, error) { return template.FormatNumber(p, v.Numeric()) })
	for _, t := range of(types.Int4, types.Int8) {
		toChar(t, func(_ *env, v value, p string) (string, error) {
			return template.FormatNumber(p, decimal.FromInt(v.Int()))
		})
	}
	for t, digits := range map[*types.Type]int{types.Float4: 6, types.Float8: 15} {
		toChar(t, func(_ *env, v value, p string) (string, error) {
			return template.FormatFloat(p, v.Float(), digits)
		})
	}
	try2("to_number", text, text, raw(types.Numeric), func(s, picture string) (value, error) {
		if picture == "" {
			return null, nil
		}
		return numeric.result(template.ParseNumber(picture, s))
	}).stable()
	define("to_timestamp", of(types.Text, types.Text), types.Timestamptz, func(env *env, a []value) (value, error) {
		return timestamptz.result(template.ParseTimestamp(a[1].Str(), a[0].Str(), env.Location()))
	}).stable()
	try2("to_date", text, text, date, func(s, picture string) (int64, error) { return template.ParseDate(picture, s) }).stable()
}
