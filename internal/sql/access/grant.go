package access

import (
	"cmp"
	"maps"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// kindsNamed says which kind of object each of GRANT's keywords is about.
var kindsNamed = map[pg_query.ObjectType]byte{
	pg_query.ObjectType_OBJECT_TABLE:     kindTable,
	pg_query.ObjectType_OBJECT_SEQUENCE:  kindSequence,
	pg_query.ObjectType_OBJECT_FUNCTION:  kindRoutine,
	pg_query.ObjectType_OBJECT_PROCEDURE: kindRoutine,
	pg_query.ObjectType_OBJECT_ROUTINE:   kindRoutine,
	pg_query.ObjectType_OBJECT_SCHEMA:    kindSchema,
	pg_query.ObjectType_OBJECT_DATABASE:  kindDatabase,
}

func (c *change) grant(s *pg_query.GrantStmt) error {
	grantees, err := c.grantees(s)
	if err != nil {
		return err
	}
	if s.Grantor != nil {
		if grantor, err := c.find(s.Grantor); err != nil {
			return err
		} else if grantor.ID != c.user.ID {
			return sqlerr.New(sqlerr.FeatureNotSupported, "grantor must be current user")
		}
	}
	if kindsNamed[s.Objtype] == 0 {
		return checkAlreadySo(s)
	}
	objects, err := c.targets(s)
	if err != nil {
		return err
	}
	for _, object := range objects {
		privileges, names, err := listed(s.Privileges, kindOf(object))
		if err != nil {
			return err
		}
		if CheckOwner(c.Snapshot, c.user, object) != nil {
			if err := c.grantNothing(object, s.IsGrant); err != nil {
				return err
			}
			continue
		}
		if kindOf(object) == kindSchema && catalog.IsSystem(object) && !s.IsGrant && privileges&Usage != 0 {
			return sqlerr.Unsupported("revoking USAGE on a system schema")
		}
		name := object.Header().Name
		if schema := catalog.Get[*catalog.Schema](c.Snapshot, object.Header().Parent); schema != nil {
			name = catalog.Qualified(schema.Name, name)
		}
		for _, grantee := range grantees {
			c.setDirect(grantee.ID, object, amended(Direct(c.role(grantee.ID), object), privileges, s.IsGrant))
			c.note("%s %v on %s %q, for %q", grantOrRevoke(s.IsGrant), names, noun(object), name, grantee.Name)
		}
	}
	return nil
}

// grantNothing is a GRANT or a REVOKE by a role that does not own the object. As in PostgreSQL, that is an error only if
// the role holds nothing on it.
func (c *change) grantNothing(object catalog.Object, isGrant bool) error {
	if Held(c.Snapshot, c.user, object) == 0 {
		return Check(c.Snapshot, c.user, Need{Object: object, Privileges: allOn(kindOf(object))})
	}
	warning := sqlerr.New("01006", "no privileges could be revoked for %q", object.Header().Name)
	if isGrant {
		warning = sqlerr.New("01007", "no privileges were granted for %q", object.Header().Name)
	}
	c.warnings = append(c.warnings, warning)
	c.note("%s", warning.Message)
	return nil
}

// amended returns what is held after a GRANT or a REVOKE.
func amended(held, privileges catalog.Privileges, isGrant bool) catalog.Privileges {
	if isGrant {
		return held | privileges
	}
	return held &^ privileges
}

// setDirect makes Direct return the given privileges.
func (c *change) setDirect(role catalog.ID, object catalog.Object, privileges catalog.Privileges) {
	id := object.Header().ID
	initial := Initial(c.role(role), object)
	granted := privileges &^ initial
	waived := initial &^ privileges
	if c.role(role).Grants[id] == granted && c.role(role).Waived[id] == waived {
		return
	}
	c.edit(role, func(r *catalog.Role) {
		isGone := func(id catalog.ID, _ catalog.Privileges) bool {
			return catalog.Get[catalog.Object](c.Snapshot, id) == nil
		}
		maps.DeleteFunc(r.Grants, isGone)
		maps.DeleteFunc(r.Waived, isGone)
		r.Grants = withEntry(r.Grants, id, granted)
		r.Waived = withEntry(r.Waived, id, waived)
	})
}

// withEntry sets an entry of a map, which may be nil, and keeps no empty one.
func withEntry(
	m map[catalog.ID]catalog.Privileges, id catalog.ID, p catalog.Privileges,
) map[catalog.ID]catalog.Privileges {
	if p == 0 {
		delete(m, id)
		return m
	}
	if m == nil {
		m = map[catalog.ID]catalog.Privileges{}
	}
	m[id] = p
	return m
}

func (c *change) grantees(s *pg_query.GrantStmt) (grantees []*catalog.Role, _ error) {
	if s.GrantOption {
		return nil, sqlerr.Unsupported("GRANT OPTION")
	}
	for _, spec := range s.Grantees {
		if spec.GetRoleSpec().Roletype == pg_query.RoleSpecType_ROLESPEC_PUBLIC {
			grantees = append(grantees, c.role(catalog.Everybody))
			continue
		}
		role, err := c.find(spec.GetRoleSpec())
		if err != nil {
			return nil, err
		}
		grantees = append(grantees, role)
	}
	return grantees, nil
}

// checkAlreadySo accepts a grant of USAGE on a type or a language, which every role has anyway.
func checkAlreadySo(s *pg_query.GrantStmt) error {
	hasOnlyUsage := slices.Contains([]pg_query.ObjectType{
		pg_query.ObjectType_OBJECT_TYPE, pg_query.ObjectType_OBJECT_DOMAIN, pg_query.ObjectType_OBJECT_LANGUAGE,
	}, s.Objtype)
	isOther := func(node *pg_query.Node) bool { return node.GetAccessPriv().PrivName != "usage" }
	if !s.IsGrant || len(s.Privileges) == 0 && !hasOnlyUsage || slices.ContainsFunc(s.Privileges, isOther) {
		return sqlerr.Unsupported("this %s on anything but a database, schema, table, view, sequence or routine",
			grantOrRevoke(s.IsGrant)).WithDetail("Every role may use every type and language.")
	}
	return nil
}

// targets returns the objects that a statement names, one by one or as all those of a schema.
func (c *change) targets(s *pg_query.GrantStmt) (objects []catalog.Object, _ error) {
	for _, n := range s.Objects {
		if s.Targtype == pg_query.GrantTargetType_ACL_TARGET_OBJECT {
			object, err := c.target(n, s.Objtype)
			if err != nil {
				return nil, err
			}
			objects = append(objects, object)
			continue
		}
		schema, err := c.schema(n.GetString_().Sval)
		if err = cmp.Or(err, c.CheckUsage(n.GetString_().Sval)); err != nil {
			return nil, err
		}
		if schema.ID == catalog.PgCatalog && kindsNamed[s.Objtype] == kindRoutine && !s.IsGrant {
			return nil, sqlerr.Unsupported("revoking the privileges of built-in functions")
		}
		for _, object := range catalog.All[catalog.Object](c.Snapshot) {
			if object.Header().Parent == schema.ID && isA(object, s.Objtype) {
				objects = append(objects, object)
			}
		}
	}
	if slices.ContainsFunc(objects, func(o catalog.Object) bool {
		return catalog.IsSystem(o) && !catalog.IsSystemTable(o) && kindOf(o) != kindSchema
	}) {
		return nil, sqlerr.Unsupported("changing the privileges of a system view")
	}
	return objects, nil
}

func (c *change) target(n *pg_query.Node, keyword pg_query.ObjectType) (object catalog.Object, err error) {
	switch kindsNamed[keyword] {
	case kindSchema:
		return c.schema(n.GetString_().Sval)
	case kindDatabase:
		return c.database(n.GetString_().Sval)
	}
	if name := n.GetRangeVar(); name != nil {
		object, err = c.FindTable(name.Schemaname, name.Relname)
	} else {
		object, err = c.findRoutine(c.Scope, keyword, n.GetObjectWithArgs())
	}
	// TABLE will do for a sequence
	if err == nil && keyword != pg_query.ObjectType_OBJECT_TABLE && !isA(object, keyword) {
		err = sqlerr.New(sqlerr.WrongObjectType, "%q is a %s", object.Header().Name, noun(object))
	}
	return object, err
}

// isA reports whether an object is what a keyword such as SEQUENCE or PROCEDURE says.
func isA(object catalog.Object, keyword pg_query.ObjectType) bool {
	if r, ok := object.(*catalog.Routine); ok && keyword != pg_query.ObjectType_OBJECT_ROUTINE {
		return kindsNamed[keyword] == kindRoutine && r.Procedure == (keyword == pg_query.ObjectType_OBJECT_PROCEDURE)
	}
	return kindOf(object) == kindsNamed[keyword]
}

func (c *change) schema(name string) (*catalog.Schema, error) {
	if schema := c.Schema(c.DatabaseID, name); schema != nil {
		return schema, nil
	}
	return nil, sqlerr.New(sqlerr.InvalidSchemaName, "schema %q does not exist", name)
}

func (c *change) database(name string) (*catalog.Database, error) {
	if database := c.Database(name); database != nil {
		return database, nil
	}
	return nil, sqlerr.New(sqlerr.InvalidCatalogName, "database %q does not exist", name)
}

// listed reads a statement's privileges on a kind of object, of which none means all.
func listed(nodes []*pg_query.Node, kind byte) (privileges catalog.Privileges, names []string, _ error) {
	if len(nodes) == 0 {
		return allOn(kind), []string{"all"}, nil
	}
	for _, node := range nodes {
		p := node.GetAccessPriv()
		if len(p.Cols) > 0 {
			return 0, nil, sqlerr.Unsupported("a privilege on some columns only")
		}
		if Named(p.PrivName)&allOn(kind) == 0 {
			return 0, nil, sqlerr.New("0LP01", "invalid privilege type %s for this kind of object", p.PrivName)
		}
		privileges |= Named(p.PrivName)
		names = append(names, p.PrivName)
	}
	return privileges, names, nil
}
