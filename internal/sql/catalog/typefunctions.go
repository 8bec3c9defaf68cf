package catalog

import (
	"slices"

	"regionfast/internal/sql/types"
)

// typeFunctions names the functions that read and write each type, as pg_type does in PostgreSQL. They cannot be
// called, but some drivers choose their codecs by them. A type with no binary form has only the first two.
var typeFunctions = map[string]struct {
	stem string
	ids  [len(typeFunctionEndings)]ID
}{
	"aclitem":            {"aclitem", [4]ID{1031, 1032, 0, 0}},
	"any":                {"any_", [4]ID{2294, 2295, 0, 0}},
	"anyarray":           {"anyarray_", [4]ID{2296, 2297, 2502, 2503}},
	"anycompatible":      {"anycompatible_", [4]ID{5086, 5087, 0, 0}},
	"anycompatiblearray": {"anycompatiblearray_", [4]ID{5088, 5089, 5090, 5091}},
	"anyelement":         {"anyelement_", [4]ID{2312, 2313, 0, 0}},
	"anyenum":            {"anyenum_", [4]ID{3504, 3505, 0, 0}},
	"anynonarray":        {"anynonarray_", [4]ID{2777, 2778, 0, 0}},
	"bit":                {"bit_", [4]ID{1564, 1565, 2456, 2457}},
	"bool":               {"bool", [4]ID{1242, 1243, 2436, 2437}},
	"bpchar":             {"bpchar", [4]ID{1044, 1045, 2430, 2431}},
	"bytea":              {"bytea", [4]ID{1244, 31, 2412, 2413}},
	"char":               {"char", [4]ID{1245, 33, 2434, 2435}},
	"cidr":               {"cidr_", [4]ID{1267, 1427, 2498, 2499}},
	"cstring":            {"cstring_", [4]ID{2292, 2293, 2500, 2501}},
	"date":               {"date_", [4]ID{1084, 1085, 2468, 2469}},
	"float4":             {"float4", [4]ID{200, 201, 2424, 2425}},
	"float8":             {"float8", [4]ID{214, 215, 2426, 2427}},
	"inet":               {"inet_", [4]ID{910, 911, 2496, 2497}},
	"int2":               {"int2", [4]ID{38, 39, 2404, 2405}},
	"int2vector":         {"int2vector", [4]ID{40, 41, 2410, 2411}},
	"int4":               {"int4", [4]ID{42, 43, 2406, 2407}},
	"int8":               {"int8", [4]ID{460, 461, 2408, 2409}},
	"interval":           {"interval_", [4]ID{1160, 1161, 2478, 2479}},
	"json":               {"json_", [4]ID{321, 322, 323, 324}},
	"jsonb":              {"jsonb_", [4]ID{3806, 3804, 3805, 3803}},
	"jsonpath":           {"jsonpath_", [4]ID{4001, 4003, 4002, 4004}},
	"name":               {"name", [4]ID{34, 35, 2422, 2423}},
	"numeric":            {"numeric_", [4]ID{1701, 1702, 2460, 2461}},
	"oid":                {"oid", [4]ID{1798, 1799, 2418, 2419}},
	"oidvector":          {"oidvector", [4]ID{54, 55, 2420, 2421}},
	"pg_lsn":             {"pg_lsn_", [4]ID{3229, 3230, 3238, 3239}},
	"pg_node_tree":       {"pg_node_tree_", [4]ID{195, 196, 197, 198}},
	"record":             {"record_", [4]ID{2290, 2291, 2402, 2403}},
	"regclass":           {"regclass", [4]ID{2218, 2219, 2452, 2453}},
	"regnamespace":       {"regnamespace", [4]ID{4084, 4085, 4087, 4088}},
	"regproc":            {"regproc", [4]ID{44, 45, 2444, 2445}},
	"regprocedure":       {"regprocedure", [4]ID{2212, 2213, 2446, 2447}},
	"regrole":            {"regrole", [4]ID{4098, 4092, 4094, 4095}},
	"regtype":            {"regtype", [4]ID{2220, 2221, 2454, 2455}},
	"text":               {"text", [4]ID{46, 47, 2414, 2415}},
	"time":               {"time_", [4]ID{1143, 1144, 2470, 2471}},
	"timestamp":          {"timestamp_", [4]ID{1312, 1313, 2474, 2475}},
	"timestamptz":        {"timestamptz_", [4]ID{1150, 1151, 2476, 2477}},
	"trigger":            {"trigger_", [4]ID{2300, 2301, 0, 0}},
	"unknown":            {"unknown", [4]ID{109, 110, 2416, 2417}},
	"uuid":               {"uuid_", [4]ID{2952, 2953, 2961, 2962}},
	"varbit":             {"varbit_", [4]ID{1579, 1580, 2458, 2459}},
	"varchar":            {"varchar", [4]ID{1046, 1047, 2432, 2433}},
	"void":               {"void_", [4]ID{2298, 2299, 3120, 3121}},
	"xid":                {"xid", [4]ID{50, 51, 2440, 2441}},
	"xid8":               {"xid8", [4]ID{5070, 5081, 5082, 5083}},

	"array":  {"array_", [4]ID{750, 751, 2400, 2401}},
	"domain": {"domain_", [4]ID{2597, 0, 2598, 0}},
	"enum":   {"enum_", [4]ID{3506, 3507, 3532, 3533}},
}

var typeFunctionEndings = [...]string{"in", "out", "recv", "send"}

// FunctionsOf returns a type's typinput, typoutput, typreceive and typsend. A domain is written as its base type is.
func FunctionsOf(t *types.Type, domain bool) [4]ID {
	name := t.Name
	switch {
	case t.Elem != nil && t.Elem.Array() == t:
		name = "array"
	case t.Category == types.CategoryEnum:
		name = "enum"
	case t.Is(types.Record):
		name = "record"
	case t.Is(types.RefCursor):
		name = "text"
	}
	ids := typeFunctions[name].ids
	if own := typeFunctions["domain"].ids; domain {
		ids[0], ids[2] = own[0], own[2]
	}
	return ids
}

// ArraySubscripts is the OID of array_subscript_handler, by which drivers tell arrays from other types.
const ArraySubscripts = 6179

func typeProcedures() []Procedure {
	all := []Procedure{{ID: ArraySubscripts, Name: "array_subscript_handler", Arguments: "internal"}}
	takeModifiers := []string{
		"array", "bit", "bpchar", "domain", "interval", "numeric", "record", "time", "timestamp", "timestamptz", "varbit", "varchar",
	}
	for name, functions := range typeFunctions {
		value, more := "any"+name, ""
		if t := types.ByName(name); t != nil {
			value = t.Plain()
		}
		if slices.Contains(takeModifiers, name) {
			more = ",oid,integer"
		} else if name == "enum" {
			more = ",oid"
		}
		for i, arguments := range []string{"cstring" + more, value, "internal" + more, value} {
			if id := functions.ids[i]; id != 0 {
				all = append(all, Procedure{ID: id, Name: functions.stem + typeFunctionEndings[i], Arguments: arguments})
			}
		}
	}
	slices.SortFunc(all, func(a, b Procedure) int { return int(a.ID) - int(b.ID) })
	return all
}
