package workload

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unique"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// Millis is a time in the format's unit, counted from time zero unless said otherwise.
type Millis int64

// maxMillis, about 35 years, keeps sums of times from overflowing.
const maxMillis Millis = 1 << 40

func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// After is the instant that comes m after t.
func (m Millis) After(t protocol.Instant) protocol.Instant { return t.Add(m.Duration()) }

func (m Millis) valid() bool { return 0 <= m && m <= maxMillis }

// An Action is what a receiver does about an offer.
type Action string

const (
	Accept     Action = "accept"   // Signs ActionMS after the offer.
	AtDeadline Action = "deadline" // Signs ActionMS after the deadline, or at the offer if that is later.
	Decline    Action = "decline"  // Says no ActionMS after the offer.
	Never      Action = "never"
	Unasked    Action = "unasked" // Its account accepts automatically.
)

// Signs reports whether the receiver ever signs.
func (a Action) Signs() bool { return a == Accept || a == AtDeadline || a == Unasked }

// A Row is one payment. Its place in the file is its ID.
type Row struct {
	StartMS          Millis
	Sender, Receiver Customer
	Amount, MaxCost  protocol.Amount
	Mode             client.Mode
	DeadlineMS       Millis // Counted from StartMS.
	Action           Action
	ActionMS         Millis
	Class            string
	MinHops          int // Zero if there is no valid route.
}

// A Customer is an account, by its ledger's place in the network and its number there.
type Customer struct{ Ledger, Number int32 }

// Account is the account's name on its ledger.
func (c Customer) Account() string { return strconv.Itoa(int(c.Number)) }

// Deadline is the payment's deadline in a run that began at zero.
func (r *Row) Deadline(zero protocol.Instant) protocol.Instant {
	return (r.StartMS + r.DeadlineMS).After(zero)
}

// Due is when the receiver acts on an offer that it saw at a given time.
func (r *Row) Due(zero, offer protocol.Instant) protocol.Instant {
	if r.Action == AtDeadline {
		return max(offer, r.ActionMS.After(r.Deadline(zero)))
	}
	return r.ActionMS.After(offer)
}

const header = "start_ms,sender,receiver,amount,max_cost,mode,deadline_ms,action,action_ms,class,min_hops"

func (w *Workload) readRows(file io.Reader) error {
	reader := csv.NewReader(bufio.NewReaderSize(file, 1<<16))
	reader.ReuseRecord = true
	if names, err := reader.Read(); err != nil || strings.Join(names, ",") != header {
		return errors.New("the first line must be " + header)
	}
	w.Automatic = map[Customer]bool{}
	for last := Millis(0); ; {
		fields, err := reader.Read()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		row, err := w.parseRow(fields)
		if err == nil && row.StartMS < last {
			err = errors.New("rows must be in order of start_ms")
		}
		if automatic, met := w.Automatic[row.Receiver]; err == nil && met && automatic != (row.Action == Unasked) {
			err = errors.New("a receiver's rows must all be unasked, or none")
		}
		w.Automatic[row.Receiver] = row.Action == Unasked
		if err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
		w.Rows, last = append(w.Rows, row), row.StartMS
	}
}

func (w *Workload) parseRow(fields []string) (row Row, err error) {
	complain := func(column int, want string) {
		err = fmt.Errorf("%s is %q, and must be %s", strings.Split(header, ",")[column], fields[column], want)
	}
	number := func(column int, least, most int64) int64 {
		n, bad := strconv.ParseInt(fields[column], 10, 64)
		if bad != nil || n < least || n > most {
			complain(column, fmt.Sprintf("an integer from %d to %d", least, most))
		}
		return n
	}
	customer := func(column int) Customer {
		c, ok := w.Customer(fields[column])
		if !ok {
			complain(column, "a customer of the network")
		}
		return c
	}
	// Interning lets go of the line, of which there may be millions.
	word := func(column int, choices ...string) string {
		if choices != nil && !slices.Contains(choices, fields[column]) {
			complain(column, "one of "+strings.Join(choices, ", "))
		}
		return unique.Make(fields[column]).Value()
	}
	const longest, most = int64(maxMillis), int64(protocol.MaxAmount)
	row = Row{
		StartMS: Millis(number(0, 0, longest)), Sender: customer(1), Receiver: customer(2),
		Amount: protocol.Amount(number(3, 1, most)), MaxCost: protocol.Amount(number(4, 0, most)),
		Mode: client.Mode(word(5, "atomic", "universal", "auto")), DeadlineMS: Millis(number(6, 0, longest)),
		Action: Action(word(7, "accept", "deadline", "decline", "never", "unasked")), ActionMS: Millis(number(8, -longest, longest)),
		Class: word(9), MinHops: int(number(10, 0, 1<<16)),
	}
	if row.ActionMS < 0 && row.Action != AtDeadline {
		complain(8, "at least 0 for this action")
	}
	return row, err
}
