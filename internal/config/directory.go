package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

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

// A Member is one holder of a key.
type Member struct {
	Name    string             `json:"name"`
	Role    Role               `json:"role"`
	Key     protocol.PublicKey `json:"key"`               // For links, and nothing else.
	Address string             `json:"address,omitempty"` // For other nodes.
	Ledger  string             `json:"ledger,omitempty"`  // Of a replica or a wallet.
	API     string             `json:"api,omitempty"`     // The URL of a wallet's public API.

	// Firm has its identity and its other keys. Index makes a member without one a firm of a single key.
	Firm *protocol.Entry `json:"firm,omitempty"`
}

// Identity is what accounts, committees and lists of trust know the member's firm by.
func (m *Member) Identity() protocol.PublicKey { return m.Firm.Identity }

// MaxScale is the most decimal places that a ledger can have.
const MaxScale = 18

// maxBoundMS keeps sums of bounds, such as a connector's gap, from wrapping round to a negative time.
const maxBoundMS = 24 * 60 * 60 * 1000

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
}

// Bounds are the delays that the operator undertakes to stay within.
func (l *Ledger) Bounds() protocol.Bounds {
	ms := func(n int) time.Duration { return time.Duration(n) * time.Millisecond }
	return protocol.Bounds{Message: ms(l.MessageMS), Commit: ms(l.CommitMS), Failover: ms(l.FailoverMS), Skew: ms(l.SkewMS)}
}

// A Directory lists the network's keys and addresses. It grants no trust. It is
// never changed once indexed: a new one takes its place.
type Directory struct {
	Format  int      `json:"format"`
	Ledgers []Ledger `json:"ledgers,omitempty"`
	Members []Member `json:"members"`

	ledgers     map[string]*Ledger
	byName      map[string]*Member
	byKey       map[protocol.PublicKey]*Member
	byIdentity  map[protocol.PublicKey]*Member
	revocations bool // Some firm has made one.
}

// ReadDirectory reads and indexes a directory file.
func ReadDirectory(path string) (*Directory, error) {
	d, text, err := decodeDirectory(path)
	if err != nil {
		return nil, err
	}
	err = d.Index()
	if f, ok := errors.AsType[*flaw](err); ok {
		at := bytes.LastIndex(text, fmt.Appendf(nil, "%q: %q", f.field, f.name))
		return nil, fmt.Errorf("%s: line %d: %w", path, lineAt(text, at), err)
	}
	return d, err
}

func decodeDirectory(path string) (*Directory, []byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, fmt.Errorf("reading the directory: %w", err)
	}
	d := new(Directory)
	if err := DecodeJSON(text, d); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if d.Format != Format {
		return nil, nil, fmt.Errorf("%s: format is %d, and this program reads only %d", path, d.Format, Format)
	}
	return d, text, nil
}

// A flaw is what is wrong with one ledger or member, whose JSON has its name in a field.
type flaw struct {
	kind, field, name string
	err               error
}

func (f *flaw) Error() string { return fmt.Sprintf("%s %q: %v", f.kind, f.name, f.err) }

// Index checks the directory and makes it ready for look-ups.
func (d *Directory) Index() error {
	d.ledgers, d.byName, d.byKey = map[string]*Ledger{}, map[string]*Member{}, map[protocol.PublicKey]*Member{}
	d.byIdentity = map[protocol.PublicKey]*Member{}
	for i := range d.Ledgers {
		if err := d.addLedger(&d.Ledgers[i]); err != nil {
			return &flaw{"ledger", "id", d.Ledgers[i].ID, err}
		}
	}
	for i := range d.Members {
		if err := d.addMember(&d.Members[i]); err != nil {
			return &flaw{"member", "name", d.Members[i].Name, err}
		}
	}
	return nil
}

func (d *Directory) addLedger(l *Ledger) error {
	switch {
	case !protocol.ValidName(l.ID) || d.ledgers[l.ID] != nil:
		return errors.New("the ID must be unique, and made of letters, digits, - and _")
	case l.Scale < 0 || l.Scale > MaxScale:
		return fmt.Errorf("the scale must be from 0 to %d", MaxScale)
	case min(l.MessageMS, l.CommitMS, l.FailoverMS, l.SkewMS) < 0: // It would come off the time that connectors have to claim.
		return errors.New("no bound can be negative")
	case max(l.MessageMS, l.CommitMS, l.FailoverMS, l.SkewMS) > maxBoundMS:
		return errors.New("no bound can be longer than a day")
	}
	l.Replicas, l.Wallet, d.ledgers[l.ID] = nil, "", l
	return nil
}

func (d *Directory) addMember(m *Member) error {
	if m.Name == "" || len(m.Name) > protocol.MaxName || d.byName[m.Name] != nil || d.byKey[m.Key] != nil {
		return fmt.Errorf("it needs a name of up to %d bytes and a key, both its own", protocol.MaxName)
	}
	if m.Key == (protocol.PublicKey{}) {
		return errors.New("a key of zeros stands for nobody, and anybody can sign for it")
	}
	if m.Firm == nil {
		m.Firm = &protocol.Entry{Identity: m.Key, Grants: []protocol.Grant{
			{Identity: m.Key, Use: protocol.Signing, Key: m.Key.Key()}, {Identity: m.Key, Use: protocol.Letters, Key: m.Key.Key()},
		}}
	}
	d.byName[m.Name], d.byKey[m.Key] = m, m
	d.revocations = d.revocations || len(m.Firm.Revocations) > 0
	if d.byIdentity[m.Identity()] == nil {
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

// Member returns nil if there is none of this name.
func (d *Directory) Member(name string) *Member { return d.byName[name] }

// Holder returns the member with this link key, or nil.
func (d *Directory) Holder(key protocol.PublicKey) *Member { return d.byKey[key] }

// Identified returns the first member of the firm with this identity, or nil. Only a ledger has more than one.
func (d *Directory) Identified(identity protocol.PublicKey) *Member { return d.byIdentity[identity] }

// Is reports whether name is a member with this role.
func (d *Directory) Is(name string, role Role) bool {
	m := d.byName[name]
	return m != nil && m.Role == role
}
