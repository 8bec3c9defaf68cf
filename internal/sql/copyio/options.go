// Package copyio reads and writes the three formats of COPY: text, CSV and binary.
//
// It deals in fields, not values: a field is a type's text form (or in the binary format its binary
// form), and nil is NULL. Errors are *sqlerr.Error, with PostgreSQL's SQLSTATEs.
package copyio

import (
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/sqlerr"
)

// Options are those of one COPY statement.
type Options struct {
	Binary bool
	// Encoding is the file's. In the binary format, converting it is left to the caller.
	Encoding charset.Encoding

	csv, header, matchHeader            bool
	delimiter, quote, escape            byte
	null                                string
	forceQuote, forceNull, forceNotNull columnSet
}

// columnSet holds names of columns, or "" for all.
type columnSet map[string]bool

func (s columnSet) has(column string) bool { return s != nil && (s[""] || s[column]) }

// CheckColumns returns an error if an option names a column that is not one of those copied.
func (o Options) CheckColumns(copied []string) error {
	for _, set := range []columnSet{o.forceQuote, o.forceNull, o.forceNotNull} {
		for name := range set {
			if name != "" && !slices.Contains(copied, name) {
				return sqlerr.New(sqlerr.UndefinedColumn, "column %q is not among those of the COPY", name)
			}
		}
	}
	return nil
}

// ParseOptions checks a statement's options, and fills in the defaults.
func ParseOptions(nodes []*pg_query.Node, client charset.Encoding) (Options, error) {
	given := map[string]*pg_query.Node{}
	for _, node := range nodes {
		option := node.GetDefElem()
		if _, twice := given[option.Defname]; twice {
			return Options{}, sqlerr.New(sqlerr.SyntaxError, "conflicting or redundant options")
		}
		if option.Arg == nil && option.Defname != "header" && option.Defname != "freeze" {
			return Options{}, sqlerr.New(sqlerr.SyntaxError, "option %q is not recognized without a parameter", option.Defname)
		}
		given[option.Defname] = option.Arg
	}
	o := Options{delimiter: '\t', null: `\N`}
	if arg, ok := given["format"]; ok {
		switch word(arg) {
		case "text":
		case "csv":
			o = Options{csv: true, delimiter: ',', quote: '"'}
		case "binary":
			o.Binary = true
		default:
			return o, sqlerr.New(sqlerr.InvalidParameterValue, "COPY format %q not recognized", word(arg))
		}
	}
	o.Encoding = client
	for _, node := range nodes {
		if err := o.set(node.GetDefElem().Defname, node.GetDefElem().Arg); err != nil {
			return o, err
		}
	}
	if o.escape == 0 {
		o.escape = o.quote
	}
	return o, o.check()
}

func (o *Options) set(name string, arg *pg_query.Node) (err error) {
	switch name {
	case "quote", "escape", "force_quote", "force_null", "force_not_null":
		if !o.csv {
			return sqlerr.New(sqlerr.FeatureNotSupported, "COPY %s available only in CSV mode", name)
		}
	case "delimiter", "null":
		if o.Binary {
			return sqlerr.New(sqlerr.SyntaxError, "cannot specify %s in BINARY mode", strings.ToUpper(name))
		}
	}
	switch name {
	case "format", "freeze": // FREEZE only saves PostgreSQL a later vacuum
	case "delimiter":
		o.delimiter, err = oneByte(name, arg)
	case "quote":
		o.quote, err = oneByte(name, arg)
	case "escape":
		o.escape, err = oneByte(name, arg)
	case "null":
		o.null = word(arg)
	case "force_quote":
		o.forceQuote, err = columns(name, arg)
	case "force_null":
		o.forceNull, err = columns(name, arg)
	case "force_not_null":
		o.forceNotNull, err = columns(name, arg)
	case "header":
		switch strings.ToLower(word(arg)) {
		case "", "true", "on", "1":
			o.header = true
		case "match":
			o.header = true
			o.matchHeader = true
		case "false", "off", "0":
		default:
			err = sqlerr.New(sqlerr.SyntaxError, `header requires a Boolean value or "match"`)
		}
	case "encoding":
		var found bool
		o.Encoding, found = charset.Find(word(arg))
		if !found {
			err = sqlerr.Unsupported("COPY encoding %q", word(arg)).WithHint(charset.Hint)
		}
	default:
		err = sqlerr.New(sqlerr.SyntaxError, "option %q not recognized", name)
	}
	return err
}

func (o *Options) check() error {
	switch {
	case o.Binary && o.header:
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot specify HEADER in BINARY mode")
	case strings.ContainsAny(o.null+string(rune(o.delimiter)), "\r\n"):
		return sqlerr.New(sqlerr.InvalidParameterValue, "COPY delimiter and null representation cannot use newline or carriage return")
	case !o.csv && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, o.delimiter) >= 0:
		return sqlerr.New(sqlerr.InvalidParameterValue, `COPY delimiter cannot be "%c"`, o.delimiter)
	case o.csv && o.delimiter == o.quote:
		return sqlerr.New(sqlerr.InvalidParameterValue, "COPY delimiter and quote must be different")
	case strings.IndexByte(o.null, o.delimiter) >= 0:
		return sqlerr.New(sqlerr.FeatureNotSupported, "COPY delimiter must not appear in the NULL specification")
	case o.csv && strings.IndexByte(o.null, o.quote) >= 0:
		return sqlerr.New(sqlerr.FeatureNotSupported, "CSV quote character must not appear in the NULL specification")
	}
	return nil
}

func word(arg *pg_query.Node) string {
	switch {
	case arg.GetBoolean() != nil:
		return strconv.FormatBool(arg.GetBoolean().Boolval)
	case arg.GetInteger() != nil:
		return strconv.Itoa(int(arg.GetInteger().Ival))
	}
	return arg.GetString_().GetSval()
}

func oneByte(name string, arg *pg_query.Node) (byte, error) {
	if s := word(arg); len(s) == 1 {
		return s[0], nil
	}
	return 0, sqlerr.New(sqlerr.FeatureNotSupported, "COPY %s must be a single one-byte character", name)
}

func columns(option string, arg *pg_query.Node) (columnSet, error) {
	if arg.GetAStar() == nil && arg.GetList() == nil {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "argument to option %q must be a list of column names", option)
	}
	set := columnSet{"": arg.GetAStar() != nil}
	for _, item := range arg.GetList().GetItems() {
		set[word(item)] = true
	}
	return set, nil
}
