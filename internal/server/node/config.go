package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/cluster/clock"
	"regionfast/internal/kv/run"
	"regionfast/internal/server/admin"
)

// What a node does without flags.
const (
	DefaultData   = "regionfast-data"
	DefaultRegion = "local"
	DefaultListen = admin.DefaultAddress
	DefaultSQL    = "127.0.0.1:5432"
	DefaultHTTP   = "127.0.0.1:7480"
)

// minMemory is the least in which the arenas, the queues and one statement fit.
const minMemory = 64 << 20

// Config is the flags of "regionfast start". Errors name them as flags.
type Config struct {
	Data            string
	Region          string // if empty, the folder's, or DefaultRegion
	Listen          string
	Advertise       string // if empty, Listen
	SQL, HTTP       string
	Join            []string // if empty, an empty folder becomes a new cluster
	Memory          int64
	CatchUpRate     int64 // the most bytes a second that this node takes to catch up, or zero
	ClocksNeverStop bool  // see clock.Config.NeverStops
	WitnessAbroad   clock.AbroadPolicy
	Certs           string
	Insecure        bool
	// EncryptionKey names the key file of an encrypted data folder.
	EncryptionKey string

	// Abort ends the process at once, with a sentence for the operator. If it is nil, the node panics instead.
	Abort func(error)

	SyncStampDir string // see package syncstamp
	PeersDir     string // see syncstamp.PeerList
	Log          *slog.Logger
	DroppedLines func() int64 // by Log, or nil

	way          *run.Mode    // nil but in tests: see session.Config.Way
	disk         vfs.FS       // nil but in tests, whose disk has a size: see node.space
	systemMemory func() int64 // nil but in tests
	// closeTimeout is zero but in tests. No exit frees their files, so they wait longer than stopTimeout on a busy machine.
	closeTimeout time.Duration
}

var regionName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// foundsByItself reports whether a node with an empty folder makes a new cluster with no 'regionfast init'. A secure
// node that other machines can reach does not. It is more likely one whose disk and --join have both been lost, and a
// load balancer would send clients to its empty database.
func (c Config) foundsByItself() bool {
	address, err := net.ResolveTCPAddr("tcp", c.SQL)
	isPrivate := err == nil && address.IP.IsLoopback()
	return len(c.Join) == 0 && (c.Certs == "" || isPrivate)
}

// check finds what is wrong with the flags, before anything is touched.
func (c Config) check() error {
	switch {
	case c.Certs != "" && c.Insecure:
		return errors.New("--certs and --insecure contradict each other; give one")
	case c.ClocksNeverStop && c.WitnessAbroad == clock.AbroadAlways:
		return errors.New("--clocks-never-stop and --witness-in-another-region contradict each other; give one")
	case c.Data == "":
		return errors.New("--data must name a folder")
	case c.Region != "" && !regionName.MatchString(c.Region):
		return fmt.Errorf("--region %q must be a name of up to 63 letters, digits, dots and dashes, such as us-east", c.Region)
	case c.Memory < minMemory:
		return fmt.Errorf("--memory must be at least %dMiB", minMemory>>20)
	}
	for _, flag := range [][2]string{{"--listen", c.Listen}, {"--sql", c.SQL}, {"--http", c.HTTP}} {
		name := flag[0]
		value := flag[1]
		address, err := net.ResolveTCPAddr("tcp", value)
		switch {
		case err != nil || value == "":
			return fmt.Errorf("%s %q must be an IP:PORT of this machine, such as 127.0.0.1:5432", name, value)
		case !address.IP.IsLoopback() && c.Certs == "" && !c.Insecure:
			return fmt.Errorf("%s %s can be reached from other machines; give --certs DIR (see 'regionfast cert --help'), or --insecure to let anybody in", name, value)
		case name == "--listen" && c.Advertise == "" && (address.IP == nil || address.IP.IsUnspecified()):
			return fmt.Errorf("--listen %s names no one IP, so give --advertise HOST:PORT, where other nodes reach this one", value)
		}
	}
	if c.Advertise != "" && !dialable(c.Advertise) {
		return fmt.Errorf("--advertise %q must be a HOST:PORT that other nodes can dial", c.Advertise)
	}
	for _, seed := range c.Join {
		if !dialable(seed) {
			return fmt.Errorf("--join %q must be a HOST:PORT, the advertised address of a node", seed)
		}
	}
	return nil
}

func dialable(address string) bool {
	host, port, err := net.SplitHostPort(address)
	number, badPort := strconv.ParseUint(port, 10, 16)
	return err == nil && badPort == nil && number > 0 && host != "" && !net.ParseIP(host).IsUnspecified()
}

func listen(flag, address string) (net.Listener, error) {
	l, err := net.Listen("tcp", address)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("%s is in use by another process; stop that, or choose another address with %s", address, flag)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("%s %s is not an address of this machine", flag, address)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return l, nil
}

// published returns where others reach a listener: if it listens on every IP, at the advertised host.
func published(l net.Listener, advertise string) string {
	address := l.Addr().(*net.TCPAddr)
	if !address.IP.IsUnspecified() {
		return address.String()
	}
	host, _, _ := net.SplitHostPort(advertise)
	return net.JoinHostPort(host, strconv.Itoa(address.Port))
}
