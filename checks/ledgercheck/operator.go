package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// operatorFaults are routine work, some of it while another node fails. A decommission needs two nodes in a region.
var operatorFaults = map[string]func(*play){
	"drain": func(p *play) {
		p.hit(p.oneNode())
		p.operate("node", "drain", p.idOf(p.Nodes[0]))
		p.do("/term", p.Nodes)
		p.restart()
	},
	"decommission": func(p *play) {
		leaving := p.hit(p.oneNode())
		id, done := p.idOf(leaving[0]), make(chan bool)
		p.rig.dismissed[leaving[0]]++
		go func() { p.operate("node", "decommission", id); close(done) }()
		p.nap(6 * time.Second)
		switch other := []string{pick(p.rnd, p.regionAt(1)...)}; p.rnd.IntN(4) {
		case 0:
			p.do("/kill", other)
			p.hold(4)
			p.do("/start", other)
		case 1:
			p.partition(false, p.regionAt(1), p.others(p.regionAt(1)))
			p.hold(8)
			p.heal()
		case 2:
			p.do("/pause", leaving)
			p.hold(5)
			p.do("/resume", leaving)
		}
		<-done
		p.do("/kill", leaving)
		p.disk("wipe")
		p.restart()
	},
	"replace": func(p *play) { // a dead node is decommissioned, and an empty one starts in its place
		id := p.idOf(p.hit(p.oneNode())[0])
		p.do("/kill", p.Nodes)
		p.hold(p.rnd.IntN(8))
		p.operate("node", "decommission", id)
		p.disk("wipe")
		p.restart()
	},
}

// diskFaults need a file system for each node.
var diskFaults = map[string]func(*play){
	"power-cut": func(p *play) {
		p.cutPower(p.region(pick(p.rnd, 1, 1, 2)))
		p.probe(now(), 30*time.Second)
		p.hold(1 + p.rnd.IntN(10))
		p.do("/start", p.Nodes)
	},
	"blackout": func(p *play) {
		p.cutPower(p.region(5))
		p.do("/start", p.Nodes)
		p.Nodes = nil
		p.probe(now(), 20*time.Second)
	},
	"frozen-disk": func(p *play) {
		p.hit(p.oneNode())
		p.onDisks(`mountpoint -q $0 && fsfreeze -f $0`)
		p.probe(now(), 15*time.Second)
		p.hold(5 + p.rnd.IntN(25))
		p.onDisks(`fsfreeze -u $0`)
	},
	"slow-disk": func(p *play) {
		p.hit(p.region(pick(p.rnd, 1, 2)))
		for end := now() + 20*time.Second; now() < end; p.nap(50 * time.Millisecond) {
			p.onDisks(`mountpoint -q $0 && fsfreeze -f $0`)
			p.nap(1500 * time.Millisecond)
			p.onDisks(`fsfreeze -u $0`)
		}
	},
	"full-disk":  func(p *play) { p.fill(pick(p.rnd, 1, 2)) },
	"three-full": func(p *play) { p.fill(3) },
}

func (p *play) fail(err error) {
	if err != nil {
		log.Print(err)
		p.Error = err.Error()
	}
}

func (p *play) node(name string) *node {
	return p.rig.Nodes[slices.IndexFunc(p.rig.Nodes, func(n *node) bool { return n.Name == name })]
}

func (p *play) idOf(name string) string {
	id, err := p.count(20, fmt.Sprintf(`SELECT max(node_id) FROM regionfast.nodes WHERE advertise_address = '%s'`, p.node(name).Advertise))
	p.fail(err)
	return fmt.Sprint(id)
}

// operate repeats a command that is refused or interrupted, as an operator would, for three minutes.
func (p *play) operate(args ...string) {
	var err error
	for end := now() + 3*time.Minute; now() < end; time.Sleep(2 * time.Second) {
		if _, err = p.rig.program(end-now(), append(args, p.rig.via(p.node(p.regionAt(3)[0]))...)...); err == nil {
			return
		}
		log.Printf("%5.0f s: %v", now().Seconds(), err)
	}
	p.fail(err)
}

func (r *rig) disk(name string) string { return filepath.Join(r.opts.out, "disks", name) }

// eachDisk runs a script for the named nodes side by side, with the folder of each one's file system as $0.
func (r *rig) eachDisk(names []string, script string) (err error) {
	errs := make(chan error)
	for _, name := range names {
		go func() {
			out, err := exec.Command("sh", "-c", script, r.disk(name)).CombinedOutput()
			if err != nil {
				err = fmt.Errorf("%s, for %s: %w: %s", script, name, err, out)
			}
			errs <- err
		}()
	}
	for range names {
		err = errors.Join(err, <-errs)
	}
	return err
}

func (r *rig) diskNames() (names []string) {
	for region := range strings.FieldsSeq("us-east us-central us-west eu-west eu-central") {
		for i := 1; i <= r.opts.nodesPerRegion && r.opts.disks; i++ {
			names = append(names, fmt.Sprintf("%s-%d", region, i))
		}
	}
	return names
}

func (r *rig) makeDisks() error {
	return r.eachDisk(r.diskNames(), `mkdir -p $0 && truncate -s 2G $0.img && mkfs.ext4 -q -m 0 $0.img && mount -o loop,discard $0.img $0`)
}

func (r *rig) removeDisks() {
	r.eachDisk(r.diskNames(), `umount -l $0; rm -rf $0.img $0.saved; rmdir $0`)
}

func (p *play) onDisks(script string) { p.fail(p.rig.eachDisk(p.Nodes, script)) }

func (p *play) changeOwnDisks(action string) {
	switch action {
	case "wipe":
		p.onDisks(`rm -rf $0/data`)
	case "rollback":
		p.onDisks(`rm -rf $0/data && cp -a $0.saved $0/data && sync -f $0`)
	case "save":
		p.do("/pause", p.Nodes)
		p.onDisks(`rm -rf $0.saved && cp -a $0/data $0.saved`)
		p.do("/resume", p.Nodes)
	}
}

// fill has another program take nearly all the room of some regions' disks.
func (p *play) fill(regions int) {
	p.hit(p.region(regions))
	p.onDisks(`fallocate -l $(($(df -B1 --output=avail $0 | tail -1) - 30000000)) $0/filler`)
	p.hold(15 + p.rnd.IntN(20))
	p.onDisks(`rm $0/filler`)
	p.hold(10) // a node waits five seconds before it believes that
}

// cutPower loses what the nodes have not synced, as checks/power-loss does.
func (p *play) cutPower(names []string) {
	const shutDown, noLogFlush = 0x8004587D, 2
	p.do("/pause", p.hit(names))
	for _, name := range names {
		p.fail(ioctl(p.rig.disk(name), shutDown, noLogFlush))
		os.RemoveAll(filepath.Join(p.rig.witnesses, name))
	}
	p.do("/kill", names)
	p.onDisks(`for try in $(seq 100); do umount $0; mountpoint -q $0 || mount -o loop,discard $0.img $0; touch $0/probe && exit; sleep 0.2; done; exit 1`)
}

func ioctl(path string, request uintptr, value uint32) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var mount, parent syscall.Stat_t
	if err := errors.Join(syscall.Stat(path, &mount), syscall.Stat(filepath.Dir(path), &parent)); err != nil || mount.Dev == parent.Dev {
		return fmt.Errorf("%s is no file system of its own (%v)", path, err)
	}
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, file.Fd(), request, uintptr(unsafe.Pointer(&value))); errno != 0 {
		return errno
	}
	return nil
}
