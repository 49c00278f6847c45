// Package workload reads and writes a workload: a folder of four files that describe a
// network, its payments, its faults, and the marks that a run must meet.
package workload

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/protocol"
)

// The files of a workload.
const (
	NetworkFile  = "network.json"
	PaymentsFile = "payments.csv"
	EventsFile   = "events.json"
	MarksFile    = "marks.json"
)

// A Workload is the contents of a folder, checked.
type Workload struct {
	Folder  string
	Network *local.Spec
	Rows    []Row
	Events  []Event
	Marks
	Automatic map[Customer]bool // Whether each receiver accepts automatically.

	ledgers map[string]int32
}

// Read reads a workload. Its errors name the file and the mistake.
func Read(folder string) (*Workload, error) {
	network, err := local.ReadSpec(filepath.Join(folder, NetworkFile))
	if err != nil {
		return nil, err
	}
	w := &Workload{Folder: folder, Network: network, ledgers: map[string]int32{}}
	for i, l := range network.Ledgers {
		w.ledgers[l.ID] = int32(i)
	}
	err = errors.Join(
		w.read(PaymentsFile, w.readRows),
		w.read(EventsFile, decode(&w.Events, func() error { return checkEvents(w.Events) })),
		w.read(MarksFile, decode(&w.Marks, w.Marks.check)),
	)
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Workload) read(name string, parse func(io.Reader) error) error {
	file, err := os.Open(filepath.Join(w.Folder, name))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := parse(file); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return nil
}

// decode refuses unknown fields: to ignore one would be to run some other workload.
func decode(into any, check func() error) func(io.Reader) error {
	return func(file io.Reader) error {
		decoder := json.NewDecoder(file)
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(into); err != nil {
			return err
		}
		return check()
	}
}

// Copy copies the workload's files into a folder.
func (w *Workload) Copy(folder string) error {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	for _, name := range []string{NetworkFile, PaymentsFile, EventsFile, MarksFile} {
		err := w.read(name, func(from io.Reader) error {
			to, err := os.Create(filepath.Join(folder, name))
			if err != nil {
				return err
			}
			_, err = io.Copy(to, from)
			return errors.Join(err, to.Close())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Customer finds the customer with an address such as L03:1234.
func (w *Workload) Customer(address string) (Customer, bool) {
	id, account, _ := strings.Cut(address, ":")
	ledger, known := w.ledgers[id]
	number, err := strconv.ParseUint(account, 10, 31)
	if !known || err != nil || account[0] == '0' && len(account) > 1 {
		return Customer{}, false
	}
	return Customer{ledger, int32(number)}, int(number) < w.Network.Ledgers[ledger].Customers
}

// Ledger is a customer's ledger.
func (w *Workload) Ledger(c Customer) *local.LedgerSpec { return &w.Network.Ledgers[c.Ledger] }

// Payers names the accounts on a ledger that send some payment, in order.
func (w *Workload) Payers(ledger string) (accounts []string) {
	for i := range w.Rows {
		if sender := w.Rows[i].Sender; sender.Ledger == w.ledgers[ledger] {
			accounts = append(accounts, sender.Account())
		}
	}
	slices.Sort(accounts)
	return slices.Compact(accounts)
}

// Address is a customer's address.
func (w *Workload) Address(c Customer) protocol.Address {
	return protocol.Address{Ledger: w.Ledger(c).ID, Account: c.Account()}
}

// Memo is a row's memo, by which the receiver knows it.
func Memo(row int) string { return strconv.Itoa(row) }

// Key is the idempotency key of a row that starts at some time. It is a UUIDv7 that ends in the row's number.
func Key(row int, start protocol.Instant) string {
	var bits [10]byte
	binary.BigEndian.PutUint64(bits[2:], uint64(row))
	return client.KeyAt(start.Time(), bits)
}

// Key is that of one of this workload's rows.
func (w *Workload) Key(row int, start protocol.Instant) string {
	key := Key(row, start)
	if w.Years != nil && row%10 == 0 {
		return "order" + key[len("order"):]
	}
	return key
}

// RowOf returns the number that a Key ends in.
func RowOf(key string) (int, error) {
	const lastGroup = 24
	row, err := strconv.ParseInt(key[min(len(key), lastGroup):], 16, 48)
	return int(row), err
}

// Settle is how long after its deadline a payment may hold money. An auto
// payment has the longer of the two times until its mode is known.
func (w *Workload) Settle(mode client.Mode) Millis {
	switch mode {
	case client.Atomic:
		return w.SettleMS.Atomic
	case client.Universal:
		return w.SettleMS.Universal
	}
	return max(w.SettleMS.Atomic, w.SettleMS.Universal)
}

// Overdue is when a payment must hold no money, if it stays open as long as it
// may. A window that opens when a payment is overdue already does not excuse it.
func (w *Workload) Overdue(r *Row, mode client.Mode) Millis {
	settle := w.Settle(mode)
	limit := r.StartMS + r.DeadlineMS + settle
	for _, window := range w.Excused { // In order, so one may lead into the next.
		if window[0] <= limit && window[1] >= r.StartMS {
			limit = max(limit, window[1]+settle)
		}
	}
	return limit
}

// End is when the run ends: when the last payment is overdue.
func (w *Workload) End() (end Millis) {
	for i := range w.Rows {
		end = max(end, w.Overdue(&w.Rows[i], w.Rows[i].Mode))
	}
	return end
}
