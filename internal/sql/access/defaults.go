package access

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// This file is ALTER DEFAULT PRIVILEGES, which says what is granted on the objects that a role will create.

// ByDefault returns what a grantee gets on each object that a role creates in a scope. For a schema, that is only what
// it gets beyond the default for the whole database.
func ByDefault(creator *catalog.Role, scope catalog.DefaultScope, grantee catalog.ID) catalog.Privileges {
	for _, d := range creator.Defaults {
		if d.DefaultScope == scope && d.Grantee == grantee {
			return d.Privileges
		}
	}
	if scope.Schema != 0 {
		return 0
	}
	return ungranted(grantee, scope.Kind, creator.ID)
}

// Created returns the catalog once the default privileges of a new object's owner have been applied to it.
func Created(scope catalog.Scope, object catalog.Object) *catalog.Snapshot {
	c := change{Scope: scope}
	creator := c.role(object.Header().OwnerID())
	inDatabase := catalog.DefaultScope{Database: scope.DatabaseID, Kind: kindOf(object)}
	inSchema := inDatabase
	inSchema.Schema = object.Header().Parent
	for _, d := range creator.Defaults {
		if d.DefaultScope == inDatabase || d.DefaultScope == inSchema {
			privileges := ByDefault(creator, inDatabase, d.Grantee) | ByDefault(creator, inSchema, d.Grantee)
			c.setDirect(d.Grantee, object, privileges)
		}
	}
	return c.Snapshot
}

func (c *change) alterDefaults(s *pg_query.AlterDefaultPrivilegesStmt) error {
	creators, schemas, err := c.defaultsConcern(s.Options)
	if err != nil {
		return err
	}
	grantees, err := c.grantees(s.Action)
	if err != nil {
		return err
	}
	kind := kindsNamed[s.Action.Objtype]
	isGrant := s.Action.IsGrant
	if kind == 0 {
		return checkAlreadySo(s.Action)
	}
	if kind == kindSchema && schemas[0] != 0 {
		return sqlerr.New("0LP01", "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS")
	}
	privileges, names, err := listed(s.Action.Privileges, kind)
	if err != nil {
		return err
	}
	for _, creator := range creators {
		for _, grantee := range grantees {
			for _, schema := range schemas {
				scope := catalog.DefaultScope{Database: c.DatabaseID, Schema: schema, Kind: kind}
				held := ByDefault(c.role(creator.ID), scope, grantee.ID)
				c.setDefault(creator.ID, scope, grantee.ID, amended(held, privileges, isGrant))
			}
			c.note("%s %v by default on what %q creates, for %q", grantOrRevoke(isGrant), names, creator.Name,
				grantee.Name)
		}
	}
	return nil
}

// defaultsConcern reads FOR ROLE and IN SCHEMA. Without them it returns the user, and the schema 0.
func (c *change) defaultsConcern(options []*pg_query.Node) (creators []*catalog.Role, schemas []catalog.ID, _ error) {
	for _, option := range options {
		for _, item := range option.GetDefElem().Arg.GetList().Items {
			if spec := item.GetRoleSpec(); spec != nil {
				role, err := c.find(spec)
				if err == nil {
					err = CheckMember(c.Snapshot, c.user, role.ID)
				}
				if err != nil {
					return nil, nil, err
				}
				creators = append(creators, role)
				continue
			}
			schema, err := c.schema(item.GetString_().Sval)
			if err != nil {
				return nil, nil, err
			}
			schemas = append(schemas, schema.ID)
		}
	}
	if creators == nil {
		creators = []*catalog.Role{c.user}
	}
	if schemas == nil {
		schemas = []catalog.ID{0}
	}
	return creators, schemas, nil
}

// setDefault makes ByDefault return the given privileges. It keeps no entry that says what is so anyway.
func (c *change) setDefault(creator catalog.ID, scope catalog.DefaultScope, grantee catalog.ID, p catalog.Privileges) {
	c.edit(creator, func(r *catalog.Role) {
		r.Defaults = slices.DeleteFunc(r.Defaults, func(d catalog.DefaultGrant) bool {
			return d.DefaultScope == scope && d.Grantee == grantee
		})
		if ByDefault(r, scope, grantee) != p {
			r.Defaults = append(r.Defaults, catalog.DefaultGrant{DefaultScope: scope, Grantee: grantee, Privileges: p})
		}
	})
}

// Defaults returns those of a role's default privileges whose database and schema have not been dropped.
func Defaults(s *catalog.Snapshot, creator *catalog.Role) []catalog.DefaultGrant {
	return slices.DeleteFunc(slices.Clone(creator.Defaults), func(d catalog.DefaultGrant) bool {
		return catalog.Get[*catalog.Database](s, d.Database) == nil ||
			d.Schema != 0 && catalog.Get[*catalog.Schema](s, d.Schema) == nil
	})
}
