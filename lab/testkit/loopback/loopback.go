// Package loopback gives tests addresses to listen at.
package loopback

import (
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
	"time"

	"example.com/relay/internal/local/ports"
)

// Address is the test's own until it ends, even while nothing listens there.
// No other test is given it, and no outgoing connection takes its port.
func Address(t testing.TB) string {
	var reserved ports.Range
	t.Cleanup(reserved.Release)
	port, err := reserved.Next()
	if err != nil {
		t.Fatal(err)
	}
	return net.JoinHostPort(ports.Loopback, strconv.Itoa(port))
}

// The blocks below those of local networks. As with theirs, a block's holder listens on its first port.
const (
	firstPort = 2048
	blocks    = 128
)

// BlockPorts is how many ports a Block has.
const BlockPorts = 63

// patience is for a machine on which many runs of the tests share the blocks.
const patience = 2 * time.Minute

// Block returns the first of BlockPorts ports in a row, which are the test's own until it ends.
// Give it to `relay init --first-port`: nobody holds the ports that `relay init` chooses until their network starts.
func Block(t testing.TB) int {
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		for _, block := range rand.Perm(blocks) {
			first := firstPort + block*(1+BlockPorts)
			lock, err := net.Listen("tcp", net.JoinHostPort(ports.Loopback, strconv.Itoa(first)))
			if err != nil {
				continue
			}
			if free(first + 1) { // Some other program may live here.
				t.Cleanup(func() { lock.Close() })
				return first + 1
			}
			lock.Close()
		}
	}
	t.Fatal("no block of ports is left")
	return 0
}

func free(first int) bool {
	for i := range BlockPorts {
		if !ports.Free(first + i) {
			return false
		}
	}
	return true
}
