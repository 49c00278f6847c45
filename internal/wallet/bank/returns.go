package bank

import (
	"fmt"
	"slices"
	"strconv"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file tells a return that a restore has lost for good from one that was put back.
//
// Each posting of a return from another ledger has a name: the start of the return's ID, and its cursor, in hexadecimal.
// Every prefix of that is marked, so the names of an original's returns can be read from the core, a digit at a time.

const idDigits, nameDigits = 8, 8 + 16

func prefixMark(original, prefix string) string {
	return "mark-" + protocol.Digest("bank return's name", &original, &prefix).String()
}

// nameMarks has the shortest last, so that a name which can be begun can be finished.
func nameMarks(p *client.Payment, cursor uint64) (ids []string) {
	for name := fmt.Sprintf("%.*s%016x", idDigits, p.ID, cursor); name != ""; name = name[:len(name)-1] {
		ids = append(ids, prefixMark(p.Returns, name))
	}
	return ids
}

// unlessLost puts a return to the core if the ledger still has every other that the core has credited for its original.
func (d *Desk) unlessLost(q *question) {
	d.mu.Lock()
	current := d.status.Posted >= q.approval.Cursor
	d.mu.Unlock()
	d.readNames(q, []string{""}, func(names []string) {
		switch {
		case allKept(names, d.Eras()):
			d.questions.push(q)
		case current:
			q.approval.Decide(customer.AlreadyPosted)
		default: // The core may not have heard of one that is back.
			d.unlessLost(q)
		}
	})
}

// readNames finds the names that begin with some prefixes of one length. It refuses the offer if the core is silent.
func (d *Desk) readNames(q *question, prefixes []string, use func(names []string)) {
	if len(prefixes) == 0 || len(prefixes[0]) == nameDigits {
		use(prefixes)
		return
	}
	var longer, ids []string
	for _, prefix := range prefixes {
		for _, digit := range "0123456789abcdef" {
			next := prefix + string(digit)
			longer, ids = append(longer, next), append(ids, prefixMark(q.approval.Offer.Returns, next))
		}
	}
	d.askForOffer(q, ids, func(answers []banking.Answer) {
		if slices.Contains(answers, unanswered) {
			q.approval.Decide(protocol.Unavailable)
			return
		}
		var marked []string
		for i, a := range answers {
			if a.State == banking.Released {
				marked = append(marked, longer[i])
			}
		}
		d.readNames(q, marked, use)
	})
}

// allKept reports whether there are names, and each return has one whose cursor is known and has not been lost.
func allKept(names []string, eras protocol.Lineage) bool {
	kept := map[string]bool{}
	for _, name := range names {
		if cursor, err := strconv.ParseUint(name[idDigits:], 16, 64); err == nil && cursor != 0 && eras.Resume(cursor) == cursor {
			kept[name[:idDigits]] = true
		}
	}
	return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return !kept[name[:idDigits]] })
}
