package api

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/text/sheet"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/internal/wallet/search"
	"example.com/relay/protocol"
)

// This file is for a provider's compliance officer: its lists of counterparties, and the travel rule.

func (c core) directory(ctx context.Context) (*config.Directory, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[*config.Directory]) { done(w.Directory(), nil) })
}

func (s *server) counterparties(r *request) (any, error) {
	p, err := s.office.Policy(r.Context())
	return p.Counterparties, err
}

func (s *server) setConnectors(r *request) (any, error) {
	known := func(d *config.Directory, name string) bool { return d.Is(name, config.Connector) }
	return s.setList(r, "connector", known, func(p *policy.Policy) *client.List { return &p.Connectors })
}

func (s *server) setTransit(r *request) (any, error) {
	known := func(d *config.Directory, name string) bool { return d.Ledger(name) != nil }
	return s.setList(r, "ledger", known, func(p *policy.Policy) *client.List { return &p.Transit })
}

func (s *server) setList(r *request, what string, known func(*config.Directory, string) bool, in func(*policy.Policy) *client.List) (any, error) {
	var list *client.List
	if err := r.decode(&list); err != nil {
		return nil, err
	} else if list == nil {
		return nil, wallet.Refuse(protocol.Malformed, "the body must be an object with allow or refuse: send {} to allow all")
	}
	network, err := s.core.directory(r.Context())
	if err != nil {
		return nil, err
	}
	old, _ := s.office.Policy(r.Context()) // One that cannot be read is replaced.
	if err := list.Check(*in(&old), what, func(name string) bool { return known(network, name) }); err != nil {
		return nil, err
	}
	deed := customer.Deed{By: r.by(), Action: "set-list", Subject: what + "s", Text: list.String()}
	next, err := s.office.ChangePolicy(r.Context(), deed, func(p *policy.Policy) { *in(p) = *list })
	return next.Counterparties, err
}

func (s *server) travelRule(r *request) (any, error) {
	p, err := s.office.Policy(r.Context())
	return client.TravelRule{Required: p.Requires}, err
}

func (s *server) setTravelRule(r *request) (any, error) {
	var rule struct {
		Required *bool `json:"required"`
	}
	if err := r.decode(&rule); err != nil {
		return nil, err
	} else if rule.Required == nil {
		return nil, wallet.Refuse(protocol.Malformed, "the body must have required, which is true or false")
	}
	deed := customer.Deed{By: r.by(), Action: "set-travel-rule", Subject: "required", Text: strconv.FormatBool(*rule.Required)}
	next, err := s.office.ChangePolicy(r.Context(), deed, func(p *policy.Policy) { p.Requires = *rule.Required })
	return client.TravelRule{Required: next.Requires}, err
}

func (s *server) originator(r *request) (any, error) {
	text, err := s.office.Originator(r.Context(), r.PathValue("account"))
	return client.Originator{Account: r.PathValue("account"), Parties: client.Parties(text)}, err
}

func (s *server) setOriginators(r *request) (any, error) {
	var all []client.Originator
	if err := r.decode(&all); err != nil {
		return nil, err
	}
	return struct{}{}, s.office.Identify(r.Context(), r.by(), all)
}

const transmittalHeader = "line,time,id,sender,receiver,sent,sent_asset,received,received_asset,fee,route,memo,returns,parties\n"

func (s *server) exportTransmittals(r *request) (any, error) {
	ctx, unserved := s.core.rows.Life(r.Context()) // Its reads must all be of one history.
	if unserved != nil {
		return nil, errCatchingUp
	}
	period, err := r.filter()
	if err == nil {
		err = s.office.AwaitEnd(ctx, period.Until)
	}
	if err != nil {
		return nil, err
	}
	after, unreached := s.core.Start(ctx, "", 0, period.From)
	money, unserved := s.core.currencies(ctx)
	latest, unread := s.core.History(ctx, "", protocol.Present, true)
	if err := cmp.Or(unreached, unserved, unread); err != nil {
		return nil, err
	}
	through := latest.Next
	if len(latest.Escrows) > 0 {
		through = latest.Escrows[0].Cursor
	}
	return nil, r.sendCSV(func(to io.Writer) (err error) {
		out, count, picks := bufio.NewWriterSize(to, 64<<10), 0, (&search.Query{Filter: period}).Picks // Flush reports the error of any write.
		_, _ = out.WriteString(transmittalHeader)
		for page := (wallet.Page{Next: after, More: true}); page.More && page.Next < through; {
			if page, err = s.core.HistoryUntil(ctx, "", page.Next, period.Until); err != nil {
				return err
			}
			all := transmittalsIn(&page, func(e *client.Event) bool { return e.Cursor <= through && picks(&e.Payment) })
			if err = s.readParties(ctx, all); err != nil {
				return err
			}
			for i := range all {
				_, _ = out.WriteString(all[i].line(money))
			}
			count += len(all)
		}
		_, _ = out.WriteString("total,," + strconv.Itoa(count) + ",,,,,,,,,,,\n")
		return out.Flush()
	})
}

// A transmittal is a payment that was made, with what the travel rule asks about it.
type transmittal struct {
	*client.Payment
	escrow  *protocol.Escrow
	parties *protocol.Parties
	letter  customer.Received // Of an incoming one.
}

// transmittalsIn has a payment between two of our customers only once, as outgoing.
func transmittalsIn(page *wallet.Page, wanted func(*client.Event) bool) (all []transmittal) {
	escrows := page.Escrows
	for i := range page.Events {
		e := &page.Events[i]
		for escrows[0].Cursor != e.Cursor {
			escrows = escrows[1:]
		}
		again := len(all) > 0 && all[len(all)-1].escrow.Cursor == e.Cursor
		if e.Payment.State == client.Paid && e.Payment.Mode != "" && !again && wanted(e) {
			all = append(all, transmittal{Payment: &e.Payment, escrow: &escrows[0]})
		}
	}
	return all
}

func (s *server) readParties(ctx context.Context, all []transmittal) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i := range all {
		if t := &all[i]; t.Incoming || t.escrow.Terms.Parties != (protocol.Hash{}) {
			group.Go(func() (err error) {
				if t.Incoming {
					t.letter, err = s.core.received(ctx, t.Receiver, t.ID, max(t.escrow.PreparedAt.Add(-time.Hour), ever))
					t.parties = t.letter.Parties
				} else {
					t.parties, err = ask(ctx, s.core, func(w *wallet.Wallet, done wallet.Answer[*protocol.Parties]) { done(w.SentParties(t.escrow)) })
				}
				if wallet.RefusalOf(err) == protocol.NotFound { // The line says that it is lost.
					return nil
				}
				return err
			})
		}
	}
	return group.Wait()
}

// incomingRoute is the origin's word, but for the last hop. It has "..." for what we were not told.
func (t *transmittal) incomingRoute() (route []string) {
	ledgers, sent := t.letter.Ledgers, t.letter.Sent
	if len(ledgers) < 2 {
		return []string{"...", t.escrow.Payer, search.LedgerOf(t.Receiver)}
	}
	for i, ledger := range ledgers[:len(ledgers)-1] {
		connector := "..."
		if i == len(ledgers)-2 {
			connector = t.escrow.Payer
		} else if sent != nil && i < len(sent.Connectors) {
			connector = sent.Connectors[i]
		}
		route = append(route, ledger, connector)
	}
	return append(route, search.LedgerOf(t.Receiver))
}

func (t *transmittal) line(money currencies) string {
	kind, sent, fee, route := "incoming", ",", "", t.incomingRoute()
	if told := t.letter.Sent; told != nil && told.Amount.Valid() {
		sent = money.cells(t.Sender, int64(told.Amount))
	}
	if !t.Incoming {
		kind, sent, route = "outgoing", money.cells(t.Sender, t.Cost), nil
		fee, _, _ = strings.Cut(money.cells(t.Sender, t.Fee), ",")
		for _, hop := range t.Hops {
			route = append(route, hop.Ledger, hop.Payee)
		}
		route = route[:len(route)-1]
	}
	var parties string
	if t.parties != nil {
		parties = t.parties.Data
	} else if t.escrow.Terms.Parties != (protocol.Hash{}) {
		parties = "lost"
	}
	return strings.Join([]string{
		kind, t.Updated.Format(time.RFC3339Nano), t.ID, sheet.Cell(t.Sender), sheet.Cell(t.Receiver), sent, money.cells(t.Receiver, t.Amount), fee,
		sheet.Cell(strings.Join(route, " > ")), sheet.Cell(t.Memo), t.Returns, sheet.JSONCell(parties),
	}, ",") + "\n"
}
