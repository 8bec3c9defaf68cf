package access

import (
	"maps"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
)

// This file is the parameters that sessions start with: ALTER ROLE ... SET and ALTER DATABASE ... SET. Those that are
// not for one role are kept with catalog.Everybody.

// Settings returns what applies to a role in a database. A later one overrides an earlier, in PostgreSQL's order.
func Settings(s *catalog.Snapshot, role, database catalog.ID) (all []catalog.Setting) {
	for _, id := range []catalog.ID{catalog.Everybody, role} {
		r := catalog.Get[*catalog.Role](s, id)
		if r == nil {
			continue
		}
		for _, scope := range []catalog.ID{0, database} {
			for _, setting := range r.Settings {
				if setting.Database == scope {
					all = append(all, setting)
				}
			}
		}
	}
	return all
}

// WritersSettings returns the defaults that shape results for the sessions which write a table, by their names in lower
// case. Only roles that may alter the table count: each role sets its own defaults, and the work runs as the owner.
// Superusers count only if no other such role can log in. If the writers differ, it returns those of the
// owner if that is one of them, and otherwise the database's.
func WritersSettings(s *catalog.Snapshot, table *catalog.Table) map[string]string {
	database := catalog.Get[*catalog.Schema](s, table.Parent).Parent
	of := func(role catalog.ID) map[string]string {
		values := map[string]string{}
		for _, setting := range Settings(s, role, database) {
			if name := settings.Fold(setting.Name); settings.ShapesResults(name) {
				values[name] = setting.Value
			}
		}
		return values
	}
	var writers, superusers []catalog.ID
	for _, role := range catalog.All[*catalog.Role](s) {
		if role.Login && role.Superuser {
			superusers = append(superusers, role.ID)
		} else if role.Login && CheckOwner(s, role, table) == nil {
			writers = append(writers, role.ID)
		}
	}
	if writers == nil {
		writers = append(superusers, catalog.OwnerRole)
	}
	first := of(writers[0])
	switch {
	case !slices.ContainsFunc(writers, func(role catalog.ID) bool { return !maps.Equal(of(role), first) }):
		return first
	case slices.Contains(writers, table.OwnerID()):
		return of(table.OwnerID())
	}
	return of(catalog.Everybody)
}

// alterSettings takes a nil role for all roles, and an empty name for all databases.
func (c *change) alterSettings(spec *pg_query.RoleSpec, databaseName string, set *pg_query.VariableSetStmt) error {
	role := c.role(catalog.Everybody)
	if spec != nil {
		var err error
		if role, err = c.find(spec); err != nil {
			return err
		}
	}
	setting := catalog.Setting{Name: settings.Spelling(set.Name)}
	if databaseName != "" {
		database, err := c.database(databaseName)
		if err == nil && spec == nil {
			err = CheckOwner(c.Snapshot, c.user, database)
		}
		if err != nil {
			return err
		}
		setting.Database = database.ID
	}
	if err := CheckSetter(c.user, setting.Name); err != nil {
		return err
	}
	switch set.Kind {
	case pg_query.VariableSetKind_VAR_SET_VALUE:
		var err error
		if setting.Value, err = settings.Text(set.Name, set.Args); err != nil {
			return err
		} else if err := checkSetting(setting); err != nil {
			return err
		}
	case pg_query.VariableSetKind_VAR_SET_CURRENT, pg_query.VariableSetKind_VAR_SET_MULTI:
		return sqlerr.Unsupported("this form of SET for a role or a database")
	}
	c.edit(role.ID, func(r *catalog.Role) {
		r.Settings = slices.DeleteFunc(slices.Clone(r.Settings), func(old catalog.Setting) bool {
			named := old.Name == setting.Name || set.Kind == pg_query.VariableSetKind_VAR_RESET_ALL
			return old.Database == setting.Database && named && CheckSetter(c.user, old.Name) == nil
		})
		if set.Kind == pg_query.VariableSetKind_VAR_SET_VALUE {
			r.Settings = append(r.Settings, setting)
		}
	})
	c.note("set the default of %q for %q", setting.Name, role.Name)
	return nil
}

// CheckSetter returns an error unless a role may store a value of a parameter, for sessions or calls to come.
func CheckSetter(role *catalog.Role, name string) error {
	name = settings.Fold(name)
	if name == settings.ReplicationRole || settings.ChoosesWhatIsLogged(name) {
		return CheckSuperuser(role, "set "+name)
	}
	return nil
}

func checkSetting(setting catalog.Setting) error {
	name := settings.Fold(setting.Name)
	if settings.IsClusterWide(name) {
		return sqlerr.New("55P02", "parameter %q is for the whole cluster", name).WithHint("Use ALTER SYSTEM.")
	}
	forOneUse := []string{settings.AsOf, settings.IdempotencyKey, settings.ReadOnly, "role", "session_authorization"}
	if slices.Contains(forOneUse, name) {
		return sqlerr.Unsupported("a default for the parameter %q", name)
	}
	values := settings.Defaults()
	return values.Set(name, setting.Value)
}
