//go:build !linux

package http1

import "net"

// Listen listens for TCP.
func Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }
