package api

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"math/big"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin/jsonapi"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/connector/trades"
	"example.com/relay/internal/text/sheet"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A report is a request for some days' trades.
type report struct {
	*trades.Reader
	network     *config.Directory
	pairs       []protocol.Pair
	from, until protocol.Instant
}

func (s *server) report(r *http.Request, more ...string) (*report, error) {
	query, today := r.URL.Query(), time.Now().UTC().Format(time.DateOnly)
	for name := range query {
		if name != "first" && name != "last" && !slices.Contains(more, name) {
			return nil, refusal(protocol.Malformed, "there is no parameter %q: name the days as first and last", name)
		}
	}
	first, badFirst := time.Parse(time.DateOnly, cmp.Or(query.Get("first"), today))
	last, badLast := time.Parse(time.DateOnly, cmp.Or(query.Get("last"), today))
	if badFirst != nil || badLast != nil || last.Before(first) || first.Year() < 2000 {
		return nil, refusal(protocol.Malformed, "write the first and last days like %s, and in order", today)
	}
	p, err := await(r.Context(), s, func(_ protocol.Instant, c *connector.Connector, done func(*report)) {
		done(&report{c.Trades(), c.Network(), c.Pairs(), protocol.InstantOf(first), protocol.InstantOf(last.AddDate(0, 0, 1))})
	})
	if err == nil {
		p.Ask = s.ask
	}
	return p, err
}

func (s *server) ask(ctx context.Context, ledger string, request wire.Value) (*protocol.Reply, error) {
	reply, err := await(ctx, s, func(now protocol.Instant, c *connector.Connector, done func(protocol.Reply)) {
		c.Ask(now, ledger, request, func(r *protocol.Reply) { done(*r) })
	})
	if err != nil {
		return nil, refusal(protocol.Unavailable, "reading %s: %v", ledger, err)
	}
	return &reply, nil
}

// money writes an amount and its asset as two cells.
func (p *report) money(ledger string, amount int64) string {
	l := p.network.Ledger(ledger)
	if l == nil {
		return ","
	}
	return client.Decimal(amount, l.Scale) + "," + sheet.Cell(l.Asset)
}

// A table is a CSV answer. Until its buffer first fills, it can still become a refusal.
type table struct {
	*bufio.Writer
	written int
}

func newTable(w http.ResponseWriter, header string) *table {
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	t := &table{Writer: bufio.NewWriterSize(w, 64<<10)}
	t.line(header)
	return t
}

func (t *table) line(cells ...string) {
	n, _ := t.WriteString(strings.Join(cells, ",") + "\n") // It fails only if the caller has gone.
	t.written += n
}

// end breaks the connection if an error comes too late to be told, so that a part is never taken for the whole.
func (t *table) end(err error) error {
	if err != nil && t.written > t.Buffered() {
		panic(http.ErrAbortHandler)
	}
	if err == nil {
		_ = t.Flush()
	}
	return err
}

func (s *server) trades(w http.ResponseWriter, r *http.Request) error {
	p, err := s.report(r)
	if err != nil {
		return err
	}
	t := newTable(w, "time,kind,id,from,payer,received,received_asset,to,payee,paid,paid_asset,unpaid,unpaid_asset,reference")
	return t.end(p.Read(r.Context(), p.from, p.until, func(m trades.Movement) {
		received, unpaid := p.money(m.In.Ledger, int64(m.In.Amount)), ","
		if m.Kind == trades.Owed || m.Kind == trades.Lost {
			received, unpaid = unpaid, received
		}
		t.line(m.At.Time().UTC().Format(time.RFC3339Nano), string(m.Kind), m.ID.String(), sheet.Cell(m.In.Ledger), sheet.Cell(m.In.Counterparty), received,
			sheet.Cell(m.Out.Ledger), sheet.Cell(m.Out.Counterparty), p.money(m.Out.Ledger, int64(m.Out.Amount)), unpaid, sheet.Cell(m.Reference))
	}))
}

var rateSyntax = regexp.MustCompile(`^([^/=]+)/([^/=]+)=(?:([1-9]\d{0,18}/[1-9]\d{0,18})|([\d.]+ *\pL.*))$`)

func (s *server) tally(r *http.Request) (*report, []client.Profit, error) {
	p, err := s.report(r, "rate")
	if err != nil {
		return nil, nil, err
	}
	rates := trades.Rates{}
	for _, text := range r.URL.Query()["rate"] {
		parts := rateSyntax.FindStringSubmatch(text)
		if parts == nil || p.network.Ledger(parts[1]) == nil || p.network.Ledger(parts[2]) == nil {
			return nil, nil, refusal(protocol.Malformed, "%q is not a rate between two ledgers: write it like kenya/japan=87/1, or kenya/japan=0.87 KES per JPY", text)
		}
		if parts[4] != "" {
			rate, err := config.ParsePrice(parts[4], p.network.Ledger(parts[1]), p.network.Ledger(parts[2]))
			if err != nil {
				return nil, nil, refusal(protocol.Malformed, "%v", err)
			}
			parts[3] = fmt.Sprintf("%d/%d", rate[0], rate[1])
		}
		rates[trades.Pair{From: parts[1], To: parts[2]}], _ = new(big.Rat).SetString(parts[3])
	}
	tally, err := p.Tally(r.Context(), p.from, p.until, p.pairs)
	if err != nil {
		return nil, nil, err
	}
	days, err := tally.Profit(rates)
	return p, days, err
}

func (s *server) profit(w http.ResponseWriter, r *http.Request) error {
	_, days, err := s.tally(r)
	if err != nil {
		return err
	}
	return jsonapi.Answer(w, days)
}

func (s *server) profitCSV(w http.ResponseWriter, r *http.Request) error {
	p, days, err := s.tally(r)
	if err != nil {
		return err
	}
	t := newTable(w, "day,from,to,trades,received,received_asset,owed,owed_asset,paid,paid_asset,profit,profit_asset,estimated")
	for _, d := range days {
		profit := ","
		if d.Profit != nil {
			profit = p.money(d.From, *d.Profit)
		}
		t.line(d.Day, sheet.Cell(d.From), sheet.Cell(d.To), strconv.FormatInt(d.Trades, 10), p.money(d.From, d.Received), p.money(d.From, d.Owed), p.money(d.To, d.Paid), profit, strconv.FormatBool(d.Estimated))
	}
	return t.end(nil)
}
