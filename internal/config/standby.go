package config

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
)

// A wallet or a connector with a standby is one member at two addresses. Whichever node is active goes by the member's name.
// The other is a client meanwhile, under that name and its own number, so that it takes no link from its partner.

const first, second = directory.First, directory.Second

// A Duty says which of its member's nodes a process is, and since when it has been active.
type Duty struct {
	Second bool
	// Rank is higher at each takeover. It is zero while the node waits, and for one that has had no partner.
	Rank uint64
}

// SecondOf names a member's standby.
func SecondOf(member string) string { return member + second }

// WaitingName is what one of a member's nodes goes by while it waits.
func (d Duty) WaitingName(member string) string {
	if d.Second {
		return member + second
	}
	return member + first
}

// Machine is what operators call one of a member's nodes, whether it is active or not.
func (d Duty) Machine(member string) string {
	if d.Second {
		return member + second
	}
	return member
}

// Principal is the member's own name, or that of the member for which it waits.
func (m *Member) Principal() string { return cmp.Or(m.For, m.Name) }

// APIs lists the URLs of a wallet's nodes, as client.New takes them.
func (m *Member) APIs() string {
	if n := directory.StandbyOf(m.Firm); n != nil && n.API != "" && n.API != m.API {
		return m.API + "," + n.API
	}
	return m.API
}

// waiting returns the members that a member's two nodes are while they wait, if it has two.
func (m *Member) waiting() (both []Member) {
	if m.Standby == "" {
		return nil
	}
	for _, n := range directory.Waiting(m.Name, m.Key) {
		both = append(both, Member{Name: n.Name, Role: Client, Key: n.Key, For: m.Name, Firm: m.Firm})
	}
	return both
}

// listWaiting adds the members that waiting nodes are. Their keys only name them: nobody holds one, so another firm that lists it loses it.
func (d *Directory) listWaiting() {
	d.Members = slices.DeleteFunc(d.Members, func(m Member) bool { return m.For != "" })
	listed, taken := len(d.Members), map[protocol.PublicKey]bool{}
	for _, m := range d.Members {
		for _, w := range m.waiting() {
			d.Members, taken[w.Key] = append(d.Members, w), true
		}
	}
	for i := range listed {
		if taken[d.Members[i].Key] {
			d.Members[i].Key = protocol.PublicKey{}
		}
	}
}

// readDuty gives a standby its member's name.
func (n *Node) readDuty() {
	if n.Wallet != nil || n.Connector != nil {
		n.Name, n.Duty.Second = strings.CutSuffix(n.Name, second)
	}
}

// Principal is the member that the node is while it is active. It is nil if the directory has none.
func (n *Node) Principal() *Member { return n.Network.Member(cmp.Or(n.waitsFor, n.Name)) }

// Machine is the name in the node's file.
func (n *Node) Machine() string { return n.Duty.Machine(cmp.Or(n.waitsFor, n.Name)) }

// Partnered reports whether the node is one of two.
func (n *Node) Partnered() bool { return n.Principal() != nil && n.Principal().Standby != "" }

// HomeLedger is the one whose leader chooses the active node of a wallet or a connector. It is empty for a connector with no pairs.
func (n *Node) HomeLedger() string {
	switch c := n.Connector; {
	case c == nil:
		ledger, _, _ := strings.Cut(n.Name, "/")
		return ledger
	case c.Home == "" && len(c.Pairs) > 0:
		return c.Pairs[0].From
	default:
		return c.Home
	}
}

// Waits reports whether the node goes by its own number.
func (n *Node) Waits() bool { return n.waitsFor != "" }

// Waiting returns the node as it is while its partner is active.
func (n *Node) Waiting() *Node {
	next := n.Active(0)
	if n.Partnered() {
		next.Name, next.waitsFor = n.Duty.WaitingName(next.Name), next.Name
	}
	return next
}

// Active returns the node as it is once it has taken over.
func (n *Node) Active(rank uint64) *Node {
	next := *n
	next.Name, next.waitsFor, next.Duty.Rank = cmp.Or(n.waitsFor, n.Name), "", rank
	return &next
}

// Like returns a node whose files have been read again, with the duty that it is running under.
func (n *Node) Like(running *Node) *Node {
	if running.Waits() {
		return n.Waiting()
	}
	return n.Active(running.Duty.Rank)
}

// ShareSecrets is NewSecrets for a second node. It copies those of the first that both must have, and has the file name the copies.
func (f *File) ShareSecrets(folder string, first *Node) (err error) {
	share := func(name *string, from, to string) {
		text, failure := ReadText(first.Resolve(from))
		if *name = to; failure == nil {
			failure = writeSecret(filepath.Join(folder, *name), strings.TrimSpace(string(text)))
		}
		err = errors.Join(err, failure)
	}
	share(&f.KeyFile, first.KeyFile, "key")
	if f.Wallet != nil {
		share(&f.Wallet.TokenFile, first.Wallet.TokenFile, "token")
	}
	if f.Connector != nil && f.Connector.DeskTokenFile != "" {
		share(&f.Connector.DeskTokenFile, first.Connector.DeskTokenFile, "desk.token")
	}
	if f.Connector != nil {
		failure := f.shareTreasury(folder, first, share)
		err = errors.Join(err, failure)
	}
	if f.Webhook != nil {
		share(&f.Webhook.SecretFile, first.Webhook.SecretFile, "webhook-secret")
	}
	if f.Webhook != nil && f.Webhook.OldSecretFile != "" {
		share(&f.Webhook.OldSecretFile, first.Webhook.OldSecretFile, "old-webhook-secret")
	}
	if f.Bank != nil {
		share(&f.Bank.SecretFile, first.Bank.SecretFile, "bank-secret")
	}
	return errors.Join(err, writeSecret(filepath.Join(folder, f.Admin.TokenFile), newToken()))
}

// redials is two of the longest pauses that a link makes between dials.
const redials = time.Second

// Gap is the one that a connector needs between two ledgers, while they have some bounds.
func (c *ConnectorSettings) Gap(from, to *Ledger, in, out protocol.Bounds) time.Duration {
	switch {
	case !c.StandbyClaims:
		return protocol.SafeGap(in, out, c.Downtime.Duration)
	case len(from.Replicas) < 2 || len(to.Replicas) < 2 || in.Lone || out.Lone:
		// A lone replica leads as it starts, and cannot dial a standby. The wait until that dials needs the room that a restart would.
		return protocol.SafeGap(in, out, redials)
	}
	return protocol.PairGap(in, out)
}
