package market

import (
	"bytes"
	"cmp"
	"encoding/json"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/protocol"
)

const saveEvery = 5 * time.Second

// The archive keeps the penalties that hold for every sender, and the charges, across a restart.
// Nothing waits for it: without it, each bad connector gets new first victims.
type archive struct {
	write func([]byte) error // Nil if nothing is kept.
	saved []byte
	at    protocol.Instant
}

// A sanction is one penalty, or one charge for excess delay.
type sanction struct {
	Connector string           `json:"connector,omitempty"`
	Ledger    string           `json:"ledger,omitempty"`
	Between   span             `json:"between,omitzero"`
	Until     protocol.Instant `json:"until"`
	Strikes   int              `json:"strikes,omitempty"`
	Charge    time.Duration    `json:"charge_ns,omitempty"`
	Only      string           `json:"only_to,omitempty"`
}

// Recall takes what an earlier run saved, if that can be read, and has write called in a job with each change from now on.
func (m *Market) Recall(saved []byte, write func([]byte) error) {
	m.archive = archive{write: write, saved: []byte("null")}
	var sanctions []sanction
	if json.Unmarshal(saved, &sanctions) != nil {
		return
	}
	for _, s := range sanctions {
		kept := penalty{min(s.Until, m.now.Add(maxPenalty)), min(max(s.Strikes, 0), 10)}
		switch c := m.peers[s.Connector]; {
		case s.Strikes == 0:
			m.timings.parties[party{s.Connector, s.Ledger}] = &timing{since: m.now, charge: plausible(s.Charge), until: kept.until, only: s.Only}
		case c == nil:
		case s.Between == span{}:
			c.penalty = kept
		default:
			c.on(s.Between).penalty = kept
		}
	}
	m.recharge()
}

// save needs no timer, since a wallet that is measuring its peers has a round every minute at least.
func (m *Market) save() {
	a := &m.archive
	if a.write == nil || m.now.Sub(a.at).Abs() < saveEvery {
		return
	}
	a.at = m.now
	data, _ := json.Marshal(m.sanctions()) // Every field can be encoded.
	if bytes.Equal(data, a.saved) {
		return
	}
	a.saved = data
	write := a.write
	m.out.Do(func() (any, error) {
		if err := write(data); err != nil {
			slog.Warn("could not save connectors' penalties", "error", err)
		}
		return nil, nil
	})
}

func (m *Market) sanctions() (all []sanction) {
	add := func(s sanction) {
		if m.now.Sub(s.Until) <= forgiveness {
			all = append(all, s)
		}
	}
	for _, c := range m.listers {
		add(sanction{Connector: c.Name, Until: c.penalty.until, Strikes: c.penalty.strikes})
		for s, o := range c.between {
			add(sanction{Connector: c.Name, Between: s, Until: o.penalty.until, Strikes: o.penalty.strikes})
		}
	}
	for who, r := range m.timings.parties {
		add(sanction{Connector: who.connector, Ledger: who.ledger, Until: r.until, Charge: r.charge, Only: r.only})
	}
	slices.SortFunc(all, func(a, b sanction) int {
		return cmp.Or(cmp.Compare(a.Until, b.Until), cmp.Compare(a.Connector+" "+a.Ledger, b.Connector+" "+b.Ledger), slices.Compare(a.Between[:], b.Between[:]))
	})
	return all
}
