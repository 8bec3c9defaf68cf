package backup

import "testing"

// The archiver takes a backup when it starts, and an operator may take one at that moment.
func TestBackupsThatRaceBothFinishAndAreNumberedInOrderOfTime(t *testing.T) {
	for _, heldAt := range []string{folderOf(1), manifestName(1)} {
		f, ctx := newFragile(t), t.Context()
		a := f.place()
		held := opened(t, a.place)
		var quick *Manifest
		held.store = &overtaken{store: held.store, kind: heldAt, meanwhile: func() {
			var err error
			if quick, err = Take(ctx, f.goOn().Client, a, nil, Options{}); err != nil {
				t.Error(err)
			}
			f.goOn()
		}}
		slow, err := Take(ctx, f.Client, held, nil, Options{})
		ok(t, err)
		if slow.Number+quick.Number != 3 || (slow.Number < quick.Number) != (slow.At < quick.At) {
			t.Errorf("backup %d is as of %d, and backup %d as of %d", slow.Number, slow.At, quick.Number, quick.At)
		}
		ok(t, a.CheckPresent(ctx, 1))
		ok(t, a.CheckPresent(ctx, 2))
	}
}
