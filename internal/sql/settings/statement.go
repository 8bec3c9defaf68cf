package settings

import (
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// Text returns the value that SET gives a parameter.
func Text(name string, args []*pg.Node) (string, error) {
	isPath := Fold(name) == "search_path"
	if len(args) > 1 && !isPath && Fold(name) != "datestyle" {
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "SET %s takes only one argument", name)
	}
	var parts []string
	for _, arg := range args {
		switch c := arg.GetAConst(); {
		case c == nil:
			return zoneOfInterval(arg.GetTypeCast().GetArg().GetAConst().GetSval().GetSval())
		case c.GetIval() != nil:
			parts = append(parts, strconv.Itoa(int(c.GetIval().Ival)))
		case c.GetFval() != nil:
			parts = append(parts, c.GetFval().Fval)
		case isPath:
			parts = append(parts, catalog.Quote(c.GetSval().GetSval()))
		default:
			parts = append(parts, c.GetSval().GetSval())
		}
	}
	return strings.Join(parts, ", "), nil
}

// zoneOfInterval turns the '-08:00' of SET TIME ZONE INTERVAL into hours.
func zoneOfInterval(text string) (string, error) {
	offset, err := time.ParseDuration(strings.Replace(text, ":", "h", 1) + "m")
	if err != nil || !strings.Contains(text, ":") {
		return "", sqlerr.Unsupported("a time zone's interval that is not in the form '+05:30'")
	}
	return strconv.FormatFloat(offset.Hours(), 'f', -1, 64), nil
}
