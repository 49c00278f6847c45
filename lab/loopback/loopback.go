// Package loopback gives tests addresses to listen at.
package loopback

import (
	"math/rand/v2"
	"net"
	"strconv"
	"testing"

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

// The blocks below those of local networks. The test of the guides takes them too, and also holds the first port of each.
const (
	firstPort = 2048
	blockSize = 64
	blocks    = 128
)

// Block returns the first of 63 ports in a row, which are the test's own until it ends. They are none that `relay init` chooses.
// Nobody holds those until their network starts, so one of the hundreds of tests that take a block could take them meanwhile.
func Block(t testing.TB) int {
	for _, block := range rand.Perm(blocks) {
		first := firstPort + block*blockSize
		lock, err := listen(first)
		if err != nil {
			continue
		}
		if free(first+1, first+blockSize) { // Some other program may live here.
			t.Cleanup(func() { lock.Close() })
			return first + 1
		}
		lock.Close()
	}
	t.Fatal("no block of ports is left")
	return 0
}

func free(from, below int) bool {
	for port := from; port < below; port++ {
		l, err := listen(port)
		if err != nil {
			return false
		}
		l.Close()
	}
	return true
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(ports.Loopback, strconv.Itoa(port)))
}
