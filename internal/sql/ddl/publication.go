package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
)

func (d *change) publication(name string, missingOK bool) *catalog.Publication {
	p := d.Scope().Publication(d.Scope().DatabaseID, name)
	if p == nil {
		d.tolerate(missingOK, sqlerr.UndefinedObject, "publication %q does not exist", name)
		return nil
	}
	d.mustOwn(p)
	return p
}

// replacePublication takes one publication out of the database, and puts another in. Either may be nil.
func (d *change) replacePublication(was, now *catalog.Publication) {
	database := *catalog.Get[*catalog.Database](d.Scope().Snapshot, d.Scope().DatabaseID)
	database.Publications = slices.DeleteFunc(slices.Clone(database.Publications), func(p *catalog.Publication) bool {
		return p == was
	})
	if now != nil {
		if slices.ContainsFunc(database.Publications, func(p *catalog.Publication) bool { return p.Name == now.Name }) {
			fail(sqlerr.DuplicateObject, "publication %q already exists", now.Name)
		}
		database.Publications = append(database.Publications, now)
	}
	d.put(&database)
}

func (d *change) editPublication(name string, modify func(*catalog.Publication)) {
	was := d.publication(name, false)
	now := *was
	now.Tables = slices.Clone(was.Tables)
	now.Schemas = slices.Clone(was.Schemas)
	modify(&now)
	d.replacePublication(was, &now)
}

func (d *change) createPublication(s *pg.CreatePublicationStmt) {
	d.mustHold(d.currentDatabase(), access.Create)
	if s.ForAllTables {
		check(access.CheckSuperuser(d.Role(), "publish all tables"))
	}
	p := &catalog.Publication{
		Meta:       catalog.Meta{ID: d.newID(), Name: s.Pubname, Owner: d.user().ID},
		Operations: catalog.AllOperations, AllTables: s.ForAllTables,
	}
	setPublicationOptions(p, s.Options)
	d.changeMembers(p, s.Pubobjects, pg.AlterPublicationAction_AP_SetObjects)
	d.replacePublication(nil, p)
}

func (d *change) alterPublication(s *pg.AlterPublicationStmt) {
	d.editPublication(s.Pubname, func(p *catalog.Publication) {
		setPublicationOptions(p, s.Options)
		if len(s.Pubobjects) == 0 {
			return
		} else if p.AllTables {
			fail(sqlerr.ObjectNotInPrerequisiteState, "publication %q is defined as FOR ALL TABLES", p.Name)
		}
		d.changeMembers(p, s.Pubobjects, s.Action)
	})
}

var publishedOperations = map[string]catalog.Operations{
	"insert": catalog.Insert, "update": catalog.Update, "delete": catalog.Delete, "truncate": catalog.Truncate,
}

func setPublicationOptions(p *catalog.Publication, options []*pg.Node) {
	for _, n := range options {
		switch def := n.GetDefElem(); def.Defname {
		case "publish":
			p.Operations = 0
			for _, word := range strings.Fields(strings.ReplaceAll(strings.ToLower(optionText(def.Arg)), ",", " ")) {
				if publishedOperations[word] == 0 {
					fail(sqlerr.SyntaxError, "unrecognized value for publication option \"publish\": %q", word)
				}
				p.Operations |= publishedOperations[word]
			}
		case "publish_via_partition_root":
			refuse(must(settings.Bool(def.Defname, optionText(def.Arg))), def.Defname)
		default:
			fail(sqlerr.SyntaxError, "unrecognized publication parameter: %q", def.Defname)
		}
	}
}

// changeMembers adds tables and schemas to a publication, drops them from it, or makes them all that it has.
func (d *change) changeMembers(p *catalog.Publication, objects []*pg.Node, action pg.AlterPublicationAction) {
	if action == pg.AlterPublicationAction_AP_SetObjects {
		p.Tables = nil
		p.Schemas = nil
	}
	if action == pg.AlterPublicationAction_AP_DropObjects {
		defer d.excusing(anyObject)()
	}
	for _, n := range objects {
		list := &p.Schemas
		kind := "schema"
		var member *catalog.Meta
		if spec := n.GetPublicationObjSpec(); spec.Pubtable != nil {
			list = &p.Tables
			kind = "relation"
			member = &d.publishedTable(spec.Pubtable).Meta
		} else if spec.Name != "" {
			member = &d.schema(spec.Name).Meta
		} else {
			member = &d.schemaToCreateIn("").Meta
		}
		if list == &p.Schemas && action != pg.AlterPublicationAction_AP_DropObjects {
			check(access.CheckSuperuser(d.Role(), "publish all the tables of a schema"))
		}
		switch i := slices.Index(*list, member.ID); {
		case action == pg.AlterPublicationAction_AP_DropObjects && i < 0:
			fail(sqlerr.UndefinedObject, "%s %q is not part of the publication", kind, member.Name)
		case action == pg.AlterPublicationAction_AP_DropObjects:
			*list = slices.Delete(*list, i, i+1)
		case i < 0:
			*list = append(*list, member.ID)
		case action == pg.AlterPublicationAction_AP_AddObjects:
			fail(sqlerr.DuplicateObject, "%s %q is already member of publication %q", kind, member.Name, p.Name)
		}
	}
}

func (d *change) publishedTable(spec *pg.PublicationTable) *catalog.Table {
	refuse(spec.WhereClause != nil, "a publication's row filter")
	refuse(len(spec.Columns) > 0, "a publication's column list")
	t, index := d.relation(namesOf(spec.Relation), false)
	if index != nil || !d.Scope().CanPublish(t) {
		fail(sqlerr.InvalidParameterValue, "cannot add relation %q to publication", spec.Relation.Relname)
	}
	return t
}

func (d *change) setReplicaIdentity(t *catalog.Table, s *pg.ReplicaIdentityStmt) {
	var id catalog.ID
	if s.Name != "" {
		owner, index := d.Scope().Relation(t.Parent, s.Name)
		if index == nil || owner.ID != t.ID {
			fail(sqlerr.UndefinedObject, "index %q for table %q does not exist", s.Name, t.Name)
		}
		unfit := func(key catalog.IndexKey) bool { return key.Expr != "" || !t.Column(key.Column).NotNull }
		if !index.Unique || index.Where != "" || len(index.Include) > 0 || slices.ContainsFunc(index.Keys, unfit) {
			fail(sqlerr.WrongObjectType, "index %q cannot be used as replica identity", s.Name)
		}
		id = index.ID
	}
	d.edit(t.ID, func(t *catalog.Table) {
		t.Identity = s.IdentityType[0]
		t.IdentityIndex = id
	})
}

// noteTruncation tells change feeds of a TRUNCATE. A small table that no publication has is left alone, since to change
// its definition would make its writers wait, and a feed sees its rows being deleted anyway.
func (d *change) noteTruncation(was *catalog.Table, restartsIdentity bool) {
	covers := func(p *catalog.Publication) bool { return p.Covers(d.Scope().Snapshot, was) }
	if d.table(was.ID) != was || slices.ContainsFunc(d.Scope().Publications(d.Scope().DatabaseID), covers) {
		d.edit(was.ID, func(t *catalog.Table) {
			t.Truncations++
			if restartsIdentity {
				t.RestartedBy = t.Truncations
			}
		})
	}
}
