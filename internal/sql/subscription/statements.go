package subscription

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"
	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// This file is CREATE, ALTER and DROP SUBSCRIPTION. None holds the catalog's lock while it waits for the source.

// Caller is the session of a superuser that runs one of those statements.
type Caller interface {
	Scope() catalog.Scope
	Notice(*sqlerr.Error)
	Warn(format string, args ...any)
	// OutsideBlock fails if the statement is not alone in its transaction.
	OutsideBlock(command string) error
	// Read runs work in the statement's transaction.
	Read(work func(kv.Txn) error) error
	// Change is Read under the catalog's lock, for work that returns the new catalog.
	Change(name string, work func(kv.Txn) (*catalog.Snapshot, error)) error
	// Commit commits a statement that is alone in its transaction.
	Commit() error
}

// Tag returns the command tag of a statement that Run runs, and else nothing.
func Tag(n *pg.Node) string {
	const kind = pg.ObjectType_OBJECT_SUBSCRIPTION
	switch {
	case n.GetCreateSubscriptionStmt() != nil:
		return "CREATE SUBSCRIPTION"
	case n.GetDropSubscriptionStmt() != nil:
		return "DROP SUBSCRIPTION"
	case n.GetAlterSubscriptionStmt() != nil, n.GetRenameStmt().GetRenameType() == kind,
		n.GetAlterOwnerStmt().GetObjectType() == kind:
		return "ALTER SUBSCRIPTION"
	}
	return ""
}

// command is one running statement.
type command struct {
	Caller
	node *Node
	ctx  context.Context
}

// Run runs a statement that has a Tag.
func (n *Node) Run(ctx context.Context, caller Caller, statement *pg.Node) error {
	c := command{caller, n, ctx}
	switch s := statement.Node.(type) {
	case *pg.Node_CreateSubscriptionStmt:
		return c.create(s.CreateSubscriptionStmt)
	case *pg.Node_DropSubscriptionStmt:
		return c.drop(s.DropSubscriptionStmt)
	case *pg.Node_RenameStmt:
		return c.rename(s.RenameStmt)
	case *pg.Node_AlterOwnerStmt:
		return c.setOwner(s.AlterOwnerStmt)
	}
	return c.alter(statement.GetAlterSubscriptionStmt())
}

func (c command) database() *catalog.Database {
	return catalog.Get[*catalog.Database](c.Scope().Snapshot, c.Scope().DatabaseID)
}

func (c command) find(name string) (catalog.Meta, error) {
	for _, s := range c.database().Subscriptions {
		if s.Name == name {
			return s, nil
		}
	}
	return catalog.Meta{}, sqlerr.New(sqlerr.UndefinedObject, "subscription %q does not exist", name)
}

func (c command) checkFree(name string) error {
	if _, err := c.find(name); err == nil {
		return sqlerr.New(sqlerr.DuplicateObject, "subscription %q already exists", name)
	}
	return nil
}

// replacing returns the database without the subscription of some name, and with any others.
func (c command) replacing(name string, with ...catalog.Meta) *catalog.Database {
	database := *c.database()
	named := func(s catalog.Meta) bool { return s.Name == name }
	database.Subscriptions = append(slices.DeleteFunc(slices.Clone(database.Subscriptions), named), with...)
	return &database
}

// definitionOf returns nil for a subscription that has come from a backup.
func (c command) definitionOf(name string) (d *definition, _ error) {
	meta, err := c.find(name)
	if err != nil {
		return nil, err
	}
	err = c.Read(func(txn kv.Txn) error { return read(c.ctx, txn, slot{keysOf(meta.ID).definition(), &d}) })
	return d, err
}

func (c command) notice(format string, args ...any) {
	c.Notice(sqlerr.New(sqlerr.SuccessfulCompletion, format, args...))
}

func publicationNames(nodes []*pg.Node) ([]string, error) {
	names := plan.Strings(nodes)
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			return nil, sqlerr.New(sqlerr.DuplicateObject, "publication name %q used more than once", name)
		}
	}
	return names, nil
}

func (c command) create(s *pg.CreateSubscriptionStmt) error {
	o, err := parseOptions(s.Options, "connect", "enabled", "create_slot", "slot_name", "copy_data",
		"synchronous_commit", "binary", "streaming", "two_phase", "disable_on_error")
	if err != nil {
		return err
	} else if err := o.reconcile(); err != nil {
		return err
	}
	if o.on("create_slot", true) {
		if err := c.OutsideBlock("CREATE SUBSCRIPTION ... WITH (create_slot = true)"); err != nil {
			return err
		}
	}
	d := &definition{
		Connection: s.Conninfo, Slot: o.text("slot_name", s.Subname), Enabled: o.on("enabled", true),
		DisableOnError: o.on("disable_on_error", false), SynchronousCommit: o.text("synchronous_commit", "off"),
	}
	if err := c.checkFree(s.Subname); err != nil {
		return err
	} else if _, err := parseConnection(d.Connection); err != nil {
		return err
	}
	if d.Publications, err = publicationNames(s.Publication); err != nil {
		return err
	}
	if !o.on("connect", true) {
		c.Warn("tables were not subscribed, you will have to run ALTER SUBSCRIPTION ... REFRESH PUBLICATION " +
			"to subscribe the tables")
		return c.add(s.Subname, d, position{})
	}
	from, err := connect(c.ctx, d.Connection, s.Subname, true)
	if err != nil {
		return err
	}
	defer from.close()
	if d.Tables, err = c.members(from, d.Publications, o); err != nil {
		return err
	}
	if !o.on("create_slot", true) {
		return c.add(s.Subname, d, position{})
	}
	return c.addWithSlot(from, s.Subname, d)
}

// addWithSlot commits at once, so that it can drop the slot if that fails. A slot that is left fills the source's disk.
func (c command) addWithSlot(from source, name string, d *definition) error {
	if err := checkSlotName(d.Slot); err != nil {
		return err
	}
	system, err := pglogrepl.IdentifySystem(c.ctx, from.PgConn)
	if err != nil {
		return sourceError(c.ctx, "could not identify the publisher", err)
	}
	start, _, err := from.createSlot(c.ctx, d.Slot, false)
	if err != nil {
		return err
	}
	err = c.add(name, d, startOf(system, d.Slot, start))
	if err == nil {
		err = c.Commit()
	}
	if err == nil {
		c.notice("created replication slot %q on publisher", d.Slot)
	} else if sqlerr.CodeOf(err) != sqlerr.OutcomeUnknown {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), connectTimeout)
		defer cancel()
		if _, err := from.dropSlot(ctx, d.Slot); err != nil {
			c.Warn("replication slot %q is left on the publisher: %v", d.Slot, err)
		}
	}
	return err
}

func (c command) add(name string, d *definition, start position) error {
	return c.Change(name, func(txn kv.Txn) (_ *catalog.Snapshot, err error) {
		if err := c.checkFree(name); err != nil {
			return nil, err
		}
		if d.Recoveries, err = retention.Recoveries(c.ctx, txn, c.node.Cluster); err != nil {
			return nil, err
		}
		scope := c.Scope()
		id, after := scope.NewID()
		k := keysOf(id)
		put(txn, k.definition(), d)
		put(txn, k.position(), start)
		meta := catalog.Meta{ID: id, Parent: scope.DatabaseID, Name: name, Owner: scope.UserID}
		return after.With(c.replacing(name, meta)), k.putClaim(c.ctx, txn, claim{Node: c.node.ID})
	})
}

// members returns the local tables for what some publications send.
func (c command) members(from source, publications []string, o options) (map[catalog.ID]member, error) {
	if err := from.checkPrimary(c.ctx); err != nil {
		return nil, err
	}
	missing, err := from.missingPublications(c.ctx, publications)
	if err != nil {
		return nil, err
	}
	for _, name := range missing {
		c.Warn("publication %q does not exist on the publisher", name)
	}
	tables, err := from.tables(c.ctx, publications)
	if err != nil {
		return nil, err
	}
	state := stateCopied
	if o.on("copy_data", true) {
		state = stateNew
	}
	members := map[catalog.ID]member{}
	for name := range tables {
		table, err := findTable(c.Scope(), name)
		if err != nil {
			return nil, err
		}
		members[table.ID] = member{Source: name, State: state}
	}
	return members, nil
}

func (c command) drop(s *pg.DropSubscriptionStmt) error {
	meta, err := c.find(s.Subname)
	if err != nil && s.MissingOk {
		c.notice("subscription %q does not exist, skipping", s.Subname)
		return nil
	}
	d, err := c.definitionOf(s.Subname)
	if err != nil {
		return err
	}
	if d != nil && d.Slot != "" {
		if err := c.dropSlot(meta, d); err != nil {
			return err
		}
	}
	if err := c.awaitRelease(meta); err != nil {
		return err
	}
	return c.Change(s.Subname, func(txn kv.Txn) (*catalog.Snapshot, error) {
		meta, err := c.fence(txn, s.Subname)
		if err != nil {
			return nil, err
		} else if tables := withheldBy(meta.ID, c.Scope().Snapshot); len(tables) > 0 {
			return nil, catalog.ErrWithheld(tables[0])
		}
		return c.Scope().With(c.replacing(s.Subname)), erase(c.ctx, txn, base.Key(keysOf(meta.ID)))
	})
}

// awaitRelease waits until a worker has undone any parts of a transaction. A transaction block may hold the catalog's
// lock, which that worker needs, and so does not wait.
func (c command) awaitRelease(meta catalog.Meta) error {
	for c.OutsideBlock("DROP SUBSCRIPTION") == nil {
		current, err := c.node.Catalog.Reload(c.ctx)
		if err != nil || len(withheldBy(meta.ID, current.Snapshot)) == 0 {
			return err
		} else if err := sleep.For(c.ctx, renewEvery); err != nil {
			return err
		}
	}
	return nil
}

// fence finds a subscription, and has its worker stop when txn commits.
func (c command) fence(txn kv.Txn, name string) (catalog.Meta, error) {
	meta, err := c.find(name)
	if err == nil {
		_, err = keysOf(meta.ID).nextEpoch(c.ctx, txn)
	}
	return meta, err
}

// dropSlot first stops the worker, by a claim for no node. If the statement then fails, that claim lapses.
func (c command) dropSlot(meta catalog.Meta, d *definition) error {
	if err := c.OutsideBlock("DROP SUBSCRIPTION"); err != nil {
		return err
	}
	from, err := connect(c.ctx, d.Connection, meta.Name, true)
	if err != nil {
		return sqlerr.From(err).WithHint("Use ALTER SUBSCRIPTION ... DISABLE to disable the subscription, and then " +
			"use ALTER SUBSCRIPTION ... SET (slot_name = NONE) to disassociate it from the slot.")
	}
	defer from.close()
	k := keysOf(meta.ID)
	err = kv.Update(c.ctx, c.node.DB, func(txn kv.Txn) error {
		if _, err := k.nextEpoch(c.ctx, txn); err != nil {
			return err
		}
		return k.putClaim(c.ctx, txn, claim{})
	})
	if err != nil {
		return err
	}
	existed, err := from.dropSlot(c.ctx, d.Slot)
	if existed && err == nil {
		c.notice("dropped replication slot %q on publisher", d.Slot)
	}
	return err
}

func (c command) rename(s *pg.RenameStmt) error {
	name := s.Object.GetString_().Sval
	return c.Change(name, func(kv.Txn) (*catalog.Snapshot, error) {
		meta, err := c.find(name)
		if err != nil {
			return nil, err
		}
		meta.Name = s.Newname
		return c.Scope().With(c.replacing(name, meta)), c.checkFree(s.Newname)
	})
}

func (c command) setOwner(s *pg.AlterOwnerStmt) error {
	name := s.Object.GetString_().Sval
	return c.Change(name, func(txn kv.Txn) (*catalog.Snapshot, error) {
		meta, err := c.fence(txn, name)
		if err != nil {
			return nil, err
		}
		scope := c.Scope()
		owner := catalog.Get[*catalog.Role](scope.Snapshot, scope.UserID)
		switch s.Newowner.Roletype {
		case pg.RoleSpecType_ROLESPEC_CSTRING, pg.RoleSpecType_ROLESPEC_PUBLIC:
			owner = scope.Role(s.Newowner.Rolename)
		case pg.RoleSpecType_ROLESPEC_SESSION_USER:
			owner = catalog.Get[*catalog.Role](scope.Snapshot, scope.SessionID)
		}
		if owner == nil {
			return nil, sqlerr.New(sqlerr.UndefinedObject, "role %q does not exist", s.Newowner.Rolename)
		} else if !owner.Superuser {
			return nil, sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to change owner of subscription %q",
				name).WithHint("The owner of a subscription must be a superuser.")
		}
		meta.Owner = owner.ID
		return scope.With(c.replacing(name, meta)), nil
	})
}

func errRestored(name string) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "subscription %q has come from a backup", name).
		WithDetail("A backup has neither its connection nor its position.").WithHint("Drop it. That leaves its slot alone.")
}

// edit changes a definition, and stops the worker. The next one starts from the new definition.
func (c command) edit(name string, change func(*definition, position) error) error {
	return c.Change(name, func(txn kv.Txn) (*catalog.Snapshot, error) {
		meta, err := c.fence(txn, name)
		if err != nil {
			return nil, err
		}
		k := keysOf(meta.ID)
		var d *definition
		var at position
		if err := read(c.ctx, txn, slot{k.definition(), &d}, slot{k.position(), &at}); err != nil {
			return nil, err
		} else if d == nil {
			return nil, errRestored(name)
		}
		if !d.Enabled {
			d.forgetSnapshots()
			// The node that enables it runs its worker.
			if err := k.putClaim(c.ctx, txn, claim{Node: c.node.ID}); err != nil {
				return nil, err
			}
		}
		at.notePublications(d.Publications)
		put(txn, k.position(), at)
		err = change(d, at)
		put(txn, k.definition(), d)
		return c.Scope().Snapshot, err
	})
}

func (c command) alter(s *pg.AlterSubscriptionStmt) error {
	switch s.Kind {
	case pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_OPTIONS:
		return c.setOptions(s)
	case pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_SKIP:
		return c.skip(s)
	case pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_CONNECTION:
		return c.edit(s.Subname, func(d *definition, _ position) error {
			d.Connection = s.Conninfo
			_, err := parseConnection(s.Conninfo)
			return err
		})
	case pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_ENABLED:
		return c.edit(s.Subname, func(d *definition, _ position) error {
			d.Enabled = s.Options[0].GetDefElem().Arg.GetBoolean().Boolval
			if d.Enabled && d.Slot == "" {
				return notNow("cannot enable subscription that does not have a slot name")
			}
			return nil
		})
	}
	return c.setPublications(s)
}

func notNow(format string, args ...any) *sqlerr.Error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, format, args...)
}

func (c command) setOptions(s *pg.AlterSubscriptionStmt) error {
	o, err := parseOptions(s.Options, "slot_name", "synchronous_commit", "binary", "streaming", "disable_on_error")
	if err != nil {
		return err
	}
	return c.edit(s.Subname, func(d *definition, _ position) error {
		d.Slot = o.text("slot_name", d.Slot)
		d.SynchronousCommit = o.text("synchronous_commit", d.SynchronousCommit)
		d.DisableOnError = o.on("disable_on_error", d.DisableOnError)
		if d.Enabled && d.Slot == "" {
			return notNow("cannot set slot_name = NONE for enabled subscription")
		}
		return nil
	})
}

func (c command) skip(s *pg.AlterSubscriptionStmt) error {
	o, err := parseOptions(s.Options, "lsn")
	if err != nil {
		return err
	}
	return c.edit(s.Subname, func(d *definition, at position) (err error) {
		if o["lsn"] == "" {
			d.Skip = 0
			return nil
		}
		d.Skip, err = pglogrepl.ParseLSN(o["lsn"])
		if err == nil && d.Skip < at.LSN {
			return sqlerr.New(sqlerr.InvalidParameterValue,
				"skip WAL location (LSN %s) must be greater than origin LSN %s", d.Skip, at.LSN)
		}
		return err
	})
}

// setPublications is SET, ADD, DROP and REFRESH PUBLICATION.
func (c command) setPublications(s *pg.AlterSubscriptionStmt) error {
	allowed, what := []string{"copy_data", "refresh"}, "ALTER SUBSCRIPTION with refresh"
	if s.Kind == pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_REFRESH {
		allowed, what = allowed[:1], "ALTER SUBSCRIPTION ... REFRESH"
	}
	o, err := parseOptions(s.Options, allowed...)
	if err != nil {
		return err
	}
	was, err := c.definitionOf(s.Subname)
	if err != nil {
		return err
	} else if was == nil {
		return errRestored(s.Subname)
	}
	names, err := publicationsAfter(s, was.Publications)
	if err != nil {
		return err
	}
	var members map[catalog.ID]member
	if o.on("refresh", true) {
		if !was.Enabled {
			return notNow("%s is not allowed for disabled subscriptions", what)
		} else if err := c.OutsideBlock(what); err != nil {
			return err
		}
		from, err := connect(c.ctx, was.Connection, s.Subname, true)
		if err != nil {
			return err
		}
		defer from.close()
		if members, err = c.members(from, names, o); err != nil {
			return err
		}
	}
	return c.edit(s.Subname, func(d *definition, _ position) error {
		d.Publications = names
		if members == nil {
			return nil
		}
		tables := maps.Clone(members)
		for id, m := range tables {
			if known, ok := d.Tables[id]; ok {
				known.Source = m.Source
				tables[id] = known
			}
		}
		d.Tables = tables
		return nil
	})
}

func publicationsAfter(s *pg.AlterSubscriptionStmt, before []string) ([]string, error) {
	named, err := publicationNames(s.Publication)
	if err != nil || s.Kind == pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_SET_PUBLICATION {
		return named, err
	}
	after := slices.Clone(before)
	adds := s.Kind == pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_ADD_PUBLICATION
	for _, name := range named {
		switch i := slices.Index(after, name); {
		case adds && i >= 0:
			return nil, sqlerr.New(sqlerr.DuplicateObject, "publication %q is already in subscription %q", name, s.Subname)
		case adds:
			after = append(after, name)
		case i < 0:
			return nil, sqlerr.New(sqlerr.InvalidObjectDefinition, "publication %q is not in subscription %q",
				name, s.Subname)
		default:
			after = slices.Delete(after, i, i+1)
		}
	}
	if len(after) == 0 {
		return nil, sqlerr.New(sqlerr.InvalidObjectDefinition, "cannot drop all the publications from a subscription")
	}
	return after, nil
}
