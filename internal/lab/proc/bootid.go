package proc

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// GiveBootID changes cmd so that its program reads the kernel's boot id from a file, which is made if it is missing.
// Nodes tell machines apart by that id, so they then behave as they do on separate machines. The program keeps its
// user and its process id. It runs in a mount namespace of its own, so it misses later mounts and unmounts.
func GiveBootID(cmd *exec.Cmd, file string) error {
	if _, err := os.Stat(file); errors.Is(err, os.ErrNotExist) {
		if err := os.WriteFile(file, []byte(rand.Text()+"\n"), 0o644); err != nil {
			return err
		}
	}
	enter := []string{"unshare", "--mount"}
	var leave []string
	if os.Getuid() != 0 { // Only root may mount, so be root in one user namespace and the same user again in another.
		enter = append(enter, "--map-root-user")
		leave = []string{"unshare", fmt.Sprint("--map-user=", os.Getuid()), fmt.Sprint("--map-group=", os.Getgid())}
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	args := append(enter, "sh", "-c", `mount --bind "$0" `+bootIDPath+` && exec "$@"`, file)
	args = append(append(args, leave...), cmd.Path)
	cmd.Args = append(args, cmd.Args[1:]...)
	cmd.Path = unshare
	return nil
}

// CheckBootIDs says why GiveBootID cannot work here, as where namespaces are forbidden. It returns nil if it can.
var CheckBootIDs = sync.OnceValue(func() error {
	dir, err := os.MkdirTemp("", "bootid")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cmd := exec.Command("cat", bootIDPath)
	if err := GiveBootID(cmd, dir+"/id"); err != nil {
		return err
	}
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, strings.TrimSpace(string(output)))
	}
	return nil
})
