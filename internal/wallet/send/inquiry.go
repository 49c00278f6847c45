package send

import (
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// inquiries are the questions of quotes, name checks and appeals that await their answers. Their tags are from the same count as payments' questions.
type inquiries struct {
	open map[uint64]inquiry
	due  node.Timers[uint64]
}

type inquiry struct {
	to   *market.Peer
	done func(why failure, standing bool)
}

// CheckName asks a receiver's wallet whether its account has a name.
func (s *Sender) CheckName(in client.NameCheck, done customer.Answer[client.NameResult]) {
	sender, refusal := s.home.Account(in.Sender)
	receiver, err := protocol.ParseAddress(in.Receiver)
	switch {
	case refusal != nil:
	case err != nil:
		refusal = customer.Refuse(protocol.Malformed, "receiver: %v", err)
	case !payee.Valid(in.Name):
		refusal = customer.BadName("name")
	}
	if refusal != nil {
		done(client.NameResult{}, refusal)
		return
	}
	s.inquire(sender, receiver, in.Name, func(why failure) {
		switch why.Refusal {
		case protocol.OK:
			done(client.NameResult{Result: "match"}, nil)
		case protocol.CloseMatch, protocol.NoMatch, protocol.NoName:
			done(client.NameResult{Result: string(why.Refusal)}, nil)
		case protocol.Busy:
			done(client.NameResult{}, customer.Refuse(protocol.Busy, "%s has been asked too many wrong names: try again in 10 s", why.By))
		default:
			done(client.NameResult{}, why.explain())
		}
	})
}

// inquire finds out whether a sender is ours, and then whether a receiver exists, and has a name unless that is empty.
func (s *Sender) inquire(sender string, receiver protocol.Address, name string, done func(failure)) {
	s.home.IsCustomer(ledgerclient.Party{Account: sender}, sender, func(refusal protocol.Refusal) {
		switch to := s.market.WalletOf(receiver.Ledger); {
		case refusal != protocol.OK:
			done(failure{refusal, s.home.Ledger.ID})
		case to == nil:
			done(failure{Refusal: protocol.UnknownLedger})
		case !s.reach(to):
			done(failure{protocol.Unavailable, to.Name})
		default:
			wait := answerTime
			if name != "" || to.WantsConfirm() {
				wait = confirmTime
			}
			tag := s.openInquiry(to, wait, func(why failure, _ bool) { done(why) })
			s.out.Send(to.Name, &protocol.Confirm{Tag: tag, Sender: sender, Receiver: receiver.Account, Name: name})
		}
	})
}

// openInquiry returns the tag for one, which waits so long beyond the round trip.
func (s *Sender) openInquiry(to *market.Peer, wait time.Duration, done func(why failure, standing bool)) uint64 {
	s.tag++
	s.inquiries.open[s.tag] = inquiry{to, done}
	s.inquiries.due.Add(s.now.Add(wait+s.market.RoundTrip(to)), s.tag)
	return s.tag
}

// reach wakes a wallet, and reports whether a Confirm may get to it.
func (s *Sender) reach(wallet *market.Peer) bool {
	s.market.Wake(wallet)
	return wallet.Reachable()
}

// hear ends an inquiry, if the tag is of one that was put to a peer.
func (all *inquiries) hear(from *market.Peer, m *protocol.Answer) {
	if q, open := all.open[m.Tag]; open && q.to == from {
		delete(all.open, m.Tag)
		q.done(failure{known(m.Refusal), from.Name}, m.Standing)
	}
}

// expire ends those that are overdue, and returns when the next will be.
func (all *inquiries) expire(now protocol.Instant) protocol.Instant {
	for tag := range all.due.Due(now) {
		all.hear(all.open[tag].to, &protocol.Answer{Tag: tag, Refusal: protocol.Unavailable})
	}
	return all.due.NextThat(func(tag uint64) bool { return all.open[tag].to != nil })
}
