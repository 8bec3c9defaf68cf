package settings

import (
	"maps"
	"reflect"
	"testing"
)

func TestAChangeLeavesCopiesAsTheyWere(t *testing.T) {
	withRole := Defaults()
	withRole.SetAuthorization("teller", "off")
	withRole.SetRole("clerk", "off")
	changes := map[string]func(*Values){
		"Force":            func(v *Values) { v.Force("is_superuser", "on") },
		"SetRole":          func(v *Values) { v.SetRole("clerk", "off") },
		"SetAuthorization": func(v *Values) { v.SetAuthorization("teller", "off") },
		"KeepRole":         func(v *Values) { v.KeepRole(&withRole) },
		"Adopt":            func(v *Values) { v.Adopt(withRole.Changes()) },
		"ForbidStaleReads": (*Values).ForbidStaleReads,
	}
	for _, name := range append(Names(), "app.tenant") {
		for _, text := range []string{"2s", "on", "Europe/Paris", "read committed", "SQL, DMY", "LATIN1", "error"} {
			changes[name+" = "+text] = func(v *Values) { _ = v.Set(name, text) } // a refused value must change nothing either
		}
	}
	for name, change := range changes {
		original := Defaults()
		if err := original.Set(MaxStaleness, "1s"); err != nil {
			t.Fatal(err)
		}
		want := *original.edition
		want.changed = maps.Clone(want.changed)
		changed := original
		change(&changed)
		if !reflect.DeepEqual(*original.edition, want) {
			t.Errorf("%s has changed the values that it was copied from", name)
		}
	}
}
