// Package ports reserves loopback ports for nodes that are yet to start.
//
// A port is free while its node is down, so finding it free proves nothing.
// Ports are therefore taken in blocks, and their holder listens on the first
// port of each: a lock that works between users and ends with its holder.
package ports

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"
)

// All blocks lie below the ports that Linux (from 32768) and macOS (from 49152) usually give to outgoing connections.
const (
	firstPort = 10240
	blockSize = 64
	blocks    = (32768 - firstPort) / blockSize
)

// Loopback is the host on which ports are reserved.
const Loopback = "127.0.0.1"

// A Range is the ports of one holder. The zero Range has none yet.
type Range struct {
	// Fixed, if set, is the next port. Those of other machines cannot be tried from here.
	Fixed int

	locks map[int]net.Listener // By block.
	spare []int
}

// Next reserves a port.
func (p *Range) Next() (int, error) {
	if p.Fixed != 0 {
		return p.count()
	}
	for {
		if len(p.spare) == 0 && !p.grow() {
			return 0, errors.New("no ports are left: too many networks are running on this machine")
		}
		port := p.spare[0]
		p.spare = p.spare[1:]
		if Free(port) { // Some other program may live here.
			return port, nil
		}
	}
}

// count takes ports in order, all but the locks.
func (p *Range) count() (int, error) {
	if p.Fixed%blockSize == 0 {
		p.Fixed++
	}
	port := p.Fixed
	p.Fixed++
	if port < 1 || port > math.MaxUint16 {
		return 0, fmt.Errorf("%d is not a port", port)
	}
	return port, nil
}

// grow picks a block at random, so that a network that is stopped is likely to find its own free again.
func (p *Range) grow() bool {
	for _, block := range choices(outgoing()) {
		if p.lock(block) {
			for i := 1; i < blockSize; i++ {
				p.spare = append(p.spare, firstPort+block*blockSize+i)
			}
			return true
		}
	}
	return false
}

// choices shuffles the blocks. Those that overlap the given ports come last,
// since one node's connection could take another's port before that has started.
func choices(low, high int) []int {
	var safe, risky []int
	for _, block := range rand.Perm(blocks) {
		if first := firstPort + block*blockSize; first+blockSize <= low || first > high {
			safe = append(safe, block)
		} else {
			risky = append(risky, block)
		}
	}
	return append(safe, risky...)
}

// outgoing returns the ports that Linux gives to outgoing connections, and zeros elsewhere.
func outgoing() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(text), &low, &high)
	return low, high
}

// Keep reserves the block of an address that was chosen earlier, if it can.
// It may be held already, for another part of the same network.
func (p *Range) Keep(address string) {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	if block := (port - firstPort) / blockSize; port >= firstPort && block < blocks && p.locks[block] == nil {
		p.lock(block)
	}
}

func (p *Range) lock(block int) bool {
	l, err := listen(firstPort + block*blockSize)
	if err != nil {
		return false
	}
	if p.locks == nil {
		p.locks = map[int]net.Listener{}
	}
	p.locks[block] = l
	return true
}

// Release gives up every port.
func (p *Range) Release() {
	for _, l := range p.locks {
		l.Close()
	}
	*p = Range{}
}

// Free reports whether a node could listen at a port. It binds the port and does not listen there: a child that
// is being started keeps a copy of every socket for a moment, and a copy that listened would keep the node out.
func Free(port int) bool {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return false
	}
	defer syscall.Close(fd)
	syscall.CloseOnExec(fd)
	return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil &&
		syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: netip.MustParseAddr(Loopback).As4()}) == nil
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(Loopback, strconv.Itoa(port)))
}
