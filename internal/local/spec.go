// Package local runs a whole network on one machine: it turns a network.json
// into a folder of keys and configurations, and starts a process for each node.
package local

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A Spec is a network.json: the firms of a network, without keys or addresses.
type Spec struct {
	Format     int                  `json:"format"`
	Bounds     Bounds               `json:"bounds"`
	Ledgers    []LedgerSpec         `json:"ledgers"`
	Notaries   []NotarySpec         `json:"notaries"`
	Trust      map[string]TrustSpec `json:"trust"`
	Connectors []ConnectorSpec      `json:"connectors"`
	Sites      map[string]string    `json:"sites,omitempty"` // By name, those of the nodes that are not in their firm's.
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
	Spares    int             `json:"spares,omitempty"`    // These are numbered after the voters,
	Followers int             `json:"followers,omitempty"` // and these after the spares.
	Customers int             `json:"customers"`
	Balance   protocol.Amount `json:"balance"`
	Opened    bool            `json:"opened,omitempty"` // Genesis has no customers. Their accounts are to be opened, and funded, one by one.
	Trust     string          `json:"trust"`
	Site      string          `json:"site,omitempty"`
	Standby   bool            `json:"standby,omitempty"` // Its wallet has a second node.
}

// Copies is how many replicas there are, with or without a vote.
func (l LedgerSpec) Copies() int { return l.Replicas + l.Spares + l.Followers }

// A NotarySpec is a notary.
type NotarySpec struct {
	ID   string `json:"id"`
	Site string `json:"site,omitempty"`
}

// A TrustSpec is a choice of notaries that parties refer to by name.
type TrustSpec struct {
	Notaries []string `json:"notaries"`
	F        int      `json:"f"` // config.DefaultF if left out.
}

// A ConnectorSpec is a connector, its starting balances and its prices.
type ConnectorSpec struct {
	ID       string                     `json:"id"`
	Trust    string                     `json:"trust"`
	Site     string                     `json:"site,omitempty"`
	Accounts map[string]protocol.Amount `json:"accounts"`
	Pairs    []PairSpec                 `json:"pairs"`
	Standby  bool                       `json:"standby,omitempty"` // It has a second node.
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
	Name    string // L00/0, L00/wallet, N03 or C007. A second node is L00/wallet/2 or C007/2.
	Role    config.Role
	Ledger  string // Of a replica or a wallet.
	Site    string
	Partner string // The first node, if this is a second.
}

// Member is the node's name in the directory.
func (n Node) Member() string { return cmp.Or(n.Partner, n.Name) }

// Replica names a ledger's i-th replica.
func Replica(ledger string, i int) string { return ledger + "/" + strconv.Itoa(i) }

// Wallet names a ledger's wallet.
func Wallet(ledger string) string { return ledger + "/wallet" }

// Operator names the member that issues a ledger's money and may read all of it.
func Operator(ledger string) string { return ledger + "/operator" }

// Standby names the member that may watch a connector's accounts but not spend from them.
func Standby(connector string) string { return connector + "/standby" }

func isStandby(name string) bool { return strings.HasSuffix(name, Standby("")) }

// Monitor names the member that asks replicas how they are. It has no rights.
const Monitor = "network/monitor"

// Nodes lists the network's processes, each after those that it depends on.
func (s *Spec) Nodes() (nodes []Node) {
	for _, l := range s.Ledgers {
		for i := range l.Copies() {
			nodes = append(nodes, Node{Replica(l.ID, i), config.Replica, l.ID, l.Site, ""})
		}
	}
	for _, n := range s.Notaries {
		nodes = append(nodes, Node{n.ID, config.Notary, "", n.Site, ""})
	}
	for _, c := range s.Connectors {
		nodes = append(nodes, Node{c.ID, config.Connector, "", c.Site, ""})
	}
	for _, l := range s.Ledgers {
		nodes = append(nodes, Node{Wallet(l.ID), config.Wallet, l.ID, l.Site, ""})
	}
	for _, c := range s.Connectors {
		if c.Standby {
			nodes = append(nodes, Node{config.SecondOf(c.ID), config.Connector, "", c.Site, c.ID})
		}
	}
	for _, l := range s.Ledgers {
		if l.Standby {
			nodes = append(nodes, Node{config.SecondOf(Wallet(l.ID)), config.Wallet, l.ID, l.Site, Wallet(l.ID)})
		}
	}
	for i, n := range nodes {
		nodes[i].Site = cmp.Or(s.Sites[n.Name], n.Site)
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
	data, err := config.ReadText(path)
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
	if err := config.DecodeJSON(data, s); err != nil {
		return nil, err
	}
	var stated struct {
		Trust   map[string]struct{ F *int }
		Ledgers []struct{ Scale *int }
	}
	_ = json.Unmarshal(data, &stated) // It has just been read.
	for i, l := range s.Ledgers {
		// The file's balances and rates are in the smallest unit, so no other default could be right.
		if scale, sure := config.UsualScale(l.Asset); stated.Ledgers[i].Scale == nil && (!sure || scale != 0) {
			return nil, fmt.Errorf(`ledger %s: say how many decimal places %s has, as in "scale": 2: that can never be changed`, l.ID, l.Asset)
		}
	}
	for name, t := range s.Trust {
		if stated.Trust[name].F == nil {
			s.Trust[name] = TrustSpec{t.Notaries, config.DefaultF}
		}
	}
	return s, s.Check()
}
