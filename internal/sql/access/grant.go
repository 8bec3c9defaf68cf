package access

import (
	"cmp"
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
		if err = cmp.Or(err, CheckOwner(c.Snapshot, c.user, object)); err != nil {
			return err
		}
		schema := catalog.Get[*catalog.Schema](c.Snapshot, object.Header().Parent)
		name := catalog.Qualified(schema.Name, object.Header().Name)
		for _, grantee := range grantees {
			c.setDirect(grantee.ID, object, amended(Direct(c.role(grantee.ID), object), privileges, s.IsGrant))
			c.note("%s %v on %s %q, for %q", grantOrRevoke(s.IsGrant), names, noun(object), name, grantee.Name)
		}
	}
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

// checkAlreadySo accepts what scripts usually say of databases and schemas, where it is true anyway:
// every role may connect to them and use them, and only superusers may create anything there.
func checkAlreadySo(s *pg_query.GrantStmt) error {
	holds := func(node *pg_query.Node) bool {
		if !s.IsGrant {
			return node.GetAccessPriv().PrivName == "create"
		}
		return slices.Contains([]string{"usage", "connect"}, node.GetAccessPriv().PrivName)
	}
	if len(s.Privileges) == 0 || slices.ContainsFunc(s.Privileges, func(node *pg_query.Node) bool {
		return !holds(node)
	}) {
		return sqlerr.Unsupported("this %s on anything but a table, view, sequence or routine",
			grantOrRevoke(s.IsGrant)).
			WithDetail("Every role may use every database, schema and type. Only superusers may create objects.")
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
		if err != nil {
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
		return catalog.IsSystem(o) && !catalog.IsSystemTable(o)
	}) {
		return nil, sqlerr.Unsupported("changing the privileges of a system view")
	}
	return objects, nil
}

func (c *change) target(n *pg_query.Node, keyword pg_query.ObjectType) (object catalog.Object, err error) {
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
