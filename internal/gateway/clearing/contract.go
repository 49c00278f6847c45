package clearing

import (
	"fmt"
	"strings"

	"example.com/relay/client/banking"
)

// This file makes a gateway its wallet's core. docs/guides/bank.md has the contract.

// NeedsOf names the rows that a round must have to answer some calls.
func NeedsOf(calls []banking.Call) (n Needs) {
	for i := range calls {
		c := &calls[i]
		if c.ID == "" {
			continue
		}
		n.Ends, n.Payments = append(n.Ends, c.ID), append(n.Payments, nameOf(c))
		if c.Returns != "" && c.Incoming {
			n.Paid = append(n.Paid, c.Returns)
		}
	}
	return n
}

func txIDOf(c *banking.Call) string { return fmt.Sprintf("%.32s", c.Payment) }

func nameOf(c *banking.Call) string {
	if c.Incoming {
		return incomingName(txIDOf(c))
	} else if _, ours := refsIn(c.Key); ours {
		return c.Key
	}
	return c.ID
}

// Do answers one of the wallet's calls.
func (r *Round) Do(c *banking.Call) banking.Answer {
	was := r.Ends[c.ID]
	switch {
	case c.Do == banking.LookUp && c.Account == banking.Pool:
		r.advance(c.Cursor) // So the next term needs no old history, however long the pool has been idle.
		return banking.Answer{Mirror: r.Book.Mirror}
	case c.Do == banking.LookUp: // Only the hub knows, and it is asked once, about the payment.
		return banking.Answer{Unchecked: true}
	case c.Do == banking.Screen && r.Settings.Customer(c.Account): // The hub screens as it orders or accepts.
		return banking.Answer{State: banking.Approved}
	case c.Do == banking.Screen:
		return banking.Answer{Refusal: banking.Declined}
	case c.Do == banking.Reserve:
		return r.reserve(c, was)
	case c.Do == banking.Commit:
		if was.State != banking.Committed {
			r.commit(c)
		}
		r.Ends[c.ID] = End{ID: c.ID, State: banking.Committed, Cursor: max(was.Cursor, c.Cursor)}
		r.advance(c.Cursor)
	case was.State == "" || was.State == banking.Reserved:
		r.release(c)
		r.Ends[c.ID] = End{ID: c.ID, State: banking.Released}
	}
	return banking.Answer{State: r.Ends[c.ID].State}
}

// advance takes the wallet's word that it has told us of all before a cursor. Rows from a backup may have lost some of that.
func (r *Round) advance(cursor uint64) {
	if r.Current {
		r.Book.Cursor = max(r.Book.Cursor, cursor)
	}
}

func (r *Round) reserve(c *banking.Call, was End) banking.Answer {
	p, declined := r.Payments[nameOf(c)], banking.Answer{Refusal: banking.Declined}
	switch {
	case was.State == banking.Released, was.State == banking.Committed:
		return banking.Answer{State: was.State}
	case was.State == banking.Reserved && was.Ticket != c.Ticket:
		return banking.Answer{Refusal: banking.KeyReused}
	case c.Ticket == "question" && c.Amount == banking.Unpayable:
		return declined
	case p == nil && c.Incoming && c.Returns != "" && r.originalOf(c) == nil && (!r.Current || hubsReturn(c)):
		// The rows are a backup's, or the original's commit is on its way.
		return banking.Answer{State: banking.Pending}
	case c.Incoming && p == nil:
		if p = r.offer(c); p == nil {
			return declined
		}
	case c.Incoming && p.ID != c.Payment:
		return declined
	case c.Incoming:
	case !r.Current:
		return banking.Answer{State: banking.Pending}
	case p == nil || p.Status != Pending || p.Account != c.Account || p.Counterparty != c.Counterparty || p.Amount != c.Amount:
		return declined
	default:
		p.Approved = true
	}
	// An offer is listed even before its answer, so that the wallet sees it to an end, and the hub is told of that.
	r.Ends[c.ID] = End{ID: c.ID, State: banking.Reserved, Ticket: c.Ticket}
	switch {
	case p.Status == Rejected:
		return banking.Answer{Refusal: refusalFor(p.Reason)}
	case p.Status == Pending && p.Incoming:
		return banking.Answer{State: banking.Pending}
	}
	return banking.Answer{State: banking.Reserved}
}

// seenIn is a payment as far as a call shows it.
func seenIn(c *banking.Call) Payment {
	p := Payment{Name: nameOf(c), Incoming: c.Incoming, Account: c.Account, Counterparty: c.Counterparty, Amount: c.Amount, ID: c.Payment, Returns: c.Returns}
	if id := c.Payment; c.Incoming && len(id) >= 32 {
		p.TxID, p.MessageID, p.UETR = txIDOf(c), txIDOf(c), id[:8]+"-"+id[8:12]+"-4"+id[13:16]+"-8"+id[17:20]+"-"+id[20:32]
	} else if refs, ours := refsIn(c.Key); ours {
		p.Refs = refs
	}
	return p
}

// commit tells the hub by a pacs.002 if it is waiting for one, and otherwise by a camt.054.
func (r *Round) commit(c *banking.Call) {
	p := r.Payments[nameOf(c)]
	switch {
	case p == nil:
		p = r.add(seenIn(c))
	case p.Account != c.Account && (p.Account != "" || p.Status != Rejected): // It only has the same key.
		p = r.add(Payment{Name: c.ID, Account: c.Account, Counterparty: c.Counterparty})
	}
	awaited := p.Status == Accepted || p.Status == Pending && !p.Incoming
	p.ID, p.Account, p.Counterparty, p.Amount = c.Payment, c.Account, c.Counterparty, c.Amount
	entry := r.enter(c, p)
	switch {
	case awaited:
		r.tell(p, nil)
	case p.Status != Settled:
		if p.end(nil); p.Kind == "" && p.Incoming {
			p.Kind = noticeKind
		}
		p.Owed = r.notice(entry)
	}
}

// release tells the hub nothing of an ID that it has not heard of, as most are.
func (r *Round) release(c *banking.Call) {
	unpaid := refuse("withdrawn", "the payment was not made")
	switch p := r.Payments[nameOf(c)]; {
	case p == nil && !c.Incoming && nameOf(c) == c.Key && strings.HasPrefix(c.ID, "out-"): // Rows from a backup lack it.
		r.tell(r.add(seenIn(c)), unpaid)
	case p == nil && c.Incoming && !r.Current: // They may lack an offer too.
		r.tell(r.add(seenIn(c)), unpaid)
	case p == nil || p.Final() || p.Account != c.Account:
	case p.Incoming:
		r.tell(p, unpaid)
	default:
		p.Approved = false // The wallet is about to say why.
	}
}
