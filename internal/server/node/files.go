package node

import "syscall"

// fileLimits divide the process's limit on open files, so that no number of clients can keep the store from opening one.
type fileLimits struct{ sessions, store int }

func divideFiles(limit int64) fileLimits {
	limit = min(limit, 1<<30)
	store := limit / 4
	others := min(limit/4, 1024) // the log, the other nodes, backups, and connections that have not logged in
	return fileLimits{sessions: int(limit - store - others), store: int(store)}
}

// ownFileLimits returns the limits of this process. Go has raised the soft limit to the hard one.
func ownFileLimits() fileLimits { return divideFiles(resourceLimit(syscall.RLIMIT_NOFILE)) }
