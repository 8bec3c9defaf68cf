package proc

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAChildReadsItsOwnBootIDAndKeepsItsUser(t *testing.T) {
	if err := CheckBootIDs(); err != nil {
		t.Skip("namespaces are forbidden here:", err)
	}
	dir := t.TempDir()
	seen := map[string]bool{}
	for _, name := range []string{"a", "b", "a"} {
		file := filepath.Join(dir, name)
		cmd := exec.Command("sh", "-c", "cat "+bootIDPath+"; id -u; echo $$")
		if err := GiveBootID(cmd, file); err != nil {
			t.Fatal(err)
		}
		output, err := cmd.Output()
		if err != nil {
			t.Fatal(err)
		}
		id, _ := os.ReadFile(file)
		if want := fmt.Sprintf("%s%d\n%d\n", id, os.Getuid(), cmd.Process.Pid); string(output) != want {
			t.Errorf("the child has the boot id, user and process id %q, and not %q", output, want)
		}
		seen[string(id)] = true
	}
	if len(seen) != 2 {
		t.Errorf("two files gave %d boot ids in three runs", len(seen))
	}
}
