package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/gateway/clearing"
	"example.com/relay/internal/gateway/iso"
	"example.com/relay/internal/node"
)

// walletConnections is half of those that a wallet takes. A payment holds one until it ends.
const walletConnections = 4096

func walletClient(c *config.Gateway) *client.Client {
	wallet := client.New(c.Wallet.URL, c.Token)
	wallet.PlainHTTP = c.Wallet.PlainHTTP
	wallet.HTTP = &http.Client{Transport: &http.Transport{
		TLSClientConfig: c.WalletTLS, MaxConnsPerHost: walletConnections, MaxIdleConnsPerHost: walletConnections, IdleConnTimeout: 30 * time.Second,
	}}
	return wallet
}

func (g *Gateway) walletHandler(c *config.Gateway) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", banking.Handler(core{g}, c.Secret))
	mux.HandleFunc("GET /readyz", g.isActive)
	return mux
}

// A core is a gateway, as its wallet sees it.
type core struct{ *Gateway }

func (c core) Do(_ context.Context, calls []banking.Call) ([]banking.Answer, error) {
	t, err := c.active()
	if err != nil {
		return nil, err
	}
	book, _ := t.state()
	for i := range calls {
		switch c := &calls[i]; {
		case c.Do == banking.LookUp:
			t.sought.CompareAndSwap(c.Account, false, true)
		case book.Ledger.ID == "":
			return nil, errors.New("this gateway has yet to reach its wallet")
		case !book.Founded && c.Do == banking.Commit && c.Account != banking.Pool:
			return nil, errors.New("the gateway's database is new, and the pool has had payments: correct its name, or if it was lost start once with --rebuild")
		}
	}
	answers := make([]banking.Answer, len(calls))
	if err := t.step(clearing.NeedsOf(calls), func(r *clearing.Round) {
		for i := range calls {
			answers[i] = r.Do(&calls[i])
		}
	}); err != nil {
		return nil, err
	}
	return answers, nil
}

func (c core) Reservations(_ context.Context, after string) ([]banking.Reservation, error) {
	t, err := c.active()
	if err != nil {
		return nil, err
	}
	return t.store.reservations(t.ctx, after)
}

// catchUp takes the database for one that may have been restored, since nothing shows whether it was.
// Whatever an earlier term has approved is either under way in the wallet, or in its ledger's history.
func (t *term) catchUp() {
	for err := t.tryToCatchUp(); err != nil; err = t.tryToCatchUp() {
		if t.ctx.Err() != nil {
			return
		}
		t.unready(fmt.Errorf("it is catching up with the wallet: %w", err))
		node.Sleep(t.ctx, tryAgain)
	}
	slog.Info("has caught up with the wallet")
	t.note(func(s *Status) { s.Unready = "" })
	t.sendStatements()
}

func (t *term) tryToCatchUp() error {
	wallet := t.setup.Load().wallet
	ctx, cancel := context.WithTimeout(t.ctx, 2*silence)
	defer cancel()
	if err := t.meet(ctx, wallet); err != nil {
		return err
	}
	// This comes first, so that a payment which ends meanwhile is in one or the other.
	underWay, err := wallet.PooledOrders(ctx)
	if err != nil {
		return err
	}
	book, _ := t.state()
	for done := (client.Repost{After: max(book.Cursor, 1) - 1, More: true}); done.More; {
		ctx, cancel := context.WithTimeout(t.ctx, 2*silence)
		done, err = wallet.Repost(ctx, done.After)
		if cancel(); err == nil {
			err = t.step(clearing.Needs{}, func(r *clearing.Round) { r.Book.Cursor = done.After })
		}
		if err != nil {
			return err
		}
	}
	var keys []string
	for _, p := range underWay {
		keys = append(keys, strings.ReplaceAll(p.Key, "\x00", "")) // No row has that character.
	}
	return t.step(payments(keys...), func(r *clearing.Round) {
		for i := range underWay {
			r.Adopt(&underWay[i])
		}
		r.Book.Founded, r.Current = true, true
	})
}

// meet learns which ledger the wallet has, and checks that we are its core.
func (t *term) meet(ctx context.Context, wallet *client.Client) error {
	info, err := wallet.Info(ctx)
	if err != nil {
		return err
	}
	ours, _ := ledgerIn(info, info.Ledger)
	switch book, _ := t.state(); {
	case !iso.Currency.Allows(ours.Asset) || ours.Scale > iso.MaxScale:
		return fmt.Errorf("its ledger has %q with %d decimals, and ISO 20022 needs three capitals and at most %d", ours.Asset, ours.Scale, iso.MaxScale)
	case book.Ledger.ID != "" && book.Ledger != ours:
		return fmt.Errorf("the database is that of a gateway to %s, and this wallet is %s's", book.Ledger.ID, ours.ID)
	}
	// From an account that it does not pool, the wallet would pay without our approval. And if it has another core, we would hear of nothing.
	for _, prefix := range t.Settings().Wallet.Prefixes {
		name := fmt.Sprintf("%.64s", prefix+rand.Text())
		t.sought.Store(name, false)
		_, err := wallet.Account(ctx, ours.ID+":"+name)
		if asked, _ := t.sought.LoadAndDelete(name); err != nil && !refusedAs(err, "unknown_account") {
			return err
		} else if asked == false {
			return fmt.Errorf("it does not ask this gateway about accounts that begin with %s: check the url and the prefixes under its [bank]", prefix)
		}
	}
	return t.step(clearing.Needs{}, func(r *clearing.Round) { r.Book.Ledger, r.Book.Founded = ours, r.Book.Founded || t.rebuild })
}

func ledgerIn(info client.Info, id string) (client.Ledger, bool) {
	if i := slices.IndexFunc(info.Ledgers, func(l client.Ledger) bool { return l.ID == id }); i >= 0 {
		return info.Ledgers[i], true
	}
	return client.Ledger{}, false
}

// pursue sees an outgoing payment to its end. One that may have been ordered before is only asked after.
func (t *term) pursue(p clearing.Payment) {
	book, current := t.state()
	for ; !current && node.Sleep(t.ctx, tryAgain/4); book, current = t.state() {
	}
	order, priced, over := p.ForWallet(book.Ledger.ID), p.Approved, false
	for ; t.ctx.Err() == nil; node.Sleep(t.ctx, tryAgain) {
		s := t.setup.Load()
		ctx, cancel := context.WithTimeout(t.ctx, max(time.Until(order.Deadline), silence))
		var end client.Payment
		var err error
		if !priced && time.Now().Before(order.Deadline) {
			err = s.price(ctx, &order, p.Order.Rate, book.Ledger)
			priced = err == nil
		}
		if err == nil {
			end, err = pay(ctx, s.wallet, order)
		}
		cancel()
		if err == nil {
			_ = t.step(payments(p.Name), func(r *clearing.Round) { r.Ended(p.Name, &end) }) // Or the next term asks again.
			return
		}
		cause, refused := errors.AsType[*client.Error](err)
		if !refused || cause.Code == "unauthenticated" {
			t.warn(fmt.Errorf("the wallet: %w", err))
			cause = &client.Error{Code: "unavailable", Message: "the gateway's wallet does not answer"}
		}
		if t.step(payments(p.Name), func(r *clearing.Round) { over = r.Hindered(p.Name, cause) }) != nil || over {
			return
		}
	}
}

// pay returns a final payment. If its key has an order already, that is an earlier term's, with another least amount.
func pay(ctx context.Context, wallet *client.Client, order client.Order) (client.Payment, error) {
	p, err := wallet.Pay(ctx, order)
	if err == nil && !p.State.Final() || refusedAs(err, "key_reused") {
		return wallet.Wait(ctx, order.Sender, order.Key)
	}
	return p, err
}

func refusedAs(err error, codes ...string) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && slices.Contains(codes, refusal.Code)
}

// price sets the least that an order may deliver: by the hub's rate if it has given one, and otherwise by a quote less the margin.
func (s *setup) price(ctx context.Context, order *client.Order, rate string, ours client.Ledger) error {
	asked := client.Order{Sender: order.Sender, Send: order.Send, Mode: order.Mode, Returns: order.Returns}
	if order.Returns == "" { // With no receiver, the wallet reads the original.
		asked.Receiver = order.Receiver
	}
	quote, err := s.wallet.Quote(ctx, asked)
	if order.Returns != "" && refusedAs(err, "no_original", "too_old") { // As an ordinary payment, it could reach another holder of the account.
		return &client.Error{Code: "no_original", Message: "it was a plain transfer, is beyond the ledger's horizon, or its account has been closed"}
	} else if err != nil {
		return err
	}
	least, given := new(big.Rat).SetString(rate)
	if !given {
		order.MinAmount = clearing.LeastAt(quote.Amount, big.NewRat(10_000-s.Margin, 10_000), 0, 0)
		return nil
	}
	info, err := s.wallet.Info(ctx)
	id, _, _ := strings.Cut(order.Receiver, ":")
	theirs, known := ledgerIn(info, id)
	if err == nil && known {
		order.MinAmount = clearing.LeastAt(order.Send, least, ours.Scale, theirs.Scale)
	}
	return err
}
