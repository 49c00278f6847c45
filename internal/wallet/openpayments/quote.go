package openpayments

import (
	"context"
	"regexp"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

const quoteTime = 10 * time.Minute // As long as an account holder has for the consent that often follows.

// A quote locks nothing. Its debit is the most that its payment will cost: if
// prices rise in the meantime, the payment fails.
type quote struct {
	head
	price
	Doubted string `json:",omitempty"` // The last grant to have sent an act that pays it.
}

type price struct {
	Receiver       string // The URL of an incoming payment.
	Address, Memo  string // How to pay it.
	Mode           client.Mode
	Debit, Receive amount
	MaxLockMS      int64 `json:",omitempty"` // In universal mode.
}

func (q *quote) expires() time.Time { return q.Created.Add(quoteTime) }

func (q *quote) view(s *Server) object {
	v := s.view(&q.head)
	v["receiver"], v["debitAmount"], v["receiveAmount"], v["expiresAt"] = q.Receiver, q.Debit, q.Receive, q.expires()
	v["method"] = "ilp" // The specification allows no other name.
	return v
}

func (s *Server) getQuote(r *request) (any, error) { return get[quote](s, r, quotes) }

func (s *Server) createQuote(r *request) (any, error) {
	var body struct {
		WalletAddress, Receiver, Method string
		DebitAmount, ReceiveAmount      *amount
	}
	g, account, err := s.creating(r, quotes, &body, &body.WalletAddress)
	if err != nil {
		return nil, err
	}
	if body.Method != "ilp" || body.DebitAmount != nil && body.ReceiveAmount != nil {
		return nil, invalid("a quote takes the method ilp, and at most one of debitAmount and receiveAmount")
	}
	if err := s.exists(r.ctx, account); err != nil {
		return nil, err
	}
	q := &quote{head: s.newHead(quotes, account, g.Client)}
	q.Perishes = q.expires().Add(grace)
	if q.price, err = s.price(r.ctx, account, body.Receiver, body.DebitAmount, body.ReceiveAmount); err != nil {
		return nil, err
	}
	return q.view(s), s.add(q, sourceOf(r.ctx))
}

var idSyntax = regexp.MustCompile(`^[\w-]{1,64}\.[\w-]{1,64}$`)

// price works out a payment of a fixed debit, of a fixed amount received, or of all that is due.
func (s *Server) price(ctx context.Context, account, receiver string, debit, receive *amount) (p price, err error) {
	listers, id := s.listed(receiver, "incoming-payments")
	if listers == nil || !idSyntax.MatchString(id) {
		return p, invalid("the receiver must be an incoming payment at a wallet of this network")
	}
	if err := debit.check("debitAmount", assetOf(s.ledger)); err != nil {
		return p, err
	}
	var public struct{ Relay invoice }
	if err := s.fetch(ctx, receiver, true, &public); refused(err, protocol.NotFound) {
		return p, invalid("there is no such incoming payment")
	} else if err != nil {
		return p, wallet.Refuse(protocol.Unavailable, "the receiver's wallet does not answer")
	}
	ledger := s.network.Load().Ledger(public.Relay.Ledger)
	if ledger == nil || !slices.Contains(listers, ledger.ID) {
		return p, invalid("the incoming payment names no ledger whose wallet lists that URL")
	}
	if err := receive.check("receiveAmount", assetOf(ledger)); err != nil {
		return p, err
	}
	due := public.Relay.Due
	o := client.Order{Sender: s.address(account), Receiver: ledger.ID + ":" + accountIn(id), Amount: due}
	switch {
	case !public.Relay.Open:
		return p, invalid("the incoming payment is complete, or has expired")
	case debit != nil:
		if o.Amount, err = s.mostFor(ctx, o, debit.Value); err != nil {
			return p, err
		}
	case receive != nil:
		o.Amount = receive.Value
	case due == 0:
		return p, invalid("the incoming payment has no amount, so give debitAmount or receiveAmount")
	}
	if due != 0 && o.Amount > due {
		return p, invalid("the incoming payment takes only %v more", amount{due, assetOf(ledger)})
	}
	if debit != nil {
		o.MaxCost = debit.Value
	}
	q, err := s.wallet.Quote(ctx, o)
	return price{
		receiver, o.Receiver, memoPrefix + id, q.Mode, amount{q.Cost, assetOf(s.ledger)}, amount{o.Amount, assetOf(ledger)}, q.MaxLockMS,
	}, err
}

// mostFor finds by bisection the most that a budget delivers, since a wallet
// prices only from the receiver's end. It keeps to the mode that the wallet
// prefers, or the last unit would be bought by giving up atomicity.
func (s *Server) mostFor(ctx context.Context, o client.Order, budget int64) (int64, error) {
	o.Amount = 1
	q, err := s.wallet.Quote(ctx, o)
	if err != nil {
		return 0, err
	}
	o.Mode = q.Mode // With a max_cost, a quote would fall back on a price that it has reason to doubt.
	fits, exceeds := int64(1), int64(protocol.MaxAmount)+1
	for exceeds-fits > 1 {
		o.Amount = fits + (exceeds-fits)/2
		switch q, err := s.wallet.Quote(ctx, o); {
		case err == nil && q.Cost <= budget:
			fits = o.Amount
		case err == nil, refused(err, protocol.LockTooLong), refused(err, protocol.BadAmount), refused(err, protocol.NoRoute), refused(err, protocol.NoCommittee):
			exceeds = o.Amount
		default:
			return 0, err
		}
	}
	return fits, nil
}
