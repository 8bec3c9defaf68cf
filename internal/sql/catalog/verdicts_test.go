package catalog

import (
	"errors"
	"slices"
	"testing"
)

func TestAVerdictHoldsForOneRoleAndOneCatalog(t *testing.T) {
	var verdicts Verdicts
	checks := 0
	mayLogIn := func(in *Snapshot, role *Role) error {
		checks++
		if Get[*Role](in, Everybody); !role.Login {
			return errors.New("refused")
		}
		return nil
	}
	const roles = maxVerdicts + 2
	before := initial()
	for id := range ID(roles) {
		before = before.With(&Role{Meta: Meta{ID: FirstUserID + id, Name: string(rune('a' + id))}, Login: id > 0})
	}
	after := before.With(&Role{Meta: Meta{ID: FirstUserID + 1, Name: "b"}})
	for round, in := range []*Snapshot{before, before, after, before} {
		checks = 0
		for id := FirstUserID; id < FirstUserID+roles; id++ {
			quick, gotReads := in.Record()
			got := verdicts.Check(quick, id, mayLogIn)
			plain, wantReads := in.Record()
			want := mayLogIn(plain, Get[*Role](plain, id))
			if (got == nil) != (want == nil) || !slices.Equal(gotReads.footprint.Entries(), wantReads.footprint.Entries()) {
				t.Errorf("round %d, role %d: got %v after reading %v, want %v after %v", round, id, got, gotReads, want, wantReads)
			}
		}
		if skipped := 2*roles - checks; round == 1 && skipped != maxVerdicts {
			t.Errorf("%d checks were skipped, want %d", skipped, maxVerdicts)
		}
	}
}
