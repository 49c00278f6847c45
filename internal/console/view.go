package console

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/protocol"
)

// A view is all that the pages draw from.
type view struct {
	Demo       bool              `json:"demo"`
	Nodes      map[string]string `json:"nodes"` // Each is leader, up, unready, down or unknown.
	Twins      map[string]string `json:"twins"` // Likewise for each of a member's two nodes.
	Ledgers    []ledgerView      `json:"ledgers,omitempty"`
	Connectors []connectorView   `json:"connectors,omitempty"`
	Notaries   []string          `json:"notaries,omitempty"`
	Committees []committeeView   `json:"committees,omitempty"`
	Seconds    []second          `json:"seconds,omitempty"`
	Flows      []flow            `json:"flows,omitempty"`
	Recent     []client.Payment  `json:"recent,omitempty"`
	Failed     []client.Payment  `json:"failed,omitempty"`

	Joining map[string]client.Admission `json:"joining,omitempty"` // Those of our members that are waiting.
}

type ledgerView struct {
	client.Ledger
	Replicas []replicaView  `json:"replicas"`
	Wallet   string         `json:"wallet"`
	MayPay   bool           `json:"may_pay"`
	Scopes   []client.Scope `json:"scopes,omitempty"`  // Of the wallet's token, unless that may do everything.
	Book     bool           `json:"book,omitempty"`    // We have its operator's.
	Stalled  bool           `json:"stalled,omitempty"` // It is known to commit nothing.
	Books    *books         `json:"books,omitempty"`   // Nil unless we have a replica that is serving.
}

type replicaView struct {
	Name    string `json:"name"`
	Term    uint64 `json:"term"`
	Cursor  uint64 `json:"cursor"`
	Escrows int    `json:"escrows"`
}

// books are the totals of the replica that is furthest on.
type books struct {
	Issued    protocol.Amount `json:"issued"`
	Available protocol.Amount `json:"available"`
	Held      protocol.Amount `json:"held"`
	Conserved bool            `json:"conserved"` // On every replica that is serving.
}

type connectorView struct {
	Name     string            `json:"name"`
	Joins    [][2]string       `json:"joins,omitempty"` // The ledgers of each pair in its file, whether or not that is offered now.
	Pairs    []pairView        `json:"pairs,omitempty"`
	Accounts []accountView     `json:"accounts,omitempty"`
	Detail   *connector.Status `json:"detail,omitempty"`
}

type pairView struct {
	From string          `json:"from"`
	To   string          `json:"to"`
	Num  uint64          `json:"num,string"`
	Den  uint64          `json:"den,string"`
	Fee  protocol.Amount `json:"fee"`
}

type accountView struct {
	Ledger string          `json:"ledger"`
	Free   protocol.Amount `json:"free"`
	Tied   protocol.Amount `json:"tied"`          // Reserved or locked.
	Low    bool            `json:"low,omitempty"` // Below the connector's own mark.
}

type committeeView struct {
	ID      string    `json:"id"`
	Members []string  `json:"members"`
	F       int       `json:"f"`
	Until   time.Time `json:"until"`
	// Each member counts from its own start. These are the most that any has seen.
	Executed uint64 `json:"executed"`
	Aborted  uint64 `json:"aborted"`
}

// view includes the whole status of the one connector that detail names.
func (w *watch) view(demo bool, detail string) view {
	w.Lock()
	defer w.Unlock()
	v := view{
		Demo: demo, Nodes: map[string]string{}, Twins: map[string]string{}, Joining: map[string]client.Admission{}, Committees: w.committees(),
		Recent: slices.Clone(w.recent), Failed: slices.Clone(w.failed),
	}
	v.Seconds, v.Flows = w.tally.series(time.Now())
	for _, m := range w.directory.Members {
		switch m.Role {
		case config.Client:
			continue
		case config.Notary:
			v.Notaries = append(v.Notaries, m.Name)
		case config.Connector:
			v.Connectors = append(v.Connectors, w.connector(m.Name, m.Name == detail))
		}
		v.Nodes[m.Name] = w.state(&m)
		if r := w.reports[m.Name]; r.Status != nil && r.Admission.Waiting != "" {
			v.Joining[m.Name] = r.Admission
		}
	}
	for _, name := range w.machines {
		r, asked := w.twins[name]
		v.Twins[name] = stateOf(r, asked)
	}
	for _, l := range w.directory.Ledgers {
		ledger := w.ledger(&l)
		if ledger.Stalled = len(l.Replicas) > 0 && stalled(w.members(&l), v.Nodes); ledger.Stalled {
			for _, name := range l.Replicas {
				if v.Nodes[name] == "up" || v.Nodes[name] == "leader" {
					v.Nodes[name] = "unready"
				}
			}
		}
		v.Ledgers = append(v.Ledgers, ledger)
	}
	return v
}

// stalled gives the replicas that we cannot ask the benefit of the doubt.
func stalled(replicas []string, states map[string]string) bool {
	counts := map[string]int{}
	for _, name := range replicas {
		counts[states[name]]++
	}
	return 2*counts["down"] >= len(replicas) || counts["leader"]+counts["unknown"] == 0
}

// members names the replicas of a ledger that have a vote, if one of ours leads and so can tell.
func (w *watch) members(l *config.Ledger) []string {
	for _, name := range l.Replicas {
		if r := w.reports[name]; r.answered && r.Status != nil && r.Ledger != nil && r.Ledger.Leading && len(r.Ledger.Voters) > 0 {
			return slices.Concat(r.Ledger.Voters, r.Ledger.Demoted)
		}
	}
	return l.Replicas
}

func (w *watch) state(m *config.Member) string {
	if _, ours := w.admins[m.Name]; !ours && m.Role != config.Replica {
		return w.hearsay(m.Name)
	}
	r, asked := w.reports[m.Name]
	return stateOf(r, asked)
}

func stateOf(r report, asked bool) string {
	switch {
	case !asked:
		return "unknown"
	case !r.answered:
		return "down"
	case r.Status == nil || !r.Ready:
		return "unready"
	case r.Ledger != nil && r.Ledger.Leading:
		return "leader"
	}
	return "up"
}

// hearsay is whether any wallet of ours can reach another firm's node.
func (w *watch) hearsay(name string) string {
	state := "unknown"
	for ledger := range w.wallets {
		if r := w.reports[w.directory.Ledger(ledger).Wallet]; r.Status != nil && r.Wallet != nil && !slices.Contains(r.Wallet.Asleep, name) {
			if !slices.Contains(r.Wallet.Unheard, name) {
				return "up"
			}
			state = "down"
		}
	}
	return state
}

func (w *watch) ledger(l *config.Ledger) ledgerView {
	v := ledgerView{Ledger: client.Ledger{ID: l.ID, Asset: l.Asset, Scale: l.Scale}, Wallet: l.Wallet, MayPay: w.wallets[l.ID] != nil}
	v.Scopes, v.Book, v.Replicas = w.scopes, w.books[l.ID] != nil, []replicaView{}
	conserved, furthest := true, uint64(0)
	for _, name := range l.Replicas {
		r := w.reports[name]
		if r.Status == nil || r.Ledger == nil {
			v.Replicas = append(v.Replicas, replicaView{Name: name})
			continue
		}
		s := r.Ledger
		v.Replicas = append(v.Replicas, replicaView{name, s.Term, s.Cursor, s.Escrows})
		if !r.Ready {
			continue
		}
		if s.Cursor >= furthest {
			v.Books, furthest = &books{Issued: s.Issued, Available: s.Available, Held: s.Held}, s.Cursor
		}
		conserved = conserved && s.Issued == s.Available+s.Held
		v.Books.Conserved = conserved
	}
	return v
}

func (w *watch) connector(name string, detailed bool) connectorView {
	v, settings := connectorView{Name: name}, w.connectors[name]
	if settings == nil {
		return v
	}
	for _, p := range settings.Pairs {
		if w.directory.Ledger(p.From) != nil && w.directory.Ledger(p.To) != nil {
			v.Joins = append(v.Joins, [2]string{p.From, p.To})
		}
	}
	for _, p := range w.reports[name].prices {
		if w.directory.Ledger(p.From) != nil && w.directory.Ledger(p.To) != nil && len(p.Rate) == 2 && p.Rate[1] != 0 && p.Fee != nil {
			v.Pairs = append(v.Pairs, pairView{p.From, p.To, p.Rate[0], p.Rate[1], protocol.Amount(*p.Fee)})
		}
	}
	if r := w.reports[name]; r.Status != nil && r.Connector != nil {
		for _, a := range r.Connector.Accounts {
			v.Accounts = append(v.Accounts, accountView{a.Ledger, a.Free, a.Reserved + a.Locked, a.Free < settings.LowLiquidity[a.Ledger]})
		}
		if detailed {
			v.Detail = r.Connector
		}
	}
	return v
}

// committees keeps one that was seen before for as long as none of its members is ready, since that is when it matters most.
func (w *watch) committees() (views []committeeView) {
	byID := map[string]committeeView{}
	ready := func(name string) bool { return stateOf(w.reports[name], true) == "up" }
	for _, v := range w.seated {
		if !slices.ContainsFunc(v.Members, ready) {
			byID[v.ID] = v
		}
	}
	for _, r := range w.reports {
		if r.Status == nil || r.Notary == nil {
			continue
		}
		for _, seat := range r.Notary.Seats {
			id := seat.Committee.String()
			if v := byID[id]; !seat.Charter.IsZero() {
				until := slices.MaxFunc([]time.Time{v.Until, seat.Charter}, time.Time.Compare)
				byID[id] = committeeView{id, seat.Members, seat.F, until, max(v.Executed, seat.Executed), max(v.Aborted, seat.Aborted)}
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		views = append(views, byID[id])
	}
	w.seated = views
	return views
}
