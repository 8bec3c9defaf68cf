package syncstamp

import (
	"os"
	"path/filepath"
	"testing"
)

type beatNotes map[string][]byte

func (n beatNotes) Note(name string) []byte           { return n[name] }
func (n beatNotes) SetNote(name string, value []byte) { n[name] = value }

// machineWithRun returns how to start a node's process, a first one that has synced once, and the file of its page.
func machineWithRun(t *testing.T) (start func() *Stamp, first *Stamp, file string) {
	opts := Options{Dir: t.TempDir(), Cluster: 1, Node: 3, DataDir: t.TempDir(), Notes: beatNotes{}}
	start = func() *Stamp {
		w, err := Open(opts)
		if err != nil {
			t.Fatal(err)
		}
		return w
	}
	first = start()
	first.Vouches(0, 0)
	first.Note(first.Incarnation(), 1)
	first.Beats.Beat(0)
	files, _ := filepath.Glob(filepath.Join(opts.Dir, "*"+fileSuffix))
	return start, first, files[0]
}

func TestAPageThatIsPutBackUnderARunningNodeVouchesForNothing(t *testing.T) {
	start, w, file := machineWithRun(t)
	snapshot, _ := os.ReadFile(file)
	var peer Beats
	late := w.Beats.Own()
	w.Beats.Beat(0)
	peer.Hear(3, w.Beats.Own())
	peer.Hear(3, late)
	if !w.Beats.Check(peer.Heard(3)) {
		t.Fatal("a sound node may not go on")
	}

	page, err := os.OpenFile(file, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer page.Close()
	if _, err := page.Write(snapshot); err != nil {
		t.Fatal(err)
	}
	if w.Beats.Check(peer.Heard(3)) || w.Beats.Check(0) {
		t.Fatal("a node that is behind its own beats may go on")
	}
	w.Note(w.Incarnation(), 2)
	w.Close()

	next := start()
	defer next.Close()
	if next.Vouches(w.Incarnation(), 2) {
		t.Error("the page still vouches for the folder")
	}
	if !next.Beats.Check(peer.Heard(3)) {
		t.Error("the start in recovery may not go on either")
	}
}

func TestBeatsOutliveTheProcess(t *testing.T) {
	start, w, _ := machineWithRun(t)
	w.Beats.Beat(0)
	w.Beats.Hear(4, 77)
	own := w.Beats.Own()
	w.Close()
	next := start()
	defer next.Close()
	if !next.Vouches(w.Incarnation(), 1) || next.Beats.Own() != own || next.Beats.Heard(4) != 77 {
		t.Errorf("after a restart the beats are %d and %d, not %d and 77", next.Beats.Own(), next.Beats.Heard(4), own)
	}
}

func TestAPageWithoutBeatsStillVouches(t *testing.T) {
	start, w, file := machineWithRun(t)
	w.Close()
	if err := os.Truncate(file, beatsOffset); err != nil {
		t.Fatal(err)
	}
	next := start()
	defer next.Close()
	if !next.Vouches(w.Incarnation(), 1) || next.Beats.Own() == 0 {
		t.Error("an upgrade counts as a reboot, or begins no beats")
	}
}
