package openpayments

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

const paymentTime = 30 * time.Second

// An outgoing payment has the ID of its quote, and so has its idempotency key.
// Without a quote the ID comes from the signed request, so a replay is a repeat too.
type outgoing struct {
	head
	price
	Quoted   bool
	Grant    string
	Period   int64
	Metadata metadata `json:",omitempty"`

	State   client.State
	Sent    int64         `json:",omitempty"`
	Failure *client.Error `json:",omitempty"`
}

func (p *outgoing) order(s *Server) client.Order {
	return client.Order{
		Key: memoPrefix + p.ID, Sender: s.address(p.account()), Receiver: p.Address, Memo: p.Memo,
		Amount: p.Receive.Value, MaxCost: p.Debit.Value, MaxLockMS: p.MaxLockMS, Mode: p.Mode, Deadline: p.Created.Add(paymentTime),
	}
}

// view puts what the specification has no field for in metadata, under "relay".
func (p *outgoing) view(s *Server) object {
	v, ours := s.view(&p.head), object{"state": p.State, "mode": p.Mode}
	v["receiver"], v["debitAmount"], v["receiveAmount"] = p.Receiver, p.Debit, p.Receive
	v["sentAmount"], v["failed"] = amount{p.Sent, p.Debit.asset}, p.Failure != nil
	if p.MaxLockMS != 0 {
		ours["maxLockMs"] = p.MaxLockMS
	}
	if p.Quoted {
		v["quoteId"] = s.url("quotes", p.ID)
	}
	if p.Failure != nil {
		ours["failure"] = p.Failure
	} else if p.State == client.Paid {
		ours["receipt"] = s.url("outgoing-payments", p.ID, "receipt")
	}
	all := object{}
	for name, value := range p.Metadata {
		all[name] = value
	}
	v["metadata"], all["relay"] = all, ours
	return v
}

func (s *Server) getOutgoing(r *request) (any, error)  { return get[outgoing](s, r, outgoingPayments) }
func (s *Server) listOutgoing(r *request) (any, error) { return list[outgoing](s, r, outgoingPayments) }

// getReceipt needs only the URL, which cannot be guessed, so that it can be passed on.
func (s *Server) getReceipt(r *request) (any, error) {
	p, err := find[outgoing](s, r, outgoingPayments)
	if err != nil {
		return nil, err
	} else if p.State != client.Paid {
		return nil, notFound("receipt")
	}
	o := p.order(s)
	paid, err := s.wallet.Payment(r.ctx, o.Sender, o.Key, true)
	return paid.Receipt, err
}

var errRepeat = errors.New("the payment was made before")

// createOutgoing answers once the payment counts against its grant. It is sent afterwards.
func (s *Server) createOutgoing(r *request) (any, error) {
	var body struct {
		WalletAddress, QuoteID, IncomingPayment string
		DebitAmount                             *amount
		Metadata                                metadata
	}
	g, account, err := s.creating(r, outgoingPayments, &body, &body.WalletAddress)
	if err != nil {
		return nil, err
	}
	p := &outgoing{head: s.newHead(outgoingPayments, account, g.Client), Grant: g.ID, State: client.Pending}
	expires := p.Created.Add(quoteTime)
	var unpriced error // No answer to a repeat: the first try may be what closed the incoming payment.
	switch id, ours := strings.CutPrefix(body.QuoteID, s.url("quotes/")); {
	case body.QuoteID == "" && body.DebitAmount != nil:
		p.ID = recordID(account, r.signedAt, digest(r.signed)[:32]) // The token in it keeps it secret.
		p.price, unpriced = s.price(r.ctx, account, body.IncomingPayment, body.DebitAmount, nil)
	case ours && accountIn(id) == account && body.DebitAmount == nil && body.IncomingPayment == "":
		if err := s.recallAccount(r.ctx, account); err != nil { // An old disk may not know that another grant has paid it.
			return nil, err
		}
		var q *quote
		if q, err = load[quote](s.store, quotes, id); refused(err, protocol.NotFound) {
			err = nil // An old disk may lack the quote of a payment that is being repeated.
		}
		p.ID, p.price, p.Quoted, expires = id, q.price, true, q.expires()
	default:
		err = invalid("give the quoteId of a quote for this wallet address, or else incomingPayment and debitAmount")
	}
	if err != nil {
		return nil, err
	}
	err = s.enactPayment(r.ctx, g, p, func(g *grant) (act, error) {
		if err := s.current(r, g); err != nil {
			return act{}, err
		}
		if _, err := load[outgoing](s.store, outgoingPayments, p.ID); !refused(err, protocol.NotFound) {
			return act{}, errors.Join(err, errRepeat)
		}
		if unpriced != nil {
			return act{}, unpriced
		}
		if !p.Created.Before(expires) {
			return act{}, invalid("there is no such quote, or it has expired")
		}
		return act{At: p.Created, Payment: p, Metadata: s.sealMetadata(p.ID, g.ID, body.Metadata)}, g.admit(p)
	})
	if err != nil && !errors.Is(err, errRepeat) {
		return nil, err
	}
	// The act lacks metadata that is too long for it.
	p, err = edit(s.store, outgoingPayments, p.ID, func(t *tx, p *outgoing) error {
		if p.Grant != g.ID {
			return quoteUsed("the quote was already taken up under another grant")
		}
		if p.Metadata == nil {
			p.Metadata = body.Metadata
		}
		t.get(grants.key(g.ID), g)
		return nil
	})
	v := p.view(s)
	debit, receive := s.spentAmounts(g)
	for name, spent := range map[string]*amount{"grantSpentDebitAmount": debit, "grantSpentReceiveAmount": receive} {
		if spent != nil {
			v[name] = spent
		}
	}
	return v, err
}

// send sees each pending payment to its end, those from before a restart too.
func (s *Server) send(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	var running sync.Map
	repeat(ctx, s.unsent, func() error {
		return s.store.do(func(t *tx) error {
			for key := range t.scan("pending/", "", false) {
				id := strings.TrimPrefix(key, "pending/")
				if _, already := running.LoadOrStore(id, true); already {
					continue
				}
				work.Go(func() {
					defer running.Delete(id)
					for s.pursue(ctx, id) != nil && ctx.Err() == nil {
						node.Sleep(ctx, retryTime) // The wallet is busy.
					}
				})
			}
			return nil
		})
	})
}

// pursue takes an outcome only from the ledger. An order that comes too late is refused there too.
func (s *Server) pursue(ctx context.Context, id string) error {
	p, err := load[outgoing](s.store, outgoingPayments, id)
	if err != nil {
		return err
	}
	o := p.order(s)
	end, err := s.wallet.Payment(ctx, o.Sender, o.Key, true)
	if refused(err, protocol.NotFound) {
		if end, err = s.wallet.Pay(ctx, o); err == nil && !end.State.Final() {
			end, err = s.wallet.Payment(ctx, o.Sender, o.Key, true)
		}
	}
	if err != nil {
		return err
	}
	end = asOurs(o, end)
	return s.store.do(func(t *tx) error { t.end(id, &end); return nil })
}

// sofar reads what has become of a payment, without sending it or waiting for it.
func (s *Server) sofar(ctx context.Context, p *outgoing) (client.Payment, error) {
	if p.State == client.Paid { // By the word of an act that was written again: the ledger has lost the payment.
		return client.Payment{State: client.Paid, Cost: p.Sent}, nil
	}
	o := p.order(s)
	found, err := s.wallet.Payment(ctx, o.Sender, o.Key, false)
	if refused(err, protocol.NotFound) {
		return client.Payment{State: client.Pending}, nil
	} else if err != nil || !found.State.Final() {
		return found, err
	}
	return asOurs(o, found), nil
}

// asOurs is the outcome of an order, given that of its key. The account's holder can use any key, and that must not pass for this payment.
func asOurs(o client.Order, end client.Payment) client.Payment {
	if end.Receiver != o.Receiver || end.Amount != o.Amount || end.Memo != o.Memo || end.Cost > o.MaxCost {
		end.State, end.Failure = client.Refused, wallet.Refuse(protocol.KeyReused, "another payment has taken its key")
	}
	return end
}

// end records an outgoing payment's outcome, if that is final and new.
func (t *tx) end(id string, outcome *client.Payment) {
	p := new(outgoing)
	if !outcome.State.Final() || !t.get(outgoingPayments.key(id), p) || p.State.Final() {
		return
	}
	p.State, p.Failure = outcome.State, outcome.Failure
	if outcome.State == client.Paid {
		p.Sent = outcome.Cost
	}
	t.put(p)
	if g := new(grant); t.get(grants.key(p.Grant), g) {
		g.Spent.settle(p)
		if p.State == client.Paid && outcome.Updated.After(g.Paid.At) {
			g.Paid = lastPaid{id, outcome.Updated}
		}
		t.put(g)
	}
	t.delete("pending/" + id)
}
