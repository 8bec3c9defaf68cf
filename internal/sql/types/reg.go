package types

import (
	"slices"
	"strconv"
	"strings"

	"regionfast/internal/sql/sqlerr"
)

// isReg reports whether t is an OID that reads and prints as a name.
func (t *Type) isReg() bool {
	return t == RegClass || t == RegType || t == RegProc || t == RegProcedure || t == RegNamespace || t == RegRole
}

func (t *Type) parseReg(env *Env, text string) (Value, error) {
	if oid, err := strconv.ParseUint(text, 10, 32); err == nil || text == "-" {
		return NewInt(int64(oid)), nil
	}
	if t == RegType {
		if named := builtinNamed(text); named != nil && !isHidden(env, text) {
			return NewInt(int64(named.OID)), nil
		}
	}
	if env == nil || env.Names == nil {
		return Null, sqlerr.New(sqlerr.UndefinedObject, `%s "%s" does not exist`, strings.TrimPrefix(t.Name, "reg"), text)
	}
	oid, err := env.Names.OIDOf(t, text)
	return NewInt(int64(oid)), err
}

// isHidden reports whether the name of a built-in type finds one of the user's instead. A keyword never does.
func isHidden(env *Env, text string) bool {
	if env == nil {
		return false
	}
	path, ok := env.Names.(interface{ HidesBuiltInType(name string) bool })
	name := strings.TrimSuffix(strings.ToLower(strings.Trim(text, spaces)), "[]")
	keywords := []string{"bigint", "bit", "boolean", "char", "character", "decimal", "float", "int", "integer",
		"interval", "numeric", "real", "smallint", "time", "timestamp", "varchar"}
	return ok && !slices.Contains(keywords, name) && path.HidesBuiltInType(strings.Trim(name, `"`))
}

// builtinNamed finds a built-in type by a name that SQL has for it, and ignores its modifier.
func builtinNamed(text string) *Type {
	name := strings.TrimPrefix(strings.ToLower(strings.Trim(text, spaces)), "pg_catalog.")
	name = strings.TrimPrefix(name, `"pg_catalog".`)
	if elem, ok := strings.CutSuffix(name, "[]"); ok && !strings.HasSuffix(elem, "]") {
		if t := builtinNamed(elem); t != nil {
			return t.array
		}
		return nil
	}
	if before, rest, ok := strings.Cut(name, "("); ok {
		_, after, _ := strings.Cut(rest, ")")
		name = strings.TrimRight(before, " ") + after
	}
	if t := map[string]*Type{"int": Int4, "decimal": Numeric, "float": Float8, "char": Bpchar}[name]; t != nil {
		return t
	}
	for _, t := range all {
		if t.display == name || t.Name == strings.Trim(name, `"`) {
			return t
		}
	}
	return nil
}

func (t *Type) regName(env *Env, oid OID) string {
	if oid == 0 {
		return "-"
	}
	if named := byOID[oid]; t == RegType && named != nil {
		return named.display
	}
	if env != nil && env.Names != nil {
		if name, ok := env.Names.NameOf(t, oid); ok {
			return name
		}
	}
	return strconv.FormatUint(uint64(oid), 10)
}
