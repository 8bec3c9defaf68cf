package access

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

func (c *change) grant(s *pg_query.GrantStmt) error {
	if s.GrantOption {
		return sqlerr.Unsupported("GRANT OPTION")
	}
	var grantees []*catalog.Role
	for _, spec := range s.Grantees {
		role, err := c.find(spec.GetRoleSpec())
		if spec.GetRoleSpec().Roletype == pg_query.RoleSpecType_ROLESPEC_PUBLIC {
			role, err = catalog.Get[*catalog.Role](c.Snapshot, catalog.Everybody), nil
		}
		if err != nil {
			return err
		}
		grantees = append(grantees, role)
	}
	if s.Objtype != pg_query.ObjectType_OBJECT_TABLE && s.Objtype != pg_query.ObjectType_OBJECT_SEQUENCE {
		return checkAlreadySo(s)
	}
	tables, err := c.targets(s)
	if err != nil {
		return err
	}
	for _, t := range tables {
		privileges, names, err := listed(s.Privileges, t)
		if err != nil {
			return err
		}
		for _, grantee := range grantees {
			c.edit(grantee.ID, func(r *catalog.Role) {
				if r.Grants == nil {
					r.Grants = map[catalog.ID]catalog.Privileges{}
				}
				if r.Grants[t.ID] &^= privileges; s.IsGrant {
					r.Grants[t.ID] |= privileges
				}
			})
			c.note("%s %v on %s, for %q", grantOrRevoke(s.IsGrant), names, c.FullName(t), grantee.Name)
		}
	}
	return nil
}

// checkAlreadySo accepts what scripts usually say of databases and schemas, where it is true anyway:
// every role may connect to them and use them, and only superusers may create anything there.
func checkAlreadySo(s *pg_query.GrantStmt) error {
	holds := func(node *pg_query.Node) bool {
		if !s.IsGrant {
			return node.GetAccessPriv().PrivName == "create"
		}
		return slices.Contains([]string{"usage", "connect", "execute"}, node.GetAccessPriv().PrivName)
	}
	onRoutine := s.Objtype == pg_query.ObjectType_OBJECT_FUNCTION || s.Objtype == pg_query.ObjectType_OBJECT_PROCEDURE // where ALL is EXECUTE
	if len(s.Privileges) == 0 && !(s.IsGrant && onRoutine) || slices.ContainsFunc(s.Privileges, func(node *pg_query.Node) bool { return !holds(node) }) {
		return sqlerr.Unsupported("this %s on anything but a table, view or sequence", grantOrRevoke(s.IsGrant)).
			WithDetail("Every role may use every database, schema, type and function. Only superusers may create objects.")
	}
	return nil
}

func (c *change) targets(s *pg_query.GrantStmt) (tables []*catalog.Table, _ error) {
	for _, object := range s.Objects {
		if name := object.GetRangeVar(); name != nil {
			t, err := c.FindTable(name.Schemaname, name.Relname)
			if err != nil {
				return nil, err
			}
			tables = append(tables, t)
			continue
		}
		schema := c.Schema(c.DatabaseID, object.GetString_().Sval)
		if schema == nil {
			return nil, sqlerr.New(sqlerr.InvalidSchemaName, "schema %q does not exist", object.GetString_().Sval)
		}
		for _, t := range catalog.All[*catalog.Table](c.Snapshot) {
			if t.Parent == schema.ID && !t.IsType() && (t.Kind == catalog.Sequence) == (s.Objtype == pg_query.ObjectType_OBJECT_SEQUENCE) {
				tables = append(tables, t)
			}
		}
	}
	if slices.ContainsFunc(tables, func(t *catalog.Table) bool { return catalog.IsSystem(t) && t.Kind != catalog.Stored }) {
		return nil, sqlerr.Unsupported("changing the privileges of a system view")
	}
	return tables, nil
}

// listed reads a statement's privileges, of which none means all.
func listed(nodes []*pg_query.Node, t *catalog.Table) (privileges catalog.Privileges, names []string, _ error) {
	if len(nodes) == 0 {
		return All(t), []string{"all"}, nil
	}
	for _, node := range nodes {
		p := node.GetAccessPriv()
		if len(p.Cols) > 0 {
			return 0, nil, sqlerr.Unsupported("a privilege on some columns only")
		}
		if Named(p.PrivName)&All(t) == 0 {
			return 0, nil, sqlerr.New("0LP01", "invalid privilege type %s for %q", p.PrivName, t.Name)
		}
		privileges, names = privileges|Named(p.PrivName), append(names, p.PrivName)
	}
	return privileges, names, nil
}
