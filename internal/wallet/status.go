package wallet

import (
	"errors"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// Status is what a wallet's operator can see. Counts are since it started.
type Status struct {
	Ledger   string   `json:"ledger"`
	Sending  int      `json:"sending"`          // Payments under way.
	Offers   int      `json:"offers"`           // Incoming ones.
	Unheard  []string `json:"unheard"`          // Members that it cannot reach.
	Asleep   []string `json:"asleep,omitempty"` // Those that it has no need to.
	Avoiding []string `json:"avoiding"`
	Rows     int      `json:"rows"`
	RowRoom  int      `json:"row_room"` // In bytes.

	Sent     map[client.State]uint64 `json:"sent"`
	Failures map[string]uint64       `json:"failures"` // By code.
	Received map[client.State]uint64 `json:"received"`
	Latency  Histogram               `json:"latency"` // Of those paid, from order to receipt.

	OwnMoney map[string]int64 `json:"own_money,omitempty"` // By account, what its float and its pool had when they were last read.

	Webhooks client.WebhookStatus `json:"webhooks,omitzero"`
	Bank     client.BankStatus    `json:"bank,omitzero"`
}

// Unready says why the wallet cannot answer every call at once, or is nil.
func (w *Wallet) Unready() error {
	if w.stopping {
		return errors.New("it is stopping")
	}
	if err := w.rows.Unready(); err != nil && w.home.Live() {
		return err
	}
	if why := w.home.Refusal(); why != nil {
		return why
	}
	if !w.Serving() || !w.home.Live() {
		return errors.New("it has not caught up with its ledger")
	}
	if !w.Relisted() {
		return errors.New("it is still reading older offers from its ledger")
	}
	return nil
}

// Ledgers are its clients of them all.
func (w *Wallet) Ledgers() *ledgerclient.Set { return w.ledgers }

// Status takes time in proportion to the directory.
func (w *Wallet) Status(now protocol.Instant) Status {
	sent := w.sender.Counts()
	s := Status{Ledger: w.home.Ledger.ID, Sending: sent.Open, Sent: sent.Ended, Failures: sent.Failures, Latency: sent.Latency}
	s.Offers, s.Received = w.receiver.Counts()
	s.Rows, s.RowRoom = w.rows.Usage()
	s.Unheard, s.Asleep, s.Avoiding = w.market.Troubles(now)
	if w.Webhooks != nil {
		s.Webhooks = w.Webhooks()
	}
	if w.Bank != nil {
		s.Bank = w.Bank()
	}
	if w.OwnMoney != nil {
		s.OwnMoney = w.OwnMoney()
	}
	return s
}
