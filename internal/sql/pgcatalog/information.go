package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/types"
)

// This file is information_schema, the standard's view of the same things. Unlike pg_catalog, it shows a role only the
// objects that it owns or has some privilege on.

// The privileges that show an object, its columns, and its constraints and triggers.
const (
	anyPrivilege      = ^catalog.Privileges(0)
	columnPrivileges  = access.Select | access.Insert | access.Update | access.References
	writersPrivileges = anyPrivilege &^ access.Select
)

// user returns the role that is looking. A schema change has none, and sees all that admin does.
func (s scope) user() *catalog.Role {
	return catalog.Get[*catalog.Role](s.Snapshot, cmp.Or(s.UserID, catalog.OwnerRole))
}

func (s scope) owns(object catalog.Object) bool {
	return access.CheckOwner(s.Snapshot, s.user(), object) == nil
}

// shows reports whether the role owns an object, or has one of some privileges on it.
func (s scope) shows(object catalog.Object, privileges catalog.Privileges) bool {
	return s.owns(object) || access.Held(s.Snapshot, s.user(), object)&privileges != 0
}

// shown returns those of some objects that the role is shown.
func shown[T catalog.Object](s scope, privileges catalog.Privileges, all []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(object T) bool { return !s.shows(object, privileges) })
}

// shownConstraints is shown for constraints, which go by their tables.
func (s scope) shownConstraints(privileges catalog.Privileges, all []constraint) []constraint {
	return slices.DeleteFunc(all, func(c constraint) bool { return !s.shows(c.table, privileges) })
}

func yesNo(b bool) string { return choose(b, "YES", "NO") }

// named adds the three columns that name an object: PREFIX_catalog, PREFIX_schema and PREFIX_name.
func (s scope) named(f fields, prefix string, schema catalog.ID, name string) fields {
	f[prefix+"_catalog"], f[prefix+"_schema"], f[prefix+"_name"] = s.databaseName(), s.schemaName(schema), name
	return f
}

func (s scope) ofTable(t *catalog.Table, f fields) fields {
	return s.named(f, "table", t.Parent, t.Name)
}

func (s scope) ofConstraint(c constraint, f fields) fields {
	return s.named(f, "constraint", c.table.Parent, c.name)
}

func schemata(s scope, add func(fields)) {
	for _, schema := range shown(s, anyPrivilege, s.schemas()) {
		add(fields{"catalog_name": s.databaseName(), "schema_name": schema.Name, "schema_owner": s.ownerName(schema)})
	}
}

func tables(s scope, add func(fields)) {
	for _, t := range shown(s, anyPrivilege, s.unmaterialized(catalog.Stored, catalog.View, catalog.Virtual)) {
		add(s.ofTable(t, fields{"table_type": choose(relationKind(t) == "v", "VIEW", choose(s.temporary(t.Parent), "LOCAL TEMPORARY", "BASE TABLE")),
			"is_insertable_into": yesNo(slices.Contains(s.writable(t), true)), "is_typed": "NO"}))
	}
}

func views(s scope, add func(fields)) {
	for _, t := range shown(s, anyPrivilege, s.relations(catalog.View)) {
		writable := yesNo(slices.Contains(s.writable(t), true))
		add(s.ofTable(t, fields{"view_definition": when(s.owns(t), s.viewDefinition(t)), "is_updatable": writable,
			"check_option": strings.ToUpper(cmp.Or(t.View.CheckOption, "none")), "is_insertable_into": writable,
			"is_trigger_updatable":       yesNo(t.HasInsteadOf(catalog.OnUpdate)),
			"is_trigger_deletable":       yesNo(t.HasInsteadOf(catalog.OnDelete)),
			"is_trigger_insertable_into": yesNo(t.HasInsteadOf(catalog.OnInsert))}))
	}
}

// writable says for each column of a relation whether it can be written without a trigger.
func (s scope) writable(t *catalog.Table) []bool {
	if t.Kind == catalog.View && !catalog.IsSystem(t) {
		if columns := plan.WritableColumns(s.Scope, t); columns != nil {
			return columns
		}
	}
	return slices.Repeat([]bool{t.Kind == catalog.Stored}, len(t.Columns))
}

func columns(s scope, add func(fields)) {
	for _, t := range shown(s, columnPrivileges, s.unmaterialized(catalog.Stored, catalog.View, catalog.Virtual)) {
		writable := s.writable(t)
		for i, c := range t.Columns {
			f := s.ofTable(t, fields{"column_name": c.Name, "ordinal_position": c.ID, "dtd_identifier": itoa(c.ID), "is_nullable": yesNo(s.isNullable(c)),
				"is_self_referencing": "NO", "is_identity": yesNo(c.Identity != 0), "identity_cycle": "NO",
				"is_generated": choose(c.Generated != "", "ALWAYS", "NEVER"), "is_updatable": yesNo(writable[i])})
			if hasDefault(c) {
				f[choose(c.Generated != "", "generation_expression", "column_default")] = s.defaultExpression(t, c)
			}
			if c.Identity != 0 {
				q := s.table(c.Sequence).Sequence
				f["identity_generation"], f["identity_cycle"] = choose(c.Identity == catalog.IdentityAlways, "ALWAYS", "BY DEFAULT"), yesNo(q.Cycle)
				f["identity_start"], f["identity_increment"] = itoa(q.Start), itoa(q.Increment)
				f["identity_minimum"], f["identity_maximum"] = itoa(q.Min), itoa(q.Max)
			}
			s.describeCollation(f, c)
			if c.Domain == 0 {
				s.describeDeclared(f, c)
			} else {
				s.describeDeclared(f, s.table(c.Domain).Columns[0])
				s.named(f, "domain", s.table(c.Domain).Parent, s.table(c.Domain).Name)
			}
			add(f)
		}
	}
}

func (s scope) isNullable(c *catalog.Column) bool {
	return !c.NotNull && (c.Domain == 0 || !s.table(c.Domain).Columns[0].NotNull)
}

func domains(s scope, add func(fields)) {
	for _, t := range s.relations(catalog.Domain) {
		c := t.Columns[0]
		f := s.named(fields{"domain_default": s.domainDefault(t)}, "domain", t.Parent, t.Name)
		s.describeDeclared(f, c)
		s.describeCollation(f, c)
		f["dtd_identifier"] = "1"
		add(f)
	}
}

// describeDeclared describes the type of a column, or the base of a domain. That may itself be a domain.
func (s scope) describeDeclared(f fields, c *catalog.Column) {
	if c.Domain != 0 {
		f["data_type"] = "USER-DEFINED"
		s.named(f, "udt", s.table(c.Domain).Parent, s.table(c.Domain).Name)
		return
	}
	s.named(f, "udt", s.schemaOfType(c.TypeOID), c.Type.Name)
	describeType(f, c.Type)
}

func (s scope) describeCollation(f fields, c *catalog.Column) {
	if c.Collated() == types.CCollation {
		s.named(f, "collation", catalog.PgCatalog, "C")
	}
}

func (s scope) schemaOfType(oid types.OID) catalog.ID {
	if types.ByOID(oid) == nil { // the ID after a type's is that of its arrays
		return cmp.Or(catalog.Get[catalog.Object](s.Snapshot, oid), catalog.Get[catalog.Object](s.Snapshot, oid-1)).Header().Parent
	}
	return catalog.PgCatalog
}

func describeType(f fields, t *types.Type) {
	f["data_type"] = t.Plain()
	switch base := t.Base(); {
	case t.Elem != nil:
		f["data_type"] = "ARRAY"
	case t.Category == types.CategoryEnum || t.Composite != 0:
		f["data_type"] = "USER-DEFINED"
	case t.IsInteger():
		f["numeric_precision"] = 8 * t.Size
		f["numeric_precision_radix"] = 2
		f["numeric_scale"] = 0
	case t.Kind == types.KindFloat:
		f["numeric_precision"] = choose(t == types.Float4, 24, 53)
		f["numeric_precision_radix"] = 2
	case base == types.Numeric:
		precision, scale := t.PrecisionAndScale()
		f["numeric_precision"], f["numeric_precision_radix"], f["numeric_scale"] = when(t.Mod >= 0, precision), 10, when(t.Mod >= 0, scale)
	case base == types.Text || base == types.Varchar || base == types.Bpchar:
		f["character_maximum_length"], f["character_octet_length"] = when(t.Mod >= 0, t.Mod-4), choose(t.Mod >= 0, 4*(t.Mod-4), 1<<30)
	case t.Category == types.CategoryDateTime || base == types.Interval:
		f["datetime_precision"] = choose(base == types.Date, 0, min(t.Mod&0xffff, 6))
		if units, ok := strings.CutPrefix(t.String(), "interval "); ok {
			f["interval_type"] = strings.ToUpper(units)
		}
	case t.Category == types.CategoryBits:
		f["character_maximum_length"] = when(t.Mod >= 0, t.Mod)
	}
}

func sequences(s scope, add func(fields)) {
	for _, t := range shown(s, anyPrivilege, s.relations(catalog.Sequence)) {
		q := t.Sequence
		if s.IsOfIdentity(t) {
			continue
		}
		f := fields{"start_value": itoa(q.Start), "minimum_value": itoa(q.Min), "maximum_value": itoa(q.Max), "increment": itoa(q.Increment), "cycle_option": yesNo(q.Cycle)}
		describeType(f, s.Type(q.TypeOID))
		add(s.named(f, "sequence", t.Parent, t.Name))
	}
}

var constraintTypes = map[string]string{"p": "PRIMARY KEY", "u": "UNIQUE", "c": "CHECK", "f": "FOREIGN KEY"}

func (s scope) constraintsOfTables() []constraint {
	return slices.DeleteFunc(s.constraints(), func(c constraint) bool { return c.table.IsType() })
}

// eachNotNull visits the CHECK constraints that the standard makes of NOT NULL.
func (s scope) eachNotNull(privileges catalog.Privileges, visit func(constraint, *catalog.Column)) {
	for _, t := range shown(s, privileges, s.unmaterialized(catalog.Stored)) {
		for _, c := range t.Columns {
			if c.NotNull {
				visit(constraint{name: itoa(t.Parent) + "_" + itoa(t.ID) + "_" + itoa(c.ID) + "_not_null", table: t}, c)
			}
		}
	}
}

func tableConstraints(s scope, add func(fields)) {
	s.eachNotNull(writersPrivileges, func(c constraint, _ *catalog.Column) {
		f := fields{"constraint_type": "CHECK", "enforced": "YES", "is_deferrable": "NO", "initially_deferred": "NO"}
		add(s.ofConstraint(c, s.ofTable(c.table, f)))
	})
	for _, c := range s.shownConstraints(writersPrivileges, s.constraintsOfTables()) {
		add(s.ofConstraint(c, s.ofTable(c.table, fields{"constraint_type": constraintTypes[c.kind], "enforced": "YES",
			"is_deferrable": yesNo(c.foreign != nil && c.foreign.Deferrable || c.index != nil && c.index.Deferrable), "initially_deferred": yesNo(c.foreign != nil && c.foreign.Deferred || c.index != nil && c.index.Deferred),
			"nulls_distinct": when(c.kind == "u", yesNo(c.index != nil && !c.index.NullsNotDistinct))})))
	}
}

func checkConstraints(s scope, add func(fields)) {
	s.eachNotNull(0, func(c constraint, column *catalog.Column) {
		add(s.ofConstraint(c, fields{"check_clause": column.Name + " IS NOT NULL"}))
	})
	for _, c := range s.shownConstraints(0, s.constraints()) {
		if c.check != nil {
			add(s.ofConstraint(c, fields{"check_clause": strings.TrimPrefix(s.constraintDefinition(c, false), "CHECK ")}))
		}
	}
}

func keyColumnUsage(s scope, add func(fields)) {
	for _, c := range s.shownConstraints(columnPrivileges, s.constraints()) {
		for i, id := range choose(c.check == nil, c.columns, nil) {
			f := s.ofConstraint(c, s.ofTable(c.table, fields{"column_name": c.table.Column(id).Name, "ordinal_position": i + 1}))
			if k := c.foreign; k != nil {
				f["position_in_unique_constraint"] = slices.Index(indexColumns(s.table(k.Parent).Index(k.ParentIndex)), k.ParentColumns[i]) + 1
			}
			add(f)
		}
	}
}

func constraintColumnUsage(s scope, add func(fields)) {
	for _, c := range s.constraintsOfTables() {
		t := c.table
		used := c.columns
		if c.foreign != nil {
			t = s.table(c.foreign.Parent)
			used = c.foreign.ParentColumns
		}
		for _, id := range choose(s.owns(t), used, nil) {
			add(s.ofConstraint(c, s.ofTable(t, fields{"column_name": t.Column(id).Name})))
		}
	}
}

func referentialConstraints(s scope, add func(fields)) {
	for _, c := range s.shownConstraints(writersPrivileges, s.constraints()) {
		if k := c.foreign; k != nil {
			f := s.ofConstraint(c, fields{"match_option": choose(k.MatchFull, "FULL", "NONE"), "update_rule": actionNames[k.OnUpdate], "delete_rule": actionNames[k.OnDelete]})
			parent := s.table(k.Parent)
			add(s.named(f, "unique_constraint", parent.Parent, parent.Index(k.ParentIndex).Name))
		}
	}
}
