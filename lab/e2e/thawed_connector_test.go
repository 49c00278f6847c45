package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/loopback"
)

// K's machine freezes, K is started on another, and the old one thaws.
func TestOneProcessOfAConnectorPrevailsOverItsThawedTwin(test *testing.T) {
	bugs.Open(test, 2904, bugs.Always)
	t := newLonePair(test, func(lonePair) {})
	old, err := t.net.Config("K")
	t.check(err)
	t.check(t.net.Signal("K", syscall.SIGSTOP))
	moved, port := t.net.Path("K", "moved.toml"), loopback.Block(t)
	t.run("cp " + t.file + " " + moved)
	t.rewrite(moved, "data = 'data'", "data = 'moved'")
	t.rewrite(moved, old.Listen, fmt.Sprint("127.0.0.1:", port))
	t.rewrite(moved, old.Admin.Listen, fmt.Sprint("127.0.0.1:", port+1))
	t.start("relay connector "+moved, "starting")
	t.run("relay admin wait " + moved)
	t.check(t.net.Signal("K", syscall.SIGCONT))

	staysReady := func(file string) bool {
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
			if status, _ := t.try("relay admin status " + file); !containsAll(status, []string{`"ready": true`}) {
				return false
			}
		}
		return true
	}
	for began := time.Now(); !staysReady(moved) && !staysReady(t.file); {
		if time.Since(began) > 20*time.Second {
			t.Fatal("each process goes on taking the other's links")
		}
	}
}
