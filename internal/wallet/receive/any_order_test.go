package receive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A muddle plays everybody round one payment, in any order that each of them could choose. Its ledger keeps the rules, and is slow.
type muddle struct {
	*parallel
	random *rand.Rand
	now    protocol.Instant
	id     protocol.PaymentID

	asked           []*protocol.Request // Of the ledger.
	arrived, barred bool

	ticket  string
	shown   bool
	saved   map[bool]bool // The answers that the customer was told stand.
	history []string
}

func (m *muddle) fail(why string) { m.T.Fatalf("%s, after %v", why, m.history) }

func (m *muddle) step(from string, input any) { m.Step(m.now, from, input) }

func (m *muddle) show() {
	if m.arrived {
		m.step("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: m.escrow.Cursor, Escrows: []protocol.Escrow{m.escrow}})
	}
}

func (m *muddle) held() bool { return m.arrived && m.escrow.State == protocol.Prepared }

func (m *muddle) hear(message wire.Value) {
	switch message := message.(type) {
	case *protocol.Request:
		m.asked = append(m.asked, message)
	case *protocol.Progress:
		if message.Refusal == protocol.Withdrawn && m.shown && m.held() {
			m.fail("an offer that was shown is withdrawn")
		}
	case *protocol.Submit:
		for _, r := range message.Responses() {
			if checks, ok := r.Terms.ConsentChecks(r.Consents); r.Accept && (m.barred || !ok || !new(protocol.Verified).All(checks)) {
				m.fail("it accepts a payment that cannot execute")
			}
			if m.saved[!r.Accept] && m.held() {
				m.fail("a saved answer is changed")
			}
		}
	}
}

func (m *muddle) endRound() {
	effects := m.Counter.Ready(m.now)
	m.Serving(true)
	for _, e := range effects.Send {
		m.hear(e.Message)
	}
	for _, news := range effects.Notify {
		switch news := news.(type) {
		case *Early:
			if m.shown = true; news.Ticket != nil {
				m.ticket = string(news.Ticket.Append(nil))
			}
		case *customer.Event:
			m.shown = m.shown || news.Payment.State == client.Offered
			if len(m.slots) == 0 {
				m.fail("it tells of a payment that has no record")
			}
		}
	}
	if m.shown && m.barred && m.held() {
		m.fail("a payment is both shown and barred")
	}
}

func (m *muddle) commit() {
	if len(m.asked) == 0 {
		return
	}
	request := m.asked[0]
	m.asked = m.asked[1:]
	reply := m.recordReply(request)
	switch body := request.Body.(type) {
	case *protocol.Receive:
		if len(body.Offers) > 0 && m.held() {
			m.escrow.Consents = slices.Clone(body.Offers[0].Consents)
		} else if len(body.Offers) > 0 {
			reply.Body.(*protocol.Received).Unkept = []protocol.EscrowID{m.escrow.ID}
		}
	case *protocol.Bar:
		if m.barred, m.escrow.Barred = true, true; m.held() {
			m.show()
		}
	}
	if reply == nil {
		reply = &protocol.Reply{Tag: request.Tag}
	}
	m.step("A/0", reply)
}

func (m *muddle) answer(accept bool) {
	if !m.shown {
		return
	}
	if m.Redeem(m.id, "A:0", m.ticket); !m.held() {
		return
	}
	switch refusal := m.Decide(m.id, "A:0", accept); {
	case refusal == nil:
		m.WhenSaved([]protocol.PaymentID{m.id}, func(err error) { m.saved[accept] = m.saved[accept] || err == nil })
	case m.ticket != "" && m.seenAll && refusal.Code != string(protocol.KeyReused):
		m.fail("a ticket gets " + refusal.Code)
	}
}

func (m *muddle) crash() {
	for range m.random.IntN(3) {
		m.commit()
	}
	m.counter, m.asked = m.restarted(), nil
	m.Gauge.TicketHolders.Add(int32(m.random.IntN(2)))
	m.step("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	if m.held() {
		m.show()
	}
}

func (m *muddle) consentOf(name string) {
	consent := *m.consents[name]
	if m.random.IntN(8) == 0 {
		consent.Consent.Proof.Signature[0]++
	}
	m.step(name, &consent)
}

func (m *muddle) play(move string) {
	m.history = append(m.history, move)
	switch move {
	case "round":
		m.endRound()
	case "commit":
		m.commit()
	case "honest", "cheap":
		m.consentOf(move)
	case "accept", "decline":
		m.answer(move == "accept")
	case "rescue":
		m.Rescue(m.now, time.Hour, []protocol.PaymentID{m.id}, "A:0", func(_ protocol.PublicKey, message wire.Value) { m.hear(message) })
	case "withdraw":
		m.step("B/wallet", m.withdraw)
	case "escrow":
		if m.arrived = m.arrived || !m.barred; m.held() {
			m.show()
		}
	case "settle":
		if m.held() && m.random.IntN(3) == 0 {
			m.escrow.State, m.escrow.Cursor = protocol.Refunded, 2
			m.show()
		}
	case "crash":
		m.crash()
	case "seen all":
		m.SeenAll()
	case "wait":
		m.now = m.now.Add(700 * time.Millisecond)
	}
	if m.saved[true] && m.held() && m.escrow.Consents == nil {
		m.fail("an acceptance is called saved, and the ledger lacks its consents")
	}
}

func TestAnOfferKeepsItsPromisesInAnyOrderOfEvents(t *testing.T) {
	slow.Medium(t)
	moves := append(slices.Repeat([]string{"round", "round", "commit", "honest", "cheap", "escrow", "seen all"}, 2),
		"accept", "decline", "rescue", "withdraw", "settle", "crash", "wait")
	seeds := uint64(200)
	if slow.Wanted() {
		seeds = 6000
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &muddle{parallel: newParallel(t), random: rand.New(rand.NewPCG(seed, 0)), now: clock, saved: map[bool]bool{}}
			m.id, m.escrow.Cursor, m.escrow.PreparedAt = m.escrow.Terms.ID(), 1, clock
			m.Gauge.TicketHolders.Add(1)
			// Chance would seldom crash it just after a ticket.
			for _, move := range []string{"round", "round", "honest", "cheap", "escrow", "round", "crash"}[:seed%2*7] {
				m.play(move)
			}
			for range 60 {
				m.play(moves[m.random.IntN(len(moves))])
			}
			for range 20 {
				m.play("commit")
				m.play("round")
			}
			if len(m.asked) > 0 {
				m.fail("it never stops asking its ledger")
			}
		})
	}
}
