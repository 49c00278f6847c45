package e2e

import (
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/slow"
)

// A switchboard forwards connections to an address that can be changed. With none it is a cut.
type switchboard struct {
	net.Listener
	mu    sync.Mutex
	to    string
	conns []net.Conn
}

func (t terminal) switchboard(to string) *switchboard {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	t.check(err)
	s := &switchboard{Listener: listener, to: to}
	t.Cleanup(func() { listener.Close(); s.point("") })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			s.mu.Lock()
			if far, err := net.Dial("tcp", s.to); err != nil {
				near.Close()
			} else {
				s.conns = append(s.conns, near, far)
				go func() { new(longLine).pass(near, far); far.Close() }()
				go func() { new(longLine).pass(far, near); near.Close() }()
			}
			s.mu.Unlock()
		}
	}()
	return s
}

// point ends the connections so far.
func (s *switchboard) point(to string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		c.Close()
	}
	s.to, s.conns = to, nil
}

// rewrite replaces the first instance of some text in a file.
func (t terminal) rewrite(path, old, with string) {
	t.Helper()
	text, err := os.ReadFile(path)
	t.check(err)
	if !strings.Contains(string(text), old) {
		t.Fatalf("%s lacks %q", path, old)
	}
	t.check(os.WriteFile(path, []byte(strings.Replace(string(text), old, with, 1)), 0o644))
}

// dialBy gives a member its [addresses].
func (t terminal) dialBy(path string, boards map[string]*switchboard) {
	text, err := os.ReadFile(path)
	t.check(err)
	text = append(text, "\n[addresses]\n"...)
	for name, board := range boards {
		text = fmt.Appendf(text, "'%s' = '%s'\n", name, board.Addr())
	}
	t.check(os.WriteFile(path, text, 0o644))
}

// A/0's machine freezes, and A/0 is started on another with its key and an empty disk. It catches up, and confirms a transfer
// with A/1. The old machine then thaws. It has not started, so it surveys nobody, and must still not help A/2 to lead without
// that transfer. In the control the old machine is started afresh from its disk.
func TestAReplicaThatThawsAfterItsSuccessorStartedLosesNothing(t *testing.T) {
	slow.Test(t)
	for _, thaws := range []bool{false, true} {
		t.Run(fmt.Sprint("thaws=", thaws), func(test *testing.T) {
			b := newBank(test)
			file := func(name string) string { return b.net.Path(name, local.ConfigFile) }
			address := func(name string) string { return b.net.Directory.Member(name).Address }
			name := b.switchboard(address("A/0"))
			far := []string{address("A/2"), name.Addr().String(), address("A/1")}
			line := []*switchboard{b.switchboard(far[0]), b.switchboard(far[1]), b.switchboard(far[2])}
			b.dialBy(file("A/0"), map[string]*switchboard{"A/2": line[0]})
			b.dialBy(file("A/2"), map[string]*switchboard{"A/0": line[1], "A/1": line[2]})
			for _, member := range []string{"A/1", "A/wallet", "A/operator"} {
				b.dialBy(file(member), map[string]*switchboard{"A/0": name, "A/2": line[0]})
			}
			b.check(b.net.Up(b.Context()))
			b.wait(bankReplicas...)
			b.run("relay issue A:1 1 --key opening")
			time.Sleep(time.Second)

			b.check(b.net.Signal("A/0", syscall.SIGSTOP))
			b.run("cp -a relay-net/nodes/A.0 relay-net/nodes/A.new && rm -r " + b.data("A/new"))
			c, err := b.net.Config("A/0")
			b.check(err)
			elsewhere := func(was string) string {
				address := loopback.Address(b)
				b.rewrite(file("A/new"), was, address)
				return address
			}
			elsewhere(c.Admin.Listen)
			name.point(elsewhere(c.Listen))
			successor := b.start("relay ledger "+file("A/new"), "starting")
			b.wait("A/new")

			for _, board := range line {
				board.point("")
			}
			b.run("relay issue A:1 1,000 --key deposit", "Issued")

			b.check(b.net.Signal("A/1", syscall.SIGSTOP))
			successor.stop(syscall.SIGKILL)
			if thaws {
				b.check(b.net.Signal("A/0", syscall.SIGCONT))
			} else {
				b.net.Kill("A/0")
				b.up("A/0")
			}
			for i, board := range line {
				board.point(far[i])
			}
			if has, answered := b.balance("A:1", 12*time.Second); answered && has != 1001 {
				b.Errorf("the ledger confirmed 1001 in A:1, and answers %d", has)
			}

			b.net.Kill("A/0")
			b.check(b.net.Signal("A/1", syscall.SIGCONT))
			b.start("relay ledger "+file("A/new"), "starting")
			time.Sleep(4 * time.Second)
			if has, answered := b.balance("A:1", time.Minute); has != 1001 {
				b.Errorf("with the old machine off and the three others up, A:1 has %d (answered: %v)", has, answered)
			}
		})
	}
}
