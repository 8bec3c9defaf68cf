package pgcatalog

import (
	"maps"
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

const (
	defaultCollation = 100
	cCollation       = 950
)

func byValue(t *types.Type) bool { return t.Size > 0 && t.Size <= 8 }

func alignment(t *types.Type) string {
	switch {
	case t.Size == 1 || t.Size > 8 && t.Kind == types.KindString:
		return "c"
	case t.Size == 2:
		return "s"
	}
	return choose(t.Size >= 8, "d", "i")
}

func storage(t *types.Type) string {
	return choose(t.Size != -1, "p", choose(t.Is(types.Numeric), "m", "x"))
}

var collationOIDs = map[types.Collation]int{types.DefaultCollation: defaultCollation, types.CCollation: cCollation}

func pgCollation(_ scope, add func(fields)) {
	for _, c := range []fields{
		{"oid": defaultCollation, "collname": "default", "collprovider": "d"},
		{"oid": cCollation, "collname": "C", "collprovider": "c", "collcollate": "C", "collctype": "C"},
	} {
		maps.Copy(c, fields{"collnamespace": catalog.PgCatalog, "collowner": catalog.OwnerRole, "collisdeterministic": true, "collencoding": -1})
		add(c)
	}
}

func pgType(s scope, add func(fields)) {
	for _, t := range types.All() {
		add(typeRow(t, &catalog.Meta{Parent: catalog.PgCatalog}))
	}
	for _, e := range s.enums() {
		add(typeRow(e.Type, &e.Meta))
		add(typeRow(e.Type.Array(), &e.Meta))
	}
	for _, t := range s.tableTypes() {
		f := typeRow(s.Type(t.ID), &t.Meta)
		maps.Copy(f, fields{"oid": t.ID, "typname": t.Name, "typarray": 0, "typelem": 0, "typispreferred": false})
		if t.Kind == catalog.Domain {
			c := t.Columns[0]
			text := s.domainDefault(t)
			maps.Copy(f, fields{"typtype": "d", "typbasetype": c.DeclaredType(), "typtypmod": declaredMod(c), "typnotnull": c.NotNull, "typdefault": text, "typdefaultbin": text})
			f["typcollation"] = collationOIDs[c.Collated()]
			f.setFunctions(catalog.FunctionsOf(c.Type, true))
		} else {
			maps.Copy(f, fields{"typtype": "c", "typcategory": "C", "typrelid": t.ID})
		}
		if t.Kind == catalog.Composite {
			array := typeRow(types.Record.Array(), &t.Meta)
			maps.Copy(array, fields{"oid": t.ID + 1, "typname": "_" + t.Name, "typelem": t.ID})
			f["typarray"] = t.ID + 1
			add(array)
		}
		add(f)
	}
}

// tableTypes returns the user's domains and composite types, and the tables and views, whose rows have a type.
func (s scope) tableTypes() []*catalog.Table {
	return slices.DeleteFunc(s.relations(catalog.Domain, catalog.Composite, catalog.Stored, catalog.View), func(t *catalog.Table) bool { return catalog.IsSystem(t) })
}

func declaredMod(c *catalog.Column) int32 { return choose(c.Domain != 0, -1, c.TypeMod) }

// typeRow takes the schema and the owner from the object that defines the type.
func typeRow(t *types.Type, definer *catalog.Meta) fields {
	f := fields{"oid": t.OID, "typname": t.Name, "typnamespace": definer.Parent, "typowner": definer.OwnerID(), "typlen": t.Size, "typbyval": byValue(t),
		"typtype": "b", "typcategory": string(rune(t.Category)), "typispreferred": t.Preferred, "typisdefined": true, "typdelim": ",",
		"typalign": alignment(t), "typstorage": storage(t), "typtypmod": -1, "typcollation": collationOIDs[t.Collation()]}
	switch t.Category {
	case types.CategoryEnum:
		f["typtype"] = "e"
	case types.CategoryPseudo, types.CategoryUnknown:
		f["typtype"] = "p"
	}
	if t.Array() != nil {
		f["typarray"] = t.Array().OID
	}
	if t.Elem != nil {
		f["typelem"] = t.Elem.OID
	}
	if t.Elem != nil && t.Elem.Array() == t {
		f["typsubscript"] = catalog.ID(catalog.ArraySubscripts)
	}
	f.setFunctions(catalog.FunctionsOf(t, false))
	return f
}

func (f fields) setFunctions(ids [4]catalog.ID) {
	f["typinput"], f["typoutput"], f["typreceive"], f["typsend"] = ids[0], ids[1], ids[2], ids[3]
}

func pgEnum(s scope, add func(fields)) {
	for _, e := range s.enums() {
		for i, label := range e.Labels {
			add(fields{"oid": derivedOID(e.ID, i), "enumtypid": e.ID, "enumsortorder": float64(i + 1), "enumlabel": label.Name})
		}
	}
}

// typeName is format_type. A modifier of -1 is known to be absent, which for "character" would mean 1.
func (s scope) typeName(oid types.OID, modifier int32, modifierKnown bool) string {
	t := types.ByOID(oid)
	switch {
	case oid == 0:
		return "-"
	case t == types.Bpchar && modifierKnown && modifier < 0:
		return "bpchar"
	case t == types.Bit && modifierKnown && modifier < 0: // without quotes it would mean bit(1)
		return `"bit"`
	case t != nil && (t == types.Bpchar.Array() || t == types.Bit.Array()):
		return s.typeName(t.Elem.OID, modifier, modifierKnown) + "[]"
	case t != nil:
		return t.WithMod(modifier).String()
	}
	if name, ok := s.NameOf(types.RegType, oid); ok {
		return name
	}
	return "???"
}
