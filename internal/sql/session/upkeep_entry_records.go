package session

import (
	"context"
	"slices"

	"regionfast/internal/sql/backfill"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
)

// This file is what an upgrade does for the indexes that call routines: see catalog.EntryRecord.

// unrecordedIndexes returns the indexes that an earlier release has made, and that can get their records now. A withheld
// table's cannot, since its rows and entries may yet be put back.
func unrecordedIndexes(s *catalog.Snapshot) (list []staleIndex) {
	for _, table := range catalog.All[*catalog.Table](s) {
		if table.Withholding != nil {
			continue
		}
		for _, index := range ddl.Unrecorded(s, table) {
			list = append(list, staleIndex{table, index})
		}
	}
	return list
}

// recordEntries gives such an index its records, unless another node is at it or has done so.
func (e *Engine) recordEntries(ctx context.Context, table *catalog.Table, index *catalog.Index) error {
	claim, got := e.claim(ctx, ddl.Job{ID: index.ID})
	defer claim.Rollback()
	if !got {
		return nil
	}
	current, err := e.catalog.Reload(ctx)
	if err != nil || !current.Has(table) {
		return err
	}
	return e.contain("recording an index's entries", func() error {
		sound, err := backfill.RecordEntries(ctx, e.config.DB, table, index)
		if err != nil {
			return err
		}
		s := e.internalSession(ctx, catalog.Get[*catalog.Schema](current.Snapshot, table.Parent).Parent)
		defer s.closeInternal()
		return s.schema.alter(stepTag, func() error {
			in := s.pin.Snapshot()
			t, now := in.Index(index.ID)
			if now == nil || now.Recorded || now.Number != index.Number || in.Leaps() != current.Leaps() {
				return nil
			} else if hasDroppedADomainsCheck(current.Snapshot, in) { // the index may have called nothing for a while
				return nil
			}
			t = t.Clone()
			now = t.Index(index.ID)
			now.Recorded = true
			now.Stale = now.Stale || !sound
			now.Outdated = now.Stale // nothing says which values of its row each entry was made for
			s.pin.Change(in.With(t))
			return nil
		})
	})
}

// hasDroppedADomainsCheck compares two catalogs. Only that can make an index cease to call routines, and so its writers
// cease to keep records.
func hasDroppedADomainsCheck(earlier, later *catalog.Snapshot) bool {
	return slices.ContainsFunc(catalog.All[*catalog.Table](earlier), func(t *catalog.Table) bool {
		isDropped := func(c *catalog.Check) bool { return !hasCheck(later, t.ID, c.ID) }
		return t.Kind == catalog.Domain && slices.ContainsFunc(t.Checks, isDropped)
	})
}

func hasCheck(in *catalog.Snapshot, domainID, check catalog.ID) bool {
	domain := catalog.Get[*catalog.Table](in, domainID)
	return domain != nil && slices.ContainsFunc(domain.Checks, func(c *catalog.Check) bool { return c.ID == check })
}

// farSettings are as far apart as settings can be. No time is on one day in both of their zones.
var farSettings = [][]catalog.Setting{
	{{Name: "timezone", Value: "Etc/GMT-14"}, {Name: "datestyle", Value: "ISO, DMY"}, {Name: "intervalstyle", Value: "iso_8601"}},
	{{Name: "timezone", Value: "Etc/GMT+12"}, {Name: "datestyle", Value: "ISO, MDY"}, {Name: "intervalstyle", Value: "postgres"}},
}

// IsImpartial implements exec.Mender. It tries other settings for dates and times. It cannot try another role or search
// path, which would run one role's code as another, so it watches for what those could change.
func (lg *login) IsImpartial(givesResult func() (bool, error)) (bool, error) {
	s := lg.s
	defer s.restoreSettings(s.settings)
	lg.confinement.impartial = true
	defer func() { lg.confinement.impartial = false }()
	for _, far := range farSettings {
		s.restoreSettings(settingsOf(withOrigin(s.settings.current, &catalog.Origin{Settings: far})))
		if same, err := givesResult(); err != nil || !same {
			return false, err
		}
	}
	return lg.confinement.impartial, nil
}

// HasCommitted implements exec.Mender.
func (lg *login) HasCommitted(check exec.Check) bool {
	return hasCheck(lg.s.pin.Committed(), check.Domain.ID, check.Def.ID)
}

// notePartial is for a function that asks about the session, such as current_user or current_setting.
func (lg *login) notePartial() {
	if lg.confinement.impartial {
		lg.confinement.impartial = false
	}
}

// noteCall is for the call of a routine. Another search path may lead to another of that name.
func (lg *login) noteCall(r *catalog.Routine) {
	if lg.confinement.impartial && hasNamesake(lg.s.pin.Snapshot(), r) {
		lg.notePartial()
	}
}

// noteTables is for the use of tables while mending. Another role may see other rows, or find another table of that name.
func (lg *login) noteTables(tables []*catalog.Table) {
	varies := func(t *catalog.Table) bool { return t.RowSecurity || hasNamesake(lg.s.pin.Snapshot(), t) }
	if lg.confinement.impartial && slices.ContainsFunc(tables, varies) {
		lg.notePartial()
	}
}

// hasNamesake reports whether another schema of an object's database has one of the same kind and name.
func hasNamesake[T catalog.Object](in *catalog.Snapshot, object T) bool {
	own := object.Header()
	databaseOf := func(m *catalog.Meta) catalog.ID { return catalog.Get[*catalog.Schema](in, m.Parent).Parent }
	return own.Parent != 0 && slices.ContainsFunc(catalog.All[T](in), func(o T) bool {
		other := o.Header()
		return other.Name == own.Name && other.Parent != own.Parent && databaseOf(other) == databaseOf(own)
	})
}

// reportKept follows the rebuilding of an index.
func (e *Engine) reportKept(b *exec.Backfill) {
	if rows := b.Kept.Load(); rows > 0 {
		e.config.Log.Warn("an index keeps what its routines returned for some rows' writers, since they depend on their session "+
			"or fail for the table's owner; if the upgrade has changed their results, run REINDEX with the writers' settings",
			"table", b.Target.Table.Name, "index", b.Mended.Name, "rows", rows)
	}
}
