package node

// Go's monitor thread, sysmon, wakes every 20 µs for some milliseconds after each time that the process was idle. A node
// is idle a thousand times a second, so that was up to a tenth of its CPU: journal/the-beat.md. Go has no setting for
// it, but the kernel may let a thread's timers run late, by a slack that the thread inherits from its creator. The
// linker passes each pthread_create through the function below, and sysmon is the first thread that Go creates.
//
// A processor whose thread is in a long system call is then handed on after a millisecond or two. The spare processors
// of package priority do its work meanwhile.

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create
#include <pthread.h>
#include <sys/prctl.h>

enum { monitor_slack_ns = 1000000 };

extern __typeof__(pthread_create) __real_pthread_create;

int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
	static int usual = -1; // set while the process has one thread
	int own = prctl(PR_GET_TIMERSLACK);
	int inherited = usual;
	if (usual < 0) {
		usual = own;
		inherited = monitor_slack_ns;
	}
	prctl(PR_SET_TIMERSLACK, (unsigned long)inherited);
	int result = __real_pthread_create(thread, attributes, run, argument);
	prctl(PR_SET_TIMERSLACK, (unsigned long)own);
	return result;
}
*/
import "C"
