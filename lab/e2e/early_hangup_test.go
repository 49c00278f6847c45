package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"example.com/relay/internal/local"
)

// The configuration is a named pipe at first, which holds the node in the middle of reading it.
func TestAHangupDuringAStartIsAReload(t *testing.T) {
	b := newBank(t)
	file := b.net.Path("A/0", local.ConfigFile)
	text, err := os.ReadFile(file)
	b.check(err)
	b.check(os.Rename(file, file+".kept"))
	b.check(syscall.Mkfifo(file, 0o600))

	node := b.start("relay ledger "+file, "")
	var pipe *os.File
	b.eventually("the node to open its configuration", func() bool {
		pipe, err = os.OpenFile(file, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	})
	b.check(node.cmd.Process.Signal(syscall.SIGHUP))
	b.check(os.Rename(file+".kept", file))
	pipe.Write(text) // This fails if the signal has ended the node, which is reported below.
	pipe.Close()

	b.eventually("a reload", func() bool {
		select {
		case <-node.done:
			t.Fatalf("the node ended: %s\n%s", node.cmd.ProcessState, node)
		default:
		}
		return strings.Contains(node.String(), "reloaded")
	})
}
