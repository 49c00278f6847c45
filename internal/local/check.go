package local

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
)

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
	if len(p) == 0 && len(s.Sites) > 0 {
		unknown := maps.Clone(s.Sites)
		for _, n := range s.Nodes() {
			delete(unknown, n.Name)
		}
		p.unless(len(unknown) == 0, "sites: there is no node named %q", slices.Sorted(maps.Keys(unknown)))
	}
	return errors.Join(p...)
}

// checkLookalikes is only for a new network. One that has such ledgers already must still start.
func (s *Spec) checkLookalikes() error {
	var p problems
	for i, l := range s.Ledgers {
		for _, earlier := range s.Ledgers[:i] {
			p.unless(!protocol.Alike(l.ID, earlier.ID), "ledger %s: the id can be mistaken for %s", l.ID, earlier.ID)
		}
	}
	return errors.Join(p...)
}

func (l *LedgerSpec) check(p *problems) {
	p.unless(l.Asset != "", "ledger %s: it needs an asset", l.ID)
	p.unless(0 <= l.Scale && l.Scale <= directory.MaxScale, "ledger %s: scale must be from 0 to %d", l.ID, directory.MaxScale)
	p.unless(1 <= l.Replicas && l.Replicas <= 9, "ledger %s: replicas must be from 1 to 9", l.ID)
	p.unless(min(l.Spares, l.Followers) >= 0 && max(l.Spares, l.Followers) <= 3, "ledger %s: spares and followers must each be from 0 to 3", l.ID)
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
