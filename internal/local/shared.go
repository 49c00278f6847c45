package local

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"

	"example.com/relay/internal/config"
)

// This file, with shareCPU, is all the tuning for nodes that share a machine. A node itself knows only how many threads it has.

// SharedMachine names the environment variable that turns that tuning "on" or "off".
// By default it is on for a host that has more nodes than this machine has cores.
const SharedMachine = "RELAY_SHARED_MACHINE"

func checkSharedMachine() error {
	if setting := os.Getenv(SharedMachine); !slices.Contains([]string{"", "on", "off"}, setting) {
		return fmt.Errorf("%s is %q: set it to on or off, or leave it out", SharedMachine, setting)
	}
	return nil
}

// Tuned reports whether any of the network's nodes gets that tuning.
func (n *Network) Tuned() bool {
	return slices.ContainsFunc(n.Nodes(), func(node Node) bool { return n.crowded(node.Name) })
}

// crowded reports whether a node does. Threads that spin or wake each other would cost it more than its work.
func (n *Network) crowded(name string) bool {
	if setting := os.Getenv(SharedMachine); setting != "" {
		return setting == "on"
	}
	return n.neighbours(name) > cmp.Or(n.Cores, runtime.NumCPU())
}

// crowdedEnv is what such a node has in its environment.
func crowdedEnv(role config.Role) []string {
	if role == config.Notary {
		return []string{"GOMAXPROCS=2"} // It sees every payment, and its log must not wait for its core.
	}
	// With one thread a node paces itself. Pebble's blocks come from malloc, which would keep the most that each thread ever had.
	return []string{"GOMAXPROCS=1", "MALLOC_ARENA_MAX=1"}
}

// neighbours counts the nodes on a node's host.
func (n *Network) neighbours(name string) int {
	host, _, _ := net.SplitHostPort(n.Directory.Member(strings.TrimSuffix(name, Standby(""))).Address)
	neighbours, _ := n.Select(host)
	return len(neighbours)
}

// favoured reports whether a node needs more than an equal share of a crowded host.
// A notary handles every payment. A hub's replica handles a third, and wallets on
// other machines cannot feel that it is short of CPU, and so do not hold back.
func (n *Network) favoured(name string) bool {
	role := n.Directory.Member(name).Role
	return role == config.Notary || role == config.Replica && n.neighbours(name) < len(n.Spec.Nodes())
}
