package subscription

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// options is a WITH clause whose values have been checked. A Boolean is "true" or "false", and NONE is empty.
type options map[string]string

var booleans = map[string]string{"true": "true", "on": "true", "1": "true", "false": "false", "off": "false", "0": "false"}

var slotName = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

func parseOptions(nodes []*pg.Node, allowed ...string) (options, error) {
	o := options{}
	for _, n := range nodes {
		name := n.GetDefElem().Defname
		if !slices.Contains(allowed, name) {
			return nil, sqlerr.New(sqlerr.SyntaxError, "unrecognized subscription parameter: %q", name)
		} else if o.has(name) {
			return nil, sqlerr.New(sqlerr.SyntaxError, "conflicting or redundant options")
		}
		value, err := checkOption(name, ddl.OptionText(n.GetDefElem().Arg))
		if err != nil {
			return nil, err
		}
		o[name] = value
	}
	return o, nil
}

func checkOption(name, text string) (string, error) {
	boolean := booleans[strings.ToLower(text)]
	switch {
	case (name == "slot_name" || name == "lsn") && text == "none":
		return "", nil
	case name == "slot_name":
		return text, checkSlotName(text)
	case name == "lsn":
		value, err := types.LSN.Parse(nil, text)
		if err == nil && value.Int() == 0 {
			err = sqlerr.New(sqlerr.InvalidParameterValue, "invalid WAL location (LSN): %s", text)
		}
		return text, err
	case name == "synchronous_commit":
		levels := []string{"local", "remote_write", "remote_apply", "yes", "no"}
		if boolean == "" && !slices.Contains(levels, strings.ToLower(text)) {
			return "", sqlerr.New(sqlerr.InvalidParameterValue, "invalid value for parameter %q: %q", name, text)
		}
		return text, nil
	case boolean == "":
		return "", sqlerr.New(sqlerr.SyntaxError, "%s requires a Boolean value", name)
	case boolean == "true" && (name == "binary" || name == "streaming" || name == "two_phase"):
		return "", sqlerr.Unsupported("a subscription with %s = true", name)
	}
	return boolean, nil
}

func checkSlotName(name string) error {
	if slotName.MatchString(name) {
		return nil
	}
	return sqlerr.New(sqlerr.InvalidName, "replication slot name %q is not valid", name).
		WithHint("Replication slot names may only contain lower case letters, numbers, and the underscore character.")
}

func (o options) has(name string) bool {
	_, given := o[name]
	return given
}

func (o options) text(name, otherwise string) string {
	if o.has(name) {
		return o[name]
	}
	return otherwise
}

func (o options) on(name string, otherwise bool) bool {
	return o[name] == "true" || otherwise && !o.has(name)
}

// reconcile applies the rules by which the options of CREATE SUBSCRIPTION depend on each other.
func (o options) reconcile() error {
	exclusive := func(first, second string) error {
		return sqlerr.New(sqlerr.SyntaxError, "%s and %s = true are mutually exclusive options", first, second)
	}
	if !o.on("connect", true) {
		for _, name := range []string{"enabled", "create_slot", "copy_data"} {
			if o.on(name, false) {
				return exclusive("connect = false", name)
			}
			o[name] = "false"
		}
	}
	if o.has("slot_name") && o["slot_name"] == "" {
		for _, name := range []string{"enabled", "create_slot"} {
			if o.on(name, false) {
				return exclusive("slot_name = NONE", name)
			} else if !o.has(name) {
				return sqlerr.New(sqlerr.SyntaxError, "subscription with slot_name = NONE must also set %s = false", name)
			}
		}
	}
	return nil
}
