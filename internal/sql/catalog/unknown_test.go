package catalog

import (
	"errors"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/types"
)

func TestFieldsOfAnotherReleaseSurviveARewrite(t *testing.T) {
	ctx, db := t.Context(), memkv.New()
	store := NewStore(db, db.CatalogLease())
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	commit := func(change func(*Snapshot) *Snapshot) {
		t.Helper()
		before, err := store.Reload(ctx)
		must(err)
		txn := db.Begin(kv.Options{})
		must(errors.Join(write(ctx, txn, before.Snapshot, change(before.Snapshot), sameRevision), txn.Commit(ctx)))
	}
	// edit returns a row's JSON, after it has replaced some of that.
	edit := func(key base.Key, replacements ...string) (text string) {
		must(kv.Update(ctx, db, func(txn kv.Txn) error {
			ops := []kv.Op{{Kind: kv.Get, Key: key}}
			err := txn.Do(ctx, ops)
			text = strings.NewReplacer(replacements...).Replace(string(row.Find(ops[0].Row, 0).Bytes))
			txn.Put(key, row.Append(nil, row.Field{Kind: row.Opaque, Bytes: []byte(text)}))
			return err
		}))
		return text
	}

	var id ID
	commit(func(s *Snapshot) *Snapshot {
		id, s = s.NewID()
		table := &Table{Meta: Meta{ID: id, Name: "t", Comment: "old comment"}, Kind: View, View: &ViewDef{}}
		for i, name := range []string{"dropped", "renamed"} {
			table.Columns = append(table.Columns, &Column{ID: row.Column(i + 1), Name: name, TypeOID: types.Text.OID, Type: types.Text})
		}
		return s.With(table)
	})
	edit(objectKey(id), `"Name":"t"`, `"Name":"t","OfTable":12345678901234567890`, `"Table":`, `"OfRow":[1],"Table":`,
		`"Name":"dropped"`, `"Name":"dropped","OfDropped":1`, `"Name":"renamed"`, `"Name":"renamed","OfRenamed":{"A":1}`)
	edit(versionKey, `"NextID"`, `"OfCounters":true,"NextID"`)

	commit(func(s *Snapshot) *Snapshot { return s }) // so that the next snapshot shares the table with this one
	commit(func(s *Snapshot) *Snapshot {
		table := Get[*Table](s, id).Clone()
		table.Comment = ""
		table.Columns = table.Columns[1:]
		table.Columns[0].Name = "new name"
		return s.With(table)
	})
	rewritten := edit(objectKey(id)) + edit(versionKey)
	for part, want := range map[string]bool{
		`"OfTable":12345678901234567890`: true, `"OfRow":[1]`: true, `"Name":"new name","OfRenamed":{"A":1}`: true,
		`"OfCounters":true`: true, "OfDropped": false, "old comment": false,
	} {
		if strings.Contains(rewritten, part) != want {
			t.Errorf("having %s should be %t of %s", part, want, rewritten)
		}
	}
}
