//go:build linux

// Package shaped runs a test's nodes on either side of a slow line, on real TCP. The line is a router with a deep queue,
// which all connections between its two sides share. Nodes on neither side reach both at full speed, as the test does.
//
//	near ── router ── far
//	   └──── test ────┘
//
// Each is a network namespace that the test has made, with no route to anything else. It needs root, iproute2 and nsenter.
package shaped

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/relay/internal/local"
)

// inside is set for a test that runs in a namespace of its own.
const inside = "RELAY_SHAPED_TEST"

// The addresses are from the range that is set aside for benchmarks.
const (
	testHost   = "198.18.0.1"
	nearHost   = "198.18.0.2"
	farHost    = "198.18.0.3"
	routerHost = "198.18.0.4"
)

// A Line joins some nodes to some others.
type Line struct {
	t     *testing.T
	sides map[string]string // The hosts of those nodes.
	pids  map[string]string // Of a process in each host's namespace.
}

// Run runs a test or a subtest again, in a process with a network of its own, and there calls body. The line begins at full speed.
// Give its Host to local.Options, and its Launch to the local.Network.
func Run(t *testing.T, near, far []string, body func(*Line)) {
	if os.Getenv(inside) != t.Name() {
		rerun(t)
		return
	}
	l := &Line{t: t, sides: map[string]string{}, pids: map[string]string{testHost: strconv.Itoa(os.Getpid())}}
	for host, names := range map[string][]string{nearHost: near, farHost: far} {
		for _, name := range names {
			l.sides[name] = host
		}
	}
	for _, host := range []string{testHost, nearHost, farHost, routerHost} {
		if host != testHost {
			l.pids[host] = l.namespace()
		}
		l.in(host, "ip link set lo up")
		l.in(host, "ip address add %s/32 dev lo", host)
	}
	l.in(routerHost, "sysctl -qw net.ipv4.ip_forward=1")
	for _, side := range []string{nearHost, farHost} {
		l.join(testHost, side)
		l.join(routerHost, side)
	}
	l.in(nearHost, "ip route add %s via %s src %s", farHost, routerHost, nearHost)
	l.in(farHost, "ip route add %s via %s src %s", nearHost, routerHost, farHost)
	body(l)
}

func rerun(t *testing.T) {
	for _, tool := range []string{"ip", "tc", "nsenter", "sysctl"} {
		if _, err := exec.LookPath(tool); err != nil || os.Geteuid() != 0 {
			t.Skipf("a shaped line needs root and %s", tool)
		}
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", pattern)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), inside+"="+t.Name()), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := cmd.CombinedOutput()
	t.Logf("\n%s", out)
	if err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()+" ") {
		t.Errorf("it did not pass in its own network: %v", err)
	}
}

// namespace returns a process that holds a new one, until its input ends.
func (l *Line) namespace() (pid string) {
	cmd := exec.Command("cat")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() {
		input.Close()
		_ = cmd.Wait()
	})
	return strconv.Itoa(cmd.Process.Pid)
}

func (l *Line) in(host, format string, args ...any) string {
	l.t.Helper()
	command := fmt.Sprintf(format, args...)
	out, err := exec.Command("nsenter", append([]string{"-n", "-t", l.pids[host]}, strings.Fields(command)...)...).CombinedOutput()
	if err != nil {
		l.t.Fatalf("%s: %v: %s", command, err, out)
	}
	return string(out)
}

// device names the interface that leads to a host.
func device(to string) string { return "to" + to[len(to)-1:] }

func (l *Line) join(a, b string) {
	l.in(a, "ip link add %s type veth peer name %s netns %s", device(b), device(a), l.pids[b])
	for from, to := range map[string]string{a: b, b: a} {
		l.in(from, "ip link set %s up", device(to))
	}
	for from, to := range map[string]string{a: b, b: a} {
		l.in(from, "ip route add %s dev %s src %s", to, device(to), from)
	}
}

// Rate sets the line's speed each way, from now on. Its queue holds 4 MB, so nothing is dropped.
func (l *Line) Rate(kbits int) {
	l.t.Helper()
	for _, side := range []string{nearHost, farHost} {
		l.in(routerHost, "tc qdisc replace dev %s root tbf rate %dkbit burst %d limit 4mb", device(side), kbits, max(1600, kbits/2))
	}
}

var backlog = regexp.MustCompile(`backlog (\d+)([KM]?)b`)

// Queued is how many bytes wait in the router, towards the far side and towards the near one.
func (l *Line) Queued() (out, back int) {
	l.t.Helper()
	towards := func(side string) int {
		m := backlog.FindStringSubmatch(l.in(routerHost, "tc -s qdisc show dev %s", device(side)))
		n, _ := strconv.Atoi(m[1])
		return n << (10 * slices.Index([]string{"", "K", "M"}, m[2]))
	}
	return towards(farHost), towards(nearHost)
}

// Host is for local.Options.
func (l *Line) Host(node local.Node) string { return l.host(node.Name) }

func (l *Line) host(name string) string {
	if host := l.sides[name]; host != "" {
		return host
	}
	return testHost
}

// Launch is for local.Network. The admin endpoint of a node on either side is on that side's own loopback, unless it is opened.
func (l *Line) Launch(name string, cmd *exec.Cmd) (err error) {
	cmd.Args = append([]string{"nsenter", "-n", "-t", l.pids[l.host(name)], cmd.Path}, cmd.Args[1:]...)
	cmd.Path, err = exec.LookPath("nsenter")
	return err
}
