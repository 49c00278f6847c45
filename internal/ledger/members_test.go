package ledger

import (
	"fmt"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A member is an account holder or a notary that does as the test says.
type member struct {
	*cluster
	host     *host
	out      node.Outbox
	client   *ledgerclient.Client
	heard    []any // Everything, in order.
	hear     func(from string, input any)
	unsigned bool              // It is given heads with no signature, as an earlier release gave most.
	set      *ledgerclient.Set // If its client is in one.
}

func (c *cluster) member(name string) *member {
	if m, ok := c.hosts[name].core.(*member); ok {
		return m
	}
	m := &member{cluster: c, host: c.hosts[name]}
	m.client = ledgerclient.New(c.directory.Ledger("L"), &m.out)
	c.boot(m.host, m)
	return m
}

func (m *member) Step(now protocol.Instant, from string, input any) {
	if m.hear != nil {
		m.hear(from, input)
	} else {
		m.heard = append(m.heard, input)
	}
	if signed, ok := input.(*protocol.SignedHead); ok && m.unsigned {
		input = &signed.Head
	}
	if m.set != nil {
		m.set.Step(now, from, input)
	} else {
		m.client.Step(now, from, input)
	}
	// A shell answers every echo. Only a lone replica's poll is answered here, since some tests need silent notaries.
	if echo, ok := input.(*protocol.Echo); ok && echo.Number == 0 && !echo.Answer && !m.directory.Is(m.host.name, config.Notary) {
		m.out.Send(from, &protocol.Echo{Answer: true, Clock: now})
	}
}

func (m *member) Ready(now protocol.Instant) node.Effects {
	m.client.Ready(now)
	return m.out.Take()
}

func (m *member) flush() { m.after(0, func() { m.round(m.host, "", nil) }) }

func (m *member) do(body wire.Value, done func(*protocol.Reply)) {
	m.client.Do(m.now, body, done)
	m.flush()
}

// ask waits for the leader's reply.
func (m *member) ask(body wire.Value) (reply *protocol.Reply) {
	m.t.Helper()
	m.do(body, func(r *protocol.Reply) { reply = r })
	m.await(fmt.Sprintf("the reply to a %T", body), 30*time.Second, func() bool { return reply != nil })
	return reply
}

func (m *member) want(refusal protocol.Refusal, body wire.Value) wire.Value {
	m.t.Helper()
	reply := m.ask(body)
	if reply.Refusal != refusal {
		m.t.Fatalf("%s sent %T%+v, and got %q instead of %q", m.host.name, body, body, reply.Refusal, refusal)
	}
	return reply.Body
}

func (m *member) ok(body wire.Value) wire.Value {
	m.t.Helper()
	return m.want(protocol.OK, body)
}

func (m *member) tell(to *host, message wire.Value) {
	m.out.Send(to.name, message)
	m.flush()
}

// watch returns the latest state of each escrow in a stream, and keeps that up to date.
func (m *member) watch(w protocol.Watch, also func(*protocol.Changes)) map[protocol.EscrowID]protocol.Escrow {
	seen := map[protocol.EscrowID]protocol.Escrow{}
	m.client.Watch(w, func(changes *protocol.Changes) {
		for _, e := range changes.Escrows {
			if old, ok := seen[e.ID]; ok && old.State != protocol.Prepared && (old.State != e.State || old.Cursor != e.Cursor) {
				m.t.Fatalf("%s was shown as %v at %d, and then as %v at %d", e.ID, old.State, old.Cursor, e.State, e.Cursor)
			}
			seen[e.ID] = e
		}
		if also != nil {
			also(changes)
		}
	})
	m.flush()
	return seen
}

// export reads every escrow from one replica, as an auditor does.
func (c *cluster) export(h *host) (escrows []protocol.Escrow) {
	for page := (&protocol.Page{More: true}); page.More; escrows = append(escrows, page.Escrows...) {
		reply := h.replica.inspect("operator", &protocol.Export{After: page.Next})
		if reply.Refusal != protocol.OK {
			c.t.Fatalf("%s refuses to export: %s", h.name, reply.Refusal)
		}
		page = reply.Body.(*protocol.Page)
	}
	return escrows
}

// A committee signs whatever the test wants.
type committee struct {
	protocol.Committee
	keys []protocol.PrivateKey
}

func newCommittee(names ...string) *committee {
	c := new(committee)
	for _, name := range names {
		c.keys = append(c.keys, keyOf(name))
	}
	slices.SortFunc(c.keys, func(a, b protocol.PrivateKey) int { return a.Public().Compare(b.Public()) })
	for _, key := range c.keys {
		c.Members = append(c.Members, firms.Member(key.Public()))
	}
	return c
}

var (
	ours        = newCommittee("n0", "n1", "n2", "n3")
	overlapping = newCommittee("n1", "n2", "n3", "n4")
)

func (c *committee) sign(h protocol.Hash, n int) (votes []protocol.Vote) {
	for i, key := range c.keys[:n] {
		votes = append(votes, protocol.Vote{Member: i, Signature: key.Sign(h)})
	}
	return votes
}

func (c *committee) charter(until protocol.Instant) *protocol.Charter {
	return &protocol.Charter{
		Committee: c.Committee, Grants: firms.Grants(c.keys...), Founders: c.sign(c.ID().Founding(), len(c.keys)),
		Until: until, Renewers: c.sign(c.ID().Renewal(until), c.Quorum()),
	}
}

func (c *committee) decide(execute bool, payments ...protocol.Terms) *protocol.Verdicts {
	leaves := make([]protocol.Leaf, len(payments))
	for i, terms := range payments {
		leaves[i] = protocol.Leaf{Payment: terms.ID(), Execute: execute}
		if execute {
			leaves[i].Acceptance = &protocol.Proof{Signature: accept(terms)}
		}
	}
	return c.seal(leaves)
}

func (c *committee) seal(leaves []protocol.Leaf) *protocol.Verdicts {
	var verdicts []protocol.Verdict
	for _, leaf := range leaves {
		verdicts = append(verdicts, leaf.Verdict())
	}
	tree := protocol.NewTree(verdicts)
	m := &protocol.Verdicts{Seal: protocol.Seal{Committee: c.ID(), Height: 1}, Leaves: leaves}
	m.Seal.Votes = c.sign(m.Seal.Statement(tree.Root()), c.Quorum())
	for i := range leaves {
		leaves[i].Path = tree.Path(i)
	}
	return m
}

var receiver = keyOf("receiver")

func accept(terms protocol.Terms) protocol.Signature { return receiver.Sign(terms.ID().Acceptance()) }

func slot(payer string, key any) protocol.Slot {
	return protocol.Slot{Payer: payer, Key: protocol.KeyOf(fmt.Sprint(key))}
}

// escrow is a Prepare of 10 units that is due at a time, with two letters and a note.
func escrow(mode protocol.Mode, s protocol.Slot, payee string, due protocol.Instant) *protocol.Prepare {
	p := &protocol.Prepare{
		Slot: s, Payee: payee, Amount: 10, Note: []byte("note"),
		Terms: protocol.Terms{Mode: mode, Deadline: due, Receiver: receiver.Public().Key(), Details: s.Key},
		Route: protocol.Route{Origin: "wallet", Letters: [][]byte{[]byte("first"), []byte("last")}},
	}
	if mode == protocol.Atomic {
		p.Terms.Committee = ours.ID()
	} else {
		p.Expiry = due
	}
	return p
}

func claim(p *protocol.Prepare) *protocol.Claim {
	return &protocol.Claim{Escrow: p.On("L"), Signature: accept(p.Terms)}
}
