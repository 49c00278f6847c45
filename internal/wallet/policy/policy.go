// Package policy is what a provider's compliance officer has decided: through whom payments may go, and what they must say of their senders.
//
// It is all in the wallet's rows, so a takeover keeps it. A restore may lose the latest changes, which
// the provider repeats while the halt keeps money from leaving. A repeat only writes the same row again.
package policy

import (
	"bytes"
	"log/slog"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol/wire"
)

const rowKey = "policy"

// A Policy is shared, and so is replaced and never changed.
type Policy struct {
	client.Counterparties
	Identifies bool // Some account has, or once had, an originator.
	Requires   bool // An account without one cannot pay.
}

type stored struct {
	Connectors, Transit  list
	Identifies, Requires bool
}

func init() { wire.Stored[stored]("provider's policy", 1) }

func (s *stored) Code(c *wire.Coder) { c.Fields(&s.Connectors, &s.Transit, &s.Identifies, &s.Requires) }

// A list tells an empty Allow from none.
type list struct {
	Only  bool
	Names []string
}

func (l *list) Code(c *wire.Coder) { c.Fields(&l.Only, &l.Names) }

func listOf(l client.List) list {
	if l.Allow != nil {
		return list{true, l.Allow}
	}
	return list{false, l.Refuse}
}

func (l list) shown() client.List {
	if l.Only {
		return client.List{Allow: append([]string{}, l.Names...)}
	}
	return client.List{Refuse: l.Names}
}

// Read returns the one in the rows.
func Read(rows state.View) (_ Policy, err error) {
	var s stored
	if row, _ := rows.Get(rowKey); len(row.Value) > 0 {
		err = wire.Decode(row.Value, &s)
	}
	return Policy{client.Counterparties{Connectors: s.Connectors.shown(), Transit: s.Transit.shown()}, s.Identifies, s.Requires}, err
}

// Change saves what edit makes of it.
func Change(t *state.Tx, edit func(*Policy)) {
	p, err := Read(t.View)
	if err != nil {
		p = closed
	}
	edit(&p)
	t.Vital()
	t.Put(rowKey, wire.Encode(&stored{listOf(p.Connectors), listOf(p.Transit), p.Identifies, p.Requires}))
}

// closed stands in for one that cannot be read, since that may have forbidden anything.
var closed = Policy{Counterparties: client.Counterparties{Connectors: client.List{Allow: []string{}}}, Identifies: true}

// A Follower keeps the policy at hand, for the wallet's core.
type Follower struct {
	Rows *state.Store

	stamp  state.Stamp
	row    []byte
	policy *Policy
}

// Policy is nil if the provider has never had one. It returns another pointer after each change, and the last one while the rows are being read.
func (f *Follower) Policy() *Policy {
	if stamp := f.Rows.Stamp(); stamp != f.stamp && f.Rows.Serving() {
		f.stamp = stamp
		f.read(f.Rows.Peek())
	}
	return f.policy
}

func (f *Follower) read(rows state.View) {
	row, _ := rows.Get(rowKey)
	if bytes.Equal(row.Value, f.row) {
		return
	}
	p, err := Read(rows)
	if err != nil {
		slog.Error("the provider's lists cannot be read, so no connector is used until they are set again", "cause", err)
		p = closed
	}
	f.row, f.policy = row.Value, &p
}
