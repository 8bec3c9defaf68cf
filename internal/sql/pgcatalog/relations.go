package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/types"
)

// PostgreSQL's own OIDs.
const (
	heapMethod        = 2
	btreeMethod       = 403
	ginMethod         = 2742
	defaultTablespace = 1663
	defaultOpclass    = 1978
	firstViewOID      = 10000
	utf8Encoding      = 6
)

func pgNamespace(s scope, add func(fields)) {
	for _, schema := range s.schemas() {
		add(fields{"oid": schema.ID, "nspname": schema.Name, "nspowner": schema.OwnerID(), "nspacl": s.acl(schema)})
	}
}

func pgDatabase(s scope, add func(fields)) {
	for _, d := range catalog.All[*catalog.Database](s.Snapshot) {
		add(fields{"oid": d.ID, "datname": d.Name, "datdba": d.OwnerID(), "encoding": utf8Encoding, "datlocprovider": "c",
			"datistemplate": d.ID == catalog.TemplateDatabase, "datacl": s.acl(d),
			"datallowconn": true, "datconnlimit": -1, "dattablespace": defaultTablespace, "datcollate": "C",
			"datctype": choose(d.UnderC, "C", "C.UTF-8")})
	}
}

func pgTablespace(_ scope, add func(fields)) {
	add(fields{"oid": defaultTablespace, "spcname": "pg_default", "spcowner": catalog.OwnerRole})
}

// Tools take any other method for something unusual that must be written into a schema.
func pgAm(_ scope, add func(fields)) {
	add(fields{"oid": heapMethod, "amname": "heap", "amtype": "t"})
	add(fields{"oid": btreeMethod, "amname": "btree", "amtype": "i"})
	add(fields{"oid": ginMethod, "amname": "gin", "amtype": "i"})
}

func pgOpclass(_ scope, add func(fields)) {
	add(fields{"oid": defaultOpclass, "opcmethod": btreeMethod, "opcname": "default_ops", "opcnamespace": catalog.PgCatalog,
		"opcowner": catalog.OwnerRole, "opcdefault": true})
}

func relationKind(t *catalog.Table) string {
	switch {
	case t.Kind == catalog.Sequence:
		return "S"
	case t.IsMaterialized():
		return "m"
	case t.Partitioning != nil:
		return "p"
	case t.Kind == catalog.Composite:
		return "c"
	case t.Kind == catalog.View || t.Kind == catalog.Virtual && t.ID >= firstViewOID:
		return "v"
	}
	return "r"
}

func pgClass(s scope, add func(fields)) {
	for _, t := range s.relations() {
		kind := relationKind(t)
		persistence := choose(s.temporary(t.Parent), "t", "p")
		add(fields{"oid": t.ID, "relname": t.Name, "relnamespace": t.Parent, "relowner": t.OwnerID(), "relkind": kind,
			"reltype":      choose(catalog.IsSystem(t) || t.Kind == catalog.Sequence, 0, t.ID),
			"relam":        choose(kind == "r" || kind == "m", heapMethod, 0),
			"relreplident": choose(strings.Contains("rpm", kind), replicaIdentityKind(t), "n"),
			"reltuples":    -1.0, "relpersistence": persistence, "relispopulated": t.View == nil || !t.View.Unpopulated,
			"relnatts": max(len(t.Columns), int(t.LastColumn)), "relchecks": len(t.Checks),
			"relhasindex": len(t.AllIndexes()) > 0, "relhasrules": kind == "v" || kind == "m", "relacl": s.acl(t),
			"relhastriggers": s.hasTriggers(t), "reloptions": relationOptions(t),
			"relispartition": t.PartitionOf != 0, "relpartbound": orNull(s.partitionBound(t)),
			"relrowsecurity": t.RowSecurity, "relforcerowsecurity": t.ForceRowSecurity,
			"relhassubclass": len(s.Partitions(t)) > 0})
		for _, x := range t.AllIndexes() {
			add(fields{"oid": x.ID, "relname": x.Name, "relnamespace": t.Parent, "relowner": t.OwnerID(),
				"relkind": choose(kind == "p", "I", "i"), "relispartition": x.Model != 0,
				"relhassubclass": slices.ContainsFunc(s.Partitions(t), func(p *catalog.Table) bool { return p.CopyOf(x.ID) != nil }),
				"relam":          choose(x.Inverted, ginMethod, btreeMethod),
				"relreplident":   "n", "relpersistence": persistence, "relispopulated": true, "relnatts": len(indexColumns(x))})
		}
	}
}

// hasTriggers counts foreign keys, which in PostgreSQL are triggers: psql looks for them only if there are any.
func (s scope) hasTriggers(t *catalog.Table) bool {
	return len(s.triggersOf(t))+len(t.ForeignKeys)+len(s.References(t.ID)) > 0
}

// indexColumns returns an index's keys, with 0 for an expression, and then what it includes.
func indexColumns(x *catalog.Index) []row.Column {
	var columns []row.Column
	for _, key := range x.Keys {
		columns = append(columns, key.Column)
	}
	return append(columns, x.Include...)
}

func attribute(relation catalog.ID, number int, c *catalog.Column) fields {
	return fields{"attrelid": relation, "attnum": number, "attname": c.Name, "atttypid": c.DeclaredType(), "atttypmod": declaredMod(c),
		"attlen": c.Type.Size, "attndims": choose(c.Type.Elem != nil, 1, 0), "attbyval": byValue(c.Type), "attalign": alignment(c.Type),
		"attstorage": storage(c.Type), "attcollation": collationOIDs[c.Collated()], "attstattarget": -1, "attcacheoff": -1, "attislocal": true}
}

func hasDefault(c *catalog.Column) bool {
	return c.Default != "" || c.Generated != "" || c.Sequence != 0 && c.Identity == 0
}

func pgAttribute(s scope, add func(fields)) {
	for _, t := range s.relations() {
		for _, c := range t.Columns {
			f := attribute(t.ID, int(c.ID), c)
			f["attnotnull"], f["atthasdef"], f["attgenerated"] = c.NotNull, hasDefault(c), choose(c.Generated != "", "s", "")
			f["attislocal"] = t.PartitionOf == 0
			f["attinhcount"] = choose(t.PartitionOf == 0, 0, 1)
			f["attidentity"] = choose(c.Identity != 0, string(rune(c.Identity)), "")
			add(f)
		}
		for id := row.Column(1); id <= t.LastColumn; id++ { // pg_dump refuses gaps in the numbers
			if t.Column(id) == nil {
				add(fields{"attrelid": t.ID, "attnum": id, "attname": "........pg.dropped." + itoa(id) + "........",
					"attisdropped": true, "attislocal": true, "atttypmod": -1, "attlen": -1, "attalign": "i", "attstorage": "p"})
			}
		}
		for _, x := range t.AllIndexes() {
			for i, c := range s.columnsOfIndex(t, x) {
				add(attribute(x.ID, i+1, &c))
			}
		}
	}
}

// columnsOfIndex gives each of an index's columns and expressions a type, and a name of its own.
func (s scope) columnsOfIndex(t *catalog.Table, x *catalog.Index) (columns []catalog.Column) {
	taken := map[string]bool{}
	for i, id := range indexColumns(x) {
		c := catalog.Column{Name: "expr"}
		if id != 0 {
			c = *t.Column(id)
		} else if n := expression(x.Keys[i].Expr); n != nil {
			defined, _ := plan.Define(s.Scope, t, n, "index expression", nil)
			c.SetType(cmp.Or(defined.Type, types.Text))
			c.Name = strings.Replace(plan.ColumnName(n), "?column?", c.Name, 1)
		} else {
			c.SetType(types.Text)
		}
		for name, n := c.Name, 1; taken[c.Name]; n++ {
			c.Name = name + itoa(n)
		}
		taken[c.Name] = true
		columns = append(columns, c)
	}
	return columns
}

// derivedOID numbers what has no ID of its own: a column's default, a view's rule, an enum's label.
// An OID need only be unique in its own table, and these are while there are under two million objects.
func derivedOID(owner catalog.ID, part int) uint32 { return owner<<11 | uint32(part) }

func pgAttrdef(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.Stored) {
		for _, c := range t.Columns {
			if hasDefault(c) {
				add(fields{"oid": derivedOID(t.ID, int(c.ID)), "adrelid": t.ID, "adnum": c.ID, "adbin": s.defaultExpression(t, c)})
			}
		}
	}
}

func pgIndex(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.Stored) {
		for _, x := range t.AllIndexes() {
			var options, collations []int
			var expressions []string
			for _, key := range x.Keys {
				options = append(options, choose(key.Order.Descending, 1, 0)|choose(key.Order.NullsFirst, 2, 0))
				if key.Expr != "" {
					expressions = append(expressions, key.Expr)
					collations = append(collations, 0)
				} else {
					collations = append(collations, collationOIDs[t.Column(key.Column).Collated()])
				}
			}
			add(fields{"indexrelid": x.ID, "indisreplident": t.IdentityIndex == x.ID,
				"indrelid": t.ID, "indnatts": len(indexColumns(x)), "indnkeyatts": len(x.Keys),
				"indisunique": x.Unique || x.Deferrable, "indnullsnotdistinct": x.NullsNotDistinct, "indisprimary": x == t.Primary,
				"indimmediate": !x.Deferrable, "indisvalid": s.Valid(t, x), "indisready": true, "indislive": true,
				"indkey": indexColumns(x), "indoption": options, "indcollation": collations, "indclass": slices.Repeat([]int{defaultOpclass}, len(x.Keys)),
				"indexprs": orNull(strings.Join(expressions, ", ")), "indpred": when(x.Where != "", "("+x.Where+")")})
		}
	}
}

// constraint is any of the three forms that the catalog keeps constraints in.
type constraint struct {
	id      catalog.ID
	name    string
	kind    string // pg_constraint.contype
	table   *catalog.Table
	columns []row.Column
	index   *catalog.Index
	check   *catalog.Check
	foreign *catalog.ForeignKey
}

func (s scope) constraints() (all []constraint) {
	for _, t := range s.relations(catalog.Stored, catalog.Domain) {
		for _, x := range t.AllIndexes() {
			if x.ConstraintID != 0 {
				all = append(all, constraint{id: x.ConstraintID, name: x.Name, kind: choose(x == t.Primary, "p", "u"), table: t,
					columns: indexColumns(x)[:len(x.Keys)], index: x})
			}
		}
		for _, c := range t.Checks {
			all = append(all, constraint{id: c.ID, name: c.Name, kind: "c", table: t, columns: c.Uses, check: c})
		}
		for _, k := range t.ForeignKeys {
			all = append(all, constraint{id: k.ID, name: k.Name, kind: "f", table: t, columns: k.Columns, foreign: k})
		}
	}
	return all
}

func pgConstraint(s scope, add func(fields)) {
	for _, c := range s.constraints() {
		f := fields{"oid": c.id, "conname": c.name, "connamespace": c.table.Parent, "contype": c.kind, "conrelid": c.table.ID,
			"conkey": when(len(c.columns) > 0, c.columns), "convalidated": true, "conislocal": true, "connoinherit": c.check == nil,
			"confupdtype": " ", "confdeltype": " ", "confmatchtype": " "}
		switch k := c.foreign; {
		case c.index != nil:
			f["conindid"] = c.index.ID
			f["condeferrable"] = c.index.Deferrable
			f["condeferred"] = c.index.Deferred
		case c.check != nil:
			f["conbin"] = "(" + c.check.Expr + ")"
			f["convalidated"] = !c.check.NotValid
		default:
			f["confrelid"] = k.Parent
			f["conindid"] = k.ParentIndex
			f["confkey"] = k.ParentColumns
			f["confdelsetcols"] = when(k.DeleteSets != nil, k.DeleteSets)
			f["confupdtype"], f["confdeltype"], f["confmatchtype"] = string(rune(k.OnUpdate)), string(rune(k.OnDelete)), choose(k.MatchFull, "f", "s")
			f["condeferrable"] = k.Deferrable
			f["condeferred"] = k.Deferred
			f["convalidated"] = !k.NotValid
		}
		if model := s.modelOf(c); model != 0 {
			f["conislocal"] = false
			f["coninhcount"] = 1
			f["conparentid"] = choose(c.check == nil, model, 0)
		}
		if c.table.Kind == catalog.Domain {
			f["conrelid"] = 0
			f["conkey"] = nil
			f["contypid"] = c.table.ID
		}
		add(f)
	}
	for _, t := range s.relations(catalog.Stored) {
		for _, x := range s.triggersOf(t) {
			if x.Constraint {
				add(fields{"oid": x.ID, "conname": x.Name, "connamespace": t.Parent, "contype": "t", "conrelid": t.ID,
					"condeferrable": x.Deferrable, "condeferred": x.Deferred, "convalidated": true, "conislocal": true,
					"connoinherit": true, "confupdtype": " ", "confdeltype": " ", "confmatchtype": " "})
			}
		}
	}
}

func pgSequence(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.Sequence) {
		q := t.Sequence
		add(fields{"seqrelid": t.ID, "seqtypid": q.TypeOID, "seqstart": q.Start, "seqincrement": q.Increment,
			"seqmin": q.Min, "seqmax": q.Max, "seqcache": q.Cache, "seqcycle": q.Cycle})
	}
}

func pgRewrite(s scope, add func(fields)) {
	for _, t := range append(s.relations(catalog.View), s.materialized()...) {
		add(fields{"oid": derivedOID(t.ID, 0), "rulename": "_RETURN", "ev_class": t.ID, "ev_type": "1",
			"ev_enabled": "O", "is_instead": true})
	}
}

func pgDescription(s scope, add func(fields)) {
	describe := func(class int, object catalog.ID, column row.Column, comment string) {
		if comment != "" {
			add(fields{"classoid": class, "objoid": object, "objsubid": column, "description": comment})
		}
	}
	for _, schema := range s.schemas() {
		describe(classOfSchemas, schema.ID, 0, schema.Comment)
	}
	s.eachExtension(func(available *catalog.AvailableExtension, e *catalog.Extension) {
		describe(classOfExtensions, available.ID, 0, e.Comment)
	})
	for _, e := range s.enums() {
		describe(classOfTypes, e.ID, 0, e.Comment)
	}
	for _, c := range s.constraints() {
		describe(classOfConstraints, c.id, 0, c.table.ConstraintComments[c.id])
	}
	for _, r := range s.routines() {
		describe(classOfRoutines, r.ID, 0, r.Comment)
	}
	for _, t := range append(s.relations(), s.relations(catalog.Domain)...) {
		describe(choose(t.IsType(), classOfTypes, classOfRelations), t.ID, 0, t.Comment)
		for _, x := range t.Triggers {
			describe(classOfTriggers, x.ID, 0, x.Comment)
		}
		for _, c := range t.Columns {
			describe(classOfRelations, t.ID, c.ID, c.Comment)
		}
		for _, x := range t.AllIndexes() {
			describe(classOfRelations, x.ID, 0, x.Comment)
		}
	}
}

func pgTables(s scope, add func(fields)) {
	for _, t := range s.unmaterialized() {
		if relationKind(t) == "r" || t.Partitioning != nil {
			add(fields{"schemaname": s.schemaName(t.Parent), "tablename": t.Name, "tableowner": s.ownerName(t), "hasindexes": len(t.AllIndexes()) > 0,
				"hasrules": false, "hastriggers": s.hasTriggers(t), "rowsecurity": t.RowSecurity})
		}
	}
}

// tableStatistics names the tables, which is all that some ORMs read these views for. The counts are NULL.
func tableStatistics(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.Stored) {
		add(fields{"relid": t.ID, "schemaname": s.schemaName(t.Parent), "relname": t.Name})
	}
}

// indexStatistics is tableStatistics for indexes.
func indexStatistics(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.Stored) {
		for _, x := range t.AllIndexes() {
			add(fields{"relid": t.ID, "indexrelid": x.ID, "schemaname": s.schemaName(t.Parent), "relname": t.Name,
				"indexrelname": x.Name})
		}
	}
}

func pgViews(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.View) {
		add(fields{"schemaname": s.schemaName(t.Parent), "viewname": t.Name, "viewowner": s.ownerName(t), "definition": s.viewDefinition(t)})
	}
}

func (s scope) materialized() []*catalog.Table {
	return slices.DeleteFunc(s.relations(catalog.Stored), func(t *catalog.Table) bool { return !t.IsMaterialized() })
}

// unmaterialized is relations without the materialized views, which the standard's views do not know.
func (s scope) unmaterialized(kinds ...catalog.Kind) []*catalog.Table {
	return slices.DeleteFunc(s.relations(kinds...), (*catalog.Table).IsMaterialized)
}

func pgMatviews(s scope, add func(fields)) {
	for _, t := range s.materialized() {
		add(fields{"schemaname": s.schemaName(t.Parent), "matviewname": t.Name, "matviewowner": s.ownerName(t),
			"hasindexes": len(t.Indexes) > 0, "ispopulated": !t.View.Unpopulated, "definition": s.viewDefinition(t)})
	}
}

func pgIndexes(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.Stored) {
		for _, x := range t.AllIndexes() {
			add(fields{"schemaname": s.schemaName(t.Parent), "tablename": t.Name, "indexname": x.Name, "indexdef": s.indexDefinition(t, x, false)})
		}
	}
}

// pg_sequences is a view, since a sequence's position is not in the catalog.
func init() {
	catalog.RegisterView(catalog.PgCatalog, 11563, "pg_sequences", `
		SELECT n.nspname AS schemaname, c.relname AS sequencename,
			pg_catalog.pg_get_userbyid(c.relowner) AS sequenceowner, s.seqtypid::regtype AS data_type,
			s.seqstart AS start_value, s.seqmin AS min_value, s.seqmax AS max_value, s.seqincrement AS increment_by,
			s.seqcycle AS cycle, s.seqcache AS cache_size,
			CASE WHEN pg_catalog.has_sequence_privilege(c.oid, 'SELECT,USAGE')
				THEN pg_catalog.pg_sequence_last_value(c.oid) END AS last_value
		FROM pg_catalog.pg_sequence s
			JOIN pg_catalog.pg_class c ON c.oid = s.seqrelid
			JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace`)
}
