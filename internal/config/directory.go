package config

import (
	"errors"
	"fmt"
	"time"

	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
)

// Format is the version of the directory and configuration files.
const Format = 1

// A Role is what a member does.
type Role string

const (
	Replica   Role = "ledger"
	Notary    Role = "notary"
	Connector Role = "connector"
	Wallet    Role = "wallet"
	Client    Role = "client" // Listens nowhere: an operator, a standby, an account holder.
)

// OfFirm is the role in the entry of a firm that is such a member, or zero.
func (r Role) OfFirm() (role protocol.Role) {
	_ = role.UnmarshalText([]byte(r))
	return role
}

// A Member is one of a firm's nodes.
type Member struct {
	Name    string             `json:"name"`
	Role    Role               `json:"role"`
	Key     protocol.PublicKey `json:"key"`               // For links. Zero if it may have none.
	Address string             `json:"address,omitempty"` // For other nodes.
	Ledger  string             `json:"ledger,omitempty"`  // Of a replica or a wallet.
	API     string             `json:"api,omitempty"`     // The URL of a wallet's public API.
	Standby string             `json:"standby,omitempty"` // The address of a wallet's or a connector's second node.
	For     string             `json:"for,omitempty"`     // The member for which this one waits. See standby.go.
	Duty    directory.Duty     `json:"duty,omitempty"`    // Of a replica.

	// Firm has its identity and its other keys. Index makes a member without one a firm of a single key.
	Firm  *protocol.Entry `json:"firm,omitempty"`
	proof protocol.Signature
}

// Identity is what accounts, committees and lists of trust know the member's firm by.
func (m *Member) Identity() protocol.PublicKey { return m.Firm.Identity }

// A Ledger is what a ledger's operator publishes.
type Ledger struct {
	ID       string `json:"id"`
	Asset    string `json:"asset"`
	Scale    int    `json:"scale"`
	Operator string `json:"operator"` // The member that issues money and opens accounts.

	MessageMS  int `json:"message_ms"`
	CommitMS   int `json:"commit_ms"`
	FailoverMS int `json:"failover_ms"`
	SkewMS     int `json:"skew_ms"`

	Replicas []string `json:"-"` // Its members, in the directory's order.
	Wallet   string   `json:"-"`
	Expelled bool     `json:"-"` // It has left the directory, and is not heard unless it is admitted again.
}

// Bounds are the delays that the operator undertakes to stay within.
func (l *Ledger) Bounds() protocol.Bounds {
	ms := func(n int) time.Duration { return time.Duration(n) * time.Millisecond }
	return protocol.Bounds{Message: ms(l.MessageMS), Commit: ms(l.CommitMS), Failover: ms(l.FailoverMS), Skew: ms(l.SkewMS)}
}

func ceilMS(d time.Duration) int { return int((d + time.Millisecond - 1).Milliseconds()) }

// A Directory lists the network's keys and addresses. It grants no trust. It is
// never changed once indexed: a new one takes its place.
type Directory struct {
	Format  int      `json:"format"`
	Ledgers []Ledger `json:"ledgers,omitempty"`
	// Members is empty in the directory of a running node. Its code uses Member, Names or All.
	Members []Member `json:"members"`
	// Signed is what all this follows from. It is nil in a directory that a test has made up.
	Signed *directory.Register `json:"-"`

	found
	ledgers     map[string]*Ledger
	revocations bool              // Some firm has made one.
	addresses   map[string]string // Those that a node's settings give, in place of the entries'.

	// These are for the keys that several members list.
	holders map[protocol.PublicKey]string // Empty if none can show that it holds the key.
	proofs  map[keyClaim]bool             // Whether each is good.
	thief   string                        // Another member that has proved that it holds our own key.
}

// Index checks the directory and makes it ready for look-ups.
func (d *Directory) Index() error {
	d.ledgers = map[string]*Ledger{}
	d.forget(false)
	d.listWaiting()
	for i := range d.Ledgers {
		if err := d.addLedger(&d.Ledgers[i]); err != nil {
			return fmt.Errorf("ledger %q: %w", d.Ledgers[i].ID, err)
		}
	}
	for i := range d.Members {
		if err := d.addMember(&d.Members[i]); err != nil {
			return fmt.Errorf("member %q: %w", d.Members[i].Name, err)
		}
	}
	return nil
}

func (d *Directory) addLedger(l *Ledger) error {
	if !protocol.ValidName(l.ID) || d.ledgers[l.ID] != nil {
		return errors.New("the ID must be unique, and made of letters, digits, - and _")
	}
	l.Replicas, l.Wallet, d.ledgers[l.ID] = nil, "", l
	return nil
}

func (d *Directory) addMember(m *Member) error {
	if m.Name == "" || len(m.Name) > protocol.MaxName || d.byName[m.Name] != nil || d.byKey[m.Key] != nil {
		return fmt.Errorf("it needs a name of up to %d bytes and a key, both its own", protocol.MaxName)
	}
	if m.Firm == nil {
		m.Firm = &protocol.Entry{Identity: m.Key, Grants: []protocol.Grant{
			{Identity: m.Key, Use: protocol.Signing, Key: m.Key.Key()}, {Identity: m.Key, Use: protocol.Letters, Key: m.Key.Key()},
		}}
	}
	if m.Identity() == (protocol.PublicKey{}) {
		return errors.New("a key of zeros stands for nobody, and anybody can sign for it")
	}
	d.byName[m.Name], d.byRole[m.Role] = m, append(d.byRole[m.Role], m.Name)
	if m.Key != (protocol.PublicKey{}) {
		d.byKey[m.Key] = m
	}
	d.revocations = d.revocations || len(m.Firm.Revocations) > 0
	if first := d.byIdentity[m.Identity()]; first == nil || m.Role == Notary && first.Role != Notary {
		d.byIdentity[m.Identity()] = m
	}
	switch l := d.ledgers[m.Ledger]; {
	case m.Role == Notary || m.Role == Connector || m.Role == Client:
	case m.Role != Replica && m.Role != Wallet:
		return fmt.Errorf("role %q is not ledger, notary, connector, wallet or client", m.Role)
	case l == nil:
		return fmt.Errorf("ledger %q is not listed", m.Ledger)
	case m.Role == Replica:
		l.Replicas = append(l.Replicas, m.Name)
	case l.Wallet != "":
		return fmt.Errorf("ledger %s already has the wallet %s", l.ID, l.Wallet)
	default:
		l.Wallet = m.Name
	}
	return nil
}

// Ledger returns nil if there is none with this ID.
func (d *Directory) Ledger(id string) *Ledger { return d.ledgers[id] }
