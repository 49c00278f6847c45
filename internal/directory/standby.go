package directory

import (
	"slices"

	"example.com/relay/protocol"
)

// Second follows a wallet's or a connector's name in that of its standby.
const Second = "/2"

// First follows it in what the other node goes by while it waits.
const First = "/1"

// Waiting returns the names of a member's two nodes while they wait, and the keys that stand for them then, which nobody holds.
func Waiting(member string, key protocol.PublicKey) (nodes [2]protocol.Node) {
	for i, name := range []string{member + First, member + Second} {
		nodes[i] = protocol.Node{Name: name, Key: protocol.PublicKey(protocol.Digest("waiting node", &key, &name))}
	}
	return nodes
}

// StandbyOf returns the second node of a wallet or a connector, or nil.
func StandbyOf(e *protocol.Entry) *protocol.Node {
	paired := e.Role == protocol.WalletRole || e.Role == protocol.ConnectorRole
	if paired && len(e.Nodes) == 2 && e.Nodes[1].Name == e.Name+Second {
		return &e.Nodes[1]
	}
	return nil
}

// keyed returns the nodes that have keys of their own, which is all but a standby.
func keyed(e *protocol.Entry) []protocol.Node {
	if StandbyOf(e) != nil {
		return e.Nodes[:1]
	}
	return e.Nodes
}

func validStandby(n *protocol.Node) bool {
	return len(n.Name) <= protocol.MaxName && n.Address != "" && max(len(n.Address), len(n.API)) <= maxText && n.Key == protocol.PublicKey{}
}

// SetStandby gives a wallet or a connector its second node, in place of any that it had.
func (d *Draft) SetStandby(address, api string) {
	d.Nodes = append(slices.Clip(d.Nodes[:1]), protocol.Node{Name: d.Name + Second, Address: address, API: api})
}
