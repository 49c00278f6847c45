// Package local runs a whole network on one machine: it turns a network.json
// into a folder of keys and configurations, and starts a process for each node.
package local

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"example.com/relay/internal/config"
	"example.com/relay/internal/protocol"
)

// A Spec is a network.json: the firms of a network, without keys or addresses.
type Spec struct {
	Format     int                  `json:"format"`
	Bounds     Bounds               `json:"bounds"`
	Ledgers    []LedgerSpec         `json:"ledgers"`
	Notaries   []NotarySpec         `json:"notaries"`
	Trust      map[string]TrustSpec `json:"trust"`
	Connectors []ConnectorSpec      `json:"connectors"`
}

// Bounds are the most that the world adds to the system's own delays.
type Bounds struct {
	MessageMS int `json:"message_ms"`
	CommitMS  int `json:"commit_ms"`
	SkewMS    int `json:"skew_ms"`
	DownMS    int `json:"down_ms"`
}

// A LedgerSpec is a ledger, its customers and their wallet.
type LedgerSpec struct {
	ID        string          `json:"id"`
	Asset     string          `json:"asset"`
	Scale     int             `json:"scale"`
	Replicas  int             `json:"replicas"`
	Customers int             `json:"customers"`
	Balance   protocol.Amount `json:"balance"`
	Trust     string          `json:"trust"`
	Site      string          `json:"site,omitempty"`
}

// A NotarySpec is a notary.
type NotarySpec struct {
	ID   string `json:"id"`
	Site string `json:"site,omitempty"`
}

// A TrustSpec is a choice of notaries that parties refer to by name.
type TrustSpec struct {
	Notaries []string `json:"notaries"`
	F        int      `json:"f"`
}

// A ConnectorSpec is a connector, its starting balances and its prices.
type ConnectorSpec struct {
	ID       string                     `json:"id"`
	Trust    string                     `json:"trust"`
	Site     string                     `json:"site,omitempty"`
	Accounts map[string]protocol.Amount `json:"accounts"`
	Pairs    []PairSpec                 `json:"pairs"`
}

// A PairSpec is a price for one direction.
type PairSpec struct {
	From string          `json:"from"`
	To   string          `json:"to"`
	Rate []uint64        `json:"rate"` // Numerator and denominator.
	Fee  protocol.Amount `json:"fee"`
}

// A Node is one process of a network.
type Node struct {
	Name   string // L00/0, L00/wallet, N03 or C007.
	Role   config.Role
	Ledger string // Of a replica or a wallet.
	Site   string
}

// Replica names a ledger's i-th replica.
func Replica(ledger string, i int) string { return ledger + "/" + strconv.Itoa(i) }

// Wallet names a ledger's wallet.
func Wallet(ledger string) string { return ledger + "/wallet" }

// Operator names the member that issues a ledger's money and may read all of it.
func Operator(ledger string) string { return ledger + "/operator" }

// Standby names the member that may watch a connector's accounts but not spend from them.
func Standby(connector string) string { return connector + "/standby" }

// Monitor names the member that asks replicas how they are. It has no rights.
const Monitor = "network/monitor"

// Nodes lists the network's processes, each after those that it depends on.
func (s *Spec) Nodes() (nodes []Node) {
	for _, l := range s.Ledgers {
		for i := range l.Replicas {
			nodes = append(nodes, Node{Replica(l.ID, i), config.Replica, l.ID, l.Site})
		}
	}
	for _, n := range s.Notaries {
		nodes = append(nodes, Node{n.ID, config.Notary, "", n.Site})
	}
	for _, c := range s.Connectors {
		nodes = append(nodes, Node{c.ID, config.Connector, "", c.Site})
	}
	for _, l := range s.Ledgers {
		nodes = append(nodes, Node{Wallet(l.ID), config.Wallet, l.ID, l.Site})
	}
	return nodes
}

// Select returns the nodes that a selector names: one node, L00/* for a
// ledger's replicas, site:a for all the nodes of a site, or * for every node.
func (s *Spec) Select(selector string) (names []string, err error) {
	site, bySite := strings.CutPrefix(selector, "site:")
	for _, n := range s.Nodes() {
		if selector == "*" || n.Name == selector || n.Role == config.Replica && n.Ledger+"/*" == selector ||
			bySite && site != "" && n.Site == site {
			names = append(names, n.Name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%q selects no node of this network", selector)
	}
	return names, nil
}

// ReadSpec reads and checks a network.json.
func ReadSpec(path string) (*Spec, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := ParseSpec(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// ParseSpec reads and checks the text of a network.json.
func ParseSpec(data []byte) (*Spec, error) {
	s := new(Spec)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(s); err != nil {
		line := func(offset int64) int { return 1 + bytes.Count(data[:offset], []byte("\n")) }
		if e, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w", line(e.Offset), err)
		}
		if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			return nil, fmt.Errorf("line %d: %s cannot be a %s", line(e.Offset), e.Field, e.Value)
		}
		return nil, err
	}
	if decoder.More() {
		return nil, errors.New("there is more text after the network")
	}
	return s, s.Check()
}

// problems gathers all that is wrong with a file, so that one edit can fix it.
type problems []error

func (p *problems) unless(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

const (
	maxID      = protocol.MaxName - len("/operator")
	maxBoundMS = 3_600_000
)

// Check reports everything that is wrong with the network.
func (s *Spec) Check() error {
	if s.Format != 1 {
		return fmt.Errorf("format is %d, and this program reads only 1", s.Format)
	}
	var p problems
	kinds := map[string]string{}
	declare := func(kind, id string) {
		p.unless(protocol.ValidName(id) && len(id) <= maxID, "%s %q: an id is 1 to %d letters, digits, - and _", kind, id, maxID)
		p.unless(kinds[id] == "", "%s %s: the id is already that of a %s", kind, id, kinds[id])
		kinds[id] = kind
	}
	trusts := func(kind, id, trust string) {
		_, ok := s.Trust[trust]
		p.unless(ok, "%s %s: trust %q is not defined", kind, id, trust)
	}

	bounds := []int{s.Bounds.MessageMS, s.Bounds.CommitMS, s.Bounds.SkewMS, s.Bounds.DownMS}
	p.unless(slices.Min(bounds) >= 0 && slices.Max(bounds) <= maxBoundMS, "bounds: each must be from 0 to %d ms", maxBoundMS)
	p.unless(len(s.Ledgers) > 0, "there are no ledgers")
	for _, l := range s.Ledgers {
		declare("ledger", l.ID)
		trusts("ledger", l.ID, l.Trust)
		l.check(&p)
	}
	for _, n := range s.Notaries {
		declare("notary", n.ID)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Trust)) {
		t := s.Trust[name]
		p.unless(t.F >= 0, "trust %s: f is negative", name)
		p.unless(len(t.Notaries) <= protocol.MaxNotaries, "trust %s: more than %d notaries", name, protocol.MaxNotaries)
		for _, id := range t.Notaries {
			p.unless(kinds[id] == "notary", "trust %s: %q is not a notary", name, id)
		}
	}
	for _, c := range s.Connectors {
		declare("connector", c.ID)
		trusts("connector", c.ID, c.Trust)
		c.check(&p, kinds)
	}
	return errors.Join(p...)
}

func (l *LedgerSpec) check(p *problems) {
	p.unless(l.Asset != "", "ledger %s: it needs an asset", l.ID)
	p.unless(0 <= l.Scale && l.Scale <= 18, "ledger %s: scale must be from 0 to 18", l.ID)
	p.unless(1 <= l.Replicas && l.Replicas <= 9, "ledger %s: replicas must be from 1 to 9", l.ID)
	p.unless(l.Customers >= 0, "ledger %s: customers is negative", l.ID)
	p.unless(l.Balance == 0 || l.Balance.Valid(), "ledger %s: balance must be from 0 to 2^53-1", l.ID)
}

func (c *ConnectorSpec) check(p *problems, kinds map[string]string) {
	// Its accounts have its name, beside the customers' numbered ones.
	p.unless(strings.Trim(c.ID, "0123456789") != "" && c.ID != protocol.Mint, "connector %s: that is the name of another account", c.ID)
	for _, ledger := range slices.Sorted(maps.Keys(c.Accounts)) {
		balance := c.Accounts[ledger]
		p.unless(kinds[ledger] == "ledger", "connector %s: %q is not a ledger", c.ID, ledger)
		p.unless(balance == 0 || balance.Valid(), "connector %s: its balance on %s must be from 0 to 2^53-1", c.ID, ledger)
	}
	p.unless(len(c.Pairs) <= protocol.MaxPairs, "connector %s: more than %d pairs", c.ID, protocol.MaxPairs)
	seen := map[string]bool{}
	for _, pair := range c.Pairs {
		what := fmt.Sprintf("connector %s, pair %s to %s", c.ID, pair.From, pair.To)
		_, from := c.Accounts[pair.From]
		_, to := c.Accounts[pair.To]
		p.unless(from && to && pair.From != pair.To, "%s: it needs an account on each of two ledgers", what)
		p.unless(!seen[what], "%s: it is listed twice", what)
		p.unless(len(pair.Rate) == 2 && !slices.Contains(pair.Rate, 0), "%s: a rate is two positive integers", what)
		p.unless(pair.Fee == 0 || pair.Fee.Valid(), "%s: the fee must be from 0 to 2^53-1", what)
		seen[what] = true
	}
}
