package session

import (
	"context"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/settings"
)

// A routine may be declared IMMUTABLE and still rely on a time zone or a search path, on which all of its callers agree.
// A node that builds its index for them must agree too. This file gives an internal session the settings for that.

// OwnSettings implements ddl.Origins.
func (c changer) OwnSettings() (map[string]string, bool) {
	return c.settings.current.Changes(), !c.login.confinement.mending
}

// Mend implements ddl.Origins.
func (c changer) Mend(t *catalog.Table, origin *catalog.Origin, work func() error) error {
	defer c.restoreSettings(c.settings)
	c.restoreSettings(settingsOf(mendingSettings(c.pin.Committed(), t, origin)))
	return work()
}

// makersSettings returns the settings for carrying on the work of the session that has made a part of a table.
func makersSettings(in *catalog.Snapshot, t *catalog.Table, origin *catalog.Origin) settings.Values {
	if origin == nil {
		return mendingSettings(in, t, nil)
	}
	return withOrigin(settings.Defaults(), origin)
}

// mendingSettings returns the settings for doing that work again, for the rows that others have written since too. So
// their defaults fill in what the maker had not set, and their search path follows the maker's, which a dump leaves empty.
func mendingSettings(in *catalog.Snapshot, t *catalog.Table, origin *catalog.Origin) settings.Values {
	writers := settings.Defaults()
	for name, value := range access.WritersSettings(in, t) {
		_ = writers.Set(name, value) // it was checked when it was given
	}
	if origin == nil {
		return writers
	}
	values := withOrigin(writers, origin)
	if values.SearchPath == "" {
		_ = values.Set("search_path", writers.SearchPath) // as above
	} else if values.SearchPath != writers.SearchPath && writers.SearchPath != "" {
		_ = values.Set("search_path", values.SearchPath+", "+writers.SearchPath) // if that is too long, the maker's stays
	}
	return values
}

func withOrigin(values settings.Values, origin *catalog.Origin) settings.Values {
	for _, setting := range origin.Settings {
		_ = values.Set(setting.Name, setting.Value) // its session has accepted it
	}
	return values
}

// sessionFor returns an internalSession that may evaluate a table's expressions.
func (e *Engine) sessionFor(ctx context.Context, in *catalog.Snapshot, t *catalog.Table, under settings.Values) *Session {
	s := e.internalSession(ctx, catalog.Get[*catalog.Schema](in, t.Parent).Parent)
	s.login.user = catalog.Get[*catalog.Role](in, s.login.loginRole).Name // for "$user"
	s.initial = under
	s.restoreSettings(settingsOf(under))
	return s
}

// mendingSession is sessionFor the rebuilding of an index that no client has asked for.
func (e *Engine) mendingSession(ctx context.Context, in *catalog.Snapshot, t *catalog.Table, x *catalog.Index) *Session {
	s := e.sessionFor(ctx, in, t, mendingSettings(in, t, x.Origin))
	s.login.beginMending()
	return s
}

// sessionForJob returns a session in which any node does some of a job as the node that began it would.
func (e *Engine) sessionForJob(ctx context.Context, in *catalog.Snapshot, t *catalog.Table, job ddl.Job) *Session {
	if x := t.Index(job.ID); x != nil && x.IsLatestCopy() {
		return e.mendingSession(ctx, in, t, x)
	}
	return e.sessionFor(ctx, in, t, makersSettings(in, t, job.Origin(t)))
}
