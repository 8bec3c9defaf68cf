// Package types is PostgreSQL's data types: what a value is, and every form that it takes.
//
//	          text and binary on the wire          (Type.Parse, AppendText, Receive, AppendBinary)
//	                       |
//	another type ------- Value ------- a field of a stored row        (Type.Field, FromField)
//	 (FindCast)            |
//	          a key, whose bytes sort as the values do                (Type.AppendKey, DecodeKey)
//
// A Value holds content and no Type, because a plan knows every type before it runs. Results, error
// codes and messages are PostgreSQL 15's. Text sorts by bytes, as under the C collation, and arrays
// have one dimension. Operators and functions are package builtin's.
package types

import (
	"cmp"
	"slices"

	"regionfast/internal/kv/row"
)

// OID is PostgreSQL's number for a type.
type OID = uint32

// Category groups the types that convert to each other readily. It is pg_type.typcategory.
type Category byte

// The categories.
const (
	CategoryArray    Category = 'A'
	CategoryBool     Category = 'B'
	CategoryDateTime Category = 'D'
	CategoryEnum     Category = 'E'
	CategoryNetwork  Category = 'I'
	CategoryNumeric  Category = 'N'
	CategoryPseudo   Category = 'P'
	CategoryString   Category = 'S'
	CategoryTimespan Category = 'T'
	CategoryOther    Category = 'U'
	CategoryBits     Category = 'V'
	CategoryUnknown  Category = 'X'
	CategoryInternal Category = 'Z'
)

// Type is a data type with its modifier. It is immutable. numeric(10,2) and numeric are different
// pointers with one OID, so compare types with Is, or switch on Base.
type Type struct {
	OID       OID
	Name      string // as in pg_type: "int8", "_text"
	Mod       int32  // PostgreSQL's typmod; -1 for none
	Size      int16  // pg_type.typlen
	Category  Category
	Preferred bool // overload resolution favours it within its category
	Kind      Kind
	Elem      *Type   // of an array
	Labels    []Label // of an enum, in order
	Fields    []Field // of a record, if they are known
	Composite OID     // of the composite type that a record is, or of the array of those; otherwise zero
	RowOf     OID     // the table or view of which a record is a whole row, or zero

	display string // as in messages: "bigint"
	base    *Type
	array   *Type
	settled *Type // see Provisional
}

// Label is a value of an enum. Rank is what is stored and compared, so it must never change; leave gaps
// for labels that are added later.
type Label struct {
	Name string
	Rank int64
}

// Field is a field of a record.
type Field struct {
	Name      string
	Type      *Type
	Domain    OID        // whose base type Type is, or zero
	Collation Collation  // or none, for that of Type
	Column    row.Column // of the table of which the record is a row, or zero if that is not known
	// OtherNames says that in some of the records the field is not called Name: see unlike.go.
	OtherNames bool
}

// The built-in types.
var (
	Bool        = preferred(define(16, 1000, "bool", "boolean", 1, CategoryBool, KindInt))
	Bytea       = define(17, 1001, "bytea", "bytea", -1, CategoryOther, KindString)
	QChar       = define(18, 1002, "char", `"char"`, 1, CategoryInternal, KindString)
	Name        = define(19, 1003, "name", "name", 64, CategoryString, KindString)
	Int8        = define(20, 1016, "int8", "bigint", 8, CategoryNumeric, KindInt)
	Int2        = define(21, 1005, "int2", "smallint", 2, CategoryNumeric, KindInt)
	Int4        = define(23, 1007, "int4", "integer", 4, CategoryNumeric, KindInt)
	Text        = preferred(define(25, 1009, "text", "text", -1, CategoryString, KindString))
	Oid         = preferred(define(26, 1028, "oid", "oid", 4, CategoryNumeric, KindInt))
	Xid         = define(28, 1011, "xid", "xid", 4, CategoryOther, KindInt)
	JSON        = define(114, 199, "json", "json", -1, CategoryOther, KindString)
	NodeTree    = define(194, 0, "pg_node_tree", "pg_node_tree", -1, CategoryInternal, KindString)
	Float4      = define(700, 1021, "float4", "real", 4, CategoryNumeric, KindFloat)
	Float8      = preferred(define(701, 1022, "float8", "double precision", 8, CategoryNumeric, KindFloat))
	Unknown     = define(705, 0, "unknown", "unknown", -2, CategoryUnknown, KindString) // a quoted literal, NULL or a parameter
	ACLItem     = define(1033, 1034, "aclitem", "aclitem", 12, CategoryOther, KindString)
	Bpchar      = define(1042, 1014, "bpchar", "character", -1, CategoryString, KindPadded)
	Varchar     = define(1043, 1015, "varchar", "character varying", -1, CategoryString, KindString)
	Date        = define(1082, 1182, "date", "date", 4, CategoryDateTime, KindInt)
	Time        = define(1083, 1183, "time", "time without time zone", 8, CategoryDateTime, KindInt)
	Timestamp   = define(1114, 1115, "timestamp", "timestamp without time zone", 8, CategoryDateTime, KindInt)
	Timestamptz = preferred(define(1184, 1185, "timestamptz", "timestamp with time zone", 8, CategoryDateTime, KindInt))
	Interval    = preferred(define(1186, 1187, "interval", "interval", 16, CategoryTimespan, KindInterval))
	Bit         = define(1560, 1561, "bit", "bit", -1, CategoryBits, KindString)
	VarBit      = preferred(define(1562, 1563, "varbit", "bit varying", -1, CategoryBits, KindString))
	Numeric     = define(1700, 1231, "numeric", "numeric", -1, CategoryNumeric, KindNumeric)
	RefCursor   = define(1790, 2201, "refcursor", "refcursor", -1, CategoryOther, KindString)
	Record      = define(2249, 2287, "record", "record", -1, CategoryPseudo, KindList)
	Void        = define(2278, 0, "void", "void", 4, CategoryPseudo, KindString)       // its one value is the empty string
	Trigger     = define(2279, 0, "trigger", "trigger", 4, CategoryPseudo, KindString) // what a trigger's function is declared to return
	CString     = define(2275, 1263, "cstring", "cstring", -2, CategoryPseudo, KindString)
	UUID        = define(2950, 2951, "uuid", "uuid", 16, CategoryOther, KindString)
	Inet        = preferred(define(869, 1041, "inet", "inet", -1, CategoryNetwork, KindString))
	Cidr        = define(650, 651, "cidr", "cidr", -1, CategoryNetwork, KindString) // an inet with no bits after its mask
	LSN         = define(3220, 3221, "pg_lsn", "pg_lsn", 8, CategoryOther, KindInt)
	Xid8        = define(5069, 271, "xid8", "xid8", 8, CategoryOther, KindInt) // one from 2^63 on is refused
	JSONB       = define(3802, 3807, "jsonb", "jsonb", -1, CategoryOther, KindJSONB)
	JSONPath    = define(4072, 4073, "jsonpath", "jsonpath", -1, CategoryOther, KindString) // held as it prints

	// These are OIDs that read and print as names: see Names.
	RegProc      = define(24, 1008, "regproc", "regproc", 4, CategoryNumeric, KindInt)
	RegProcedure = define(2202, 2207, "regprocedure", "regprocedure", 4, CategoryNumeric, KindInt)
	RegClass     = define(2205, 2210, "regclass", "regclass", 4, CategoryNumeric, KindInt)
	RegType      = define(2206, 2211, "regtype", "regtype", 4, CategoryNumeric, KindInt)
	RegNamespace = define(4089, 4090, "regnamespace", "regnamespace", 4, CategoryNumeric, KindInt)
	RegRole      = define(4096, 4097, "regrole", "regrole", 4, CategoryNumeric, KindInt)

	// These are arrays that are numbered from zero and print without braces.
	Int2Vector = vector(define(22, 1006, "int2vector", "int2vector", -1, CategoryArray, KindList), Int2)
	OidVector  = vector(define(30, 1013, "oidvector", "oidvector", -1, CategoryArray, KindList), Oid)
)

// RowKey is the type of ctid. It exists only inside a statement, so it is in no list of types and has no text.
var RowKey = newType(27, 1010, "tid", "tid", -1, CategoryOther, KindString)

// The types that only the signature of a function has.
var (
	Any                = define(2276, 0, "any", `"any"`, 4, CategoryPseudo, KindNull)
	AnyArray           = define(2277, 0, "anyarray", "anyarray", -1, CategoryPseudo, KindNull)
	AnyElement         = define(2283, 0, "anyelement", "anyelement", 4, CategoryPseudo, KindNull)
	AnyNonArray        = define(2776, 0, "anynonarray", "anynonarray", 4, CategoryPseudo, KindNull)
	AnyEnum            = define(3500, 0, "anyenum", "anyenum", 4, CategoryPseudo, KindNull)
	AnyCompatible      = define(5077, 0, "anycompatible", "anycompatible", 4, CategoryPseudo, KindNull)
	AnyCompatibleArray = define(5078, 0, "anycompatiblearray", "anycompatiblearray", -1, CategoryPseudo, KindNull)
)

var (
	all    []*Type
	byOID  = map[OID]*Type{}
	byName = map[string]*Type{}
)

func define(oid, arrayOID OID, name, display string, size int16, category Category, kind Kind) *Type {
	t := newType(oid, arrayOID, name, display, size, category, kind)
	for t := t; t != nil; t = t.array {
		all = append(all, t)
		byOID[t.OID] = t
		byName[t.Name] = t
	}
	return t
}

func newType(oid, arrayOID OID, name, display string, size int16, category Category, kind Kind) *Type {
	t := &Type{OID: oid, Name: name, Mod: -1, Size: size, Category: category, Kind: kind, display: display}
	t.base = t
	if arrayOID != 0 {
		t.array = newType(arrayOID, 0, "_"+name, display+"[]", -1, CategoryArray, KindList)
		t.array.Elem = t
	}
	return t
}

func preferred(t *Type) *Type    { t.Preferred = true; return t }
func vector(t, elem *Type) *Type { t.Elem = elem; return t }

// All returns the built-in types, arrays included.
func All() []*Type { return slices.Clone(all) }

// ByOID returns a built-in type, or nil.
func ByOID(oid OID) *Type { return byOID[oid] }

// ByName returns a built-in type by its name in pg_type, which is what the parser gives, or nil.
func ByName(name string) *Type { return byName[name] }

// NewEnum returns an enum type. The labels are in order of rank.
func NewEnum(oid, arrayOID OID, name string, labels []Label) *Type {
	t := newType(oid, arrayOID, name, name, 4, CategoryEnum, KindInt)
	t.Labels = labels
	return t
}

// NewRecord returns the type of a ROW(...).
func NewRecord(fields []Field) *Type {
	return Record.variant(func(t *Type) { t.Fields = fields })
}

// NewRow returns the type of a whole row of a table or a view.
func NewRow(relation OID, fields []Field) *Type {
	t := NewRecord(fields)
	t.RowOf = relation
	return t
}

// NewComposite returns a composite type. Its values are records, and its arrays have the next OID.
func NewComposite(oid OID, name string, fields []Field) *Type {
	t := NewRecord(fields)
	t.Composite, t.Name, t.display = oid, name, name
	t.array.Composite, t.array.Name, t.array.display = oid+1, "_"+name, name+"[]"
	return t
}

// Declared returns the OID by which the catalog and clients know the type.
func (t *Type) Declared() OID { return cmp.Or(t.Composite, t.OID) }

// variant returns an edited copy of t, which is not an array, with an array type to match.
func (t *Type) variant(edit func(*Type)) *Type {
	elem := *t
	array := *t.array
	edit(&elem)
	elem.array, array.Elem, array.Mod = &array, &elem, elem.Mod
	return &elem
}

// Is reports whether two types are the same, modifiers apart.
func (t *Type) Is(o *Type) bool { return t.OID == o.OID }

// Base returns the type without its modifier. For a built-in type that is one of the variables above.
func (t *Type) Base() *Type {
	if t.Mod < 0 {
		return t
	}
	return t.base
}

// Array returns the type of arrays of t, or nil if there is none, as for an array.
func (t *Type) Array() *Type { return t.array }

// IsPolymorphic reports whether t is anyelement, anyarray or one of their kin.
func (t *Type) IsPolymorphic() bool { return t.Kind == KindNull && t != Any }

// IsInteger reports whether t is smallint, integer or bigint.
func (t *Type) IsInteger() bool { return t == Int8 || t == Int4 || t == Int2 }

// IntRange returns the lowest and highest value of an integer type.
func (t *Type) IntRange() (lowest, highest int64) {
	lowest = -1 << (8*t.Size - 1)
	return lowest, ^lowest
}

// Comparable reports whether values of t can be sorted, grouped and used in keys. Those of json cannot.
func (t *Type) Comparable() bool {
	if t.Elem != nil {
		return t.Elem.Comparable()
	}
	return t != JSON && t != JSONPath && t != Void &&
		!slices.ContainsFunc(t.Fields, func(f Field) bool { return !f.Type.Comparable() })
}

// Plain returns the type's name as messages give it, without the modifier: "character varying".
func (t *Type) Plain() string { return t.display }
