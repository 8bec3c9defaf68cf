package plan

import (
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
)

// A plan is shared between users, so it only notes the privileges that it needs, for the session to check.

// need notes a privilege. What a view reads is its owner's affair, and the owner is a superuser.
func (b *builder) need(table *catalog.Table, privileges catalog.Privileges) {
	if b.viewDepth == 0 {
		b.plan.Needs = append(b.plan.Needs, access.Need{Table: table, Privileges: privileges})
	}
}

var writePrivileges = map[string]catalog.Privileges{
	"INSERT": access.Insert, "COPY FROM": access.Insert, "UPDATE": access.Update, "DELETE": access.Delete,
}

// watched is a table that is written. It is read too if any expression names one of its columns.
type watched struct {
	table *catalog.Table
	read  bool
}

func (b *builder) watch(r *relation) *relation {
	w := &watched{table: r.table}
	for _, c := range r.columns {
		c.used = &w.read
	}
	b.watched = append(b.watched, w)
	return r
}

func (b *builder) needWatched() {
	for _, w := range b.watched {
		if w.read {
			b.need(w.table, access.Select)
		}
	}
}
