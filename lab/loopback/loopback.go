// Package loopback gives tests addresses to listen at.
package loopback

import (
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
