package receive

import (
	"bytes"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A customer's choices about automatic acceptance are on the ledger, since a wallet cannot tell that its own
// disk is old. Each is the note of a voided slot of the account. A slot is filled only once, so they are numbered.

// choiceMark starts such a note. No version of an attempt's note is this high, and an inscription has 0xff.
const choiceMark = 0xfe

// A choice is the latest that we know of an account. Before any, it is the wallet's default or a preset.
type choice struct {
	Number uint64 // From 1.
	On     bool
	// Since is the cursor from which it has been on. In a note, protocol.Present stands for the note's own.
	Since uint64

	at protocol.Instant // When the ledger took it.
}

// Chosen is news of an account's latest choice, which the front end keeps in case the ledger is restored from a backup.
type Chosen struct {
	Account string           `json:"-"`
	Number  uint64           `json:"number"` // It only rises, so it can be above the choice's own after a restore.
	On      bool             `json:"on"`
	At      protocol.Instant `json:"at"`
	// Earlier has the times of the last choices that we saw before this one. It is nil in an earlier release's note.
	Earlier []protocol.Instant `json:"earlier"`
	// Unseen is the time before which Earlier may lack a choice: we have dropped it, or never saw it.
	Unseen protocol.Instant `json:"unseen,omitempty"`
}

// maxEarlier bounds a note, however often its customer chooses.
const maxEarlier = 32

// outdates reports whether a choice came after another. That is sure only if we saw it do so, since a restored ledger gives
// numbers out again, and its time can be put back. Both together are good enough, except to overrule a choice to be asked
// that we would have seen if it had come first.
func (c Chosen) outdates(other choice, now protocol.Instant) bool {
	switch {
	case c.Number <= other.Number:
		return false
	case slices.Contains(c.Earlier, other.at):
		return true
	case c.On && !other.On && other.Number > 0 && (c.Earlier != nil && other.at >= c.Unseen || c.At > now):
		return false
	}
	return c.At > other.at
}

func (c *choice) Code(coder *wire.Coder) { coder.Fields(&c.Number, &c.On, &c.Since) }

func choiceKey(number uint64) protocol.Hash { return protocol.Digest("choice", &number) }

// choiceIn returns the choice that an escrow records, if it does.
func choiceIn(e *protocol.Escrow) (c choice, ok bool) {
	text, marked := bytes.CutPrefix(e.Note, []byte{choiceMark})
	if e.State != protocol.Voided || !marked || wire.Decode(text, &c) != nil || e.Key != choiceKey(c.Number) {
		return choice{}, false
	}
	c.Since, c.at = min(c.Since, e.Cursor), e.SettledAt
	return c, true
}

func (r *Receiver) choiceOf(account string) choice {
	if c, chosen := r.choices[account]; chosen {
		return c
	}
	return choice{On: r.config.Wallet.AutoAccept}
}

// AutoAccepts reports whether an account's new offers are accepted without asking, as far as we have read.
// That is good enough for a hint to a sender. A signature, or an answer to the customer, needs recallChoice first.
func (r *Receiver) AutoAccepts(account string) bool { return r.choiceOf(account).On }

// AllAutomatic reports whether we know of no customer whose offers wait for its answer. If we are
// wrong, that customer's first prompt payment is declined and tried again, and then we know.
func (r *Receiver) AllAutomatic() bool { return r.config.Wallet.AutoAccept && !r.optedOut }

// SetAutoAccept presets an account's choice, in memory. One that is on the ledger overrides it.
func (r *Receiver) SetAutoAccept(account string, on bool) { r.adopt(account, choice{On: on}) }

func (r *Receiver) adopt(account string, c choice) {
	if c.Number >= r.choices[account].Number {
		r.choices[account] = c
		r.optedOut = r.optedOut || !c.On
	}
}

// learnChoice takes note of an escrow if it records a choice, and reports whether it does.
func (r *Receiver) learnChoice(e *protocol.Escrow) bool {
	c, ok := choiceIn(e)
	if !ok {
		return false
	}
	r.adopt(e.Payer, c)
	if r.recalled[e.Payer] || c.Number > r.Remembered[e.Payer].Number {
		r.remember(e.Payer)
	}
	return true
}

// remember has the front end keep an account's choice, which we know to be later than the one that it has.
func (r *Receiver) remember(account string) {
	c, last := r.choices[account], r.Remembered[account]
	if r.Remembered == nil || c.Number == 0 || c.Number <= last.Number && c.at == last.At && c.On == last.On {
		return
	}
	next := Chosen{account, max(c.Number, last.Number), c.On, c.at, []protocol.Instant{}, last.Unseen}
	if c.On != last.On {
		next.Number = max(next.Number, last.Number+1)
	}
	if last.Number > 0 {
		next.Earlier = slices.Concat(last.Earlier, []protocol.Instant{last.At})
	}
	if c.Number != last.Number+1 || last.Number > 0 && last.Earlier == nil {
		next.Unseen = max(next.Unseen, c.at)
	}
	if len(next.Earlier) > maxEarlier {
		next.Unseen, next.Earlier = max(next.Unseen, next.Earlier[0]+1), next.Earlier[1:]
	}
	r.Remembered[account] = next
	r.out.Notify(next)
}

// maxReviewing is how many accounts' choices we read at once, when nobody is waiting for them.
const maxReviewing = 16

// reviewChoices goes through the remembered choices after a start. One that
// the ledger has lost must not wait for its account to be used, since our disk has the only copy.
func (r *Receiver) reviewChoices() {
	for r.reviewing < maxReviewing && len(r.unreviewed) > 0 {
		account := r.unreviewed[0]
		r.unreviewed = r.unreviewed[1:]
		r.reviewing++
		r.recallChoice(account, func(protocol.Refusal) { r.reviewing-- })
	}
}

// WithChoice calls use once we have an account's latest choice, or the ledger has refused to show it.
// It waits behind those that are being saved, so that the customer is told nothing that is about to change.
func (r *Receiver) WithChoice(account string, use func(protocol.Refusal)) {
	r.choosing.take(account, func(next func()) {
		r.recallChoice(account, func(refusal protocol.Refusal) {
			use(refusal)
			next()
		})
	})
}

// recallChoice calls use once we have every choice that an account has had confirmed, or the ledger has refused
// to show them. The ledger is asked once in our life: the stream brings whatever is chosen afterwards.
// It waits for none that is being saved, or a customer could hold up its prompt payments by choosing again and again.
func (r *Receiver) recallChoice(account string, use func(protocol.Refusal)) {
	r.recalls.take(account, func(next func()) {
		done := func(refusal protocol.Refusal) {
			use(refusal)
			next()
		}
		if !r.ReadChoices || r.recalled[account] {
			done(protocol.OK)
			return
		}
		r.findChoice(account, 1, func(refusal protocol.Refusal) {
			if refusal == protocol.OK && r.lostChoice(account) {
				r.saveLostChoice(account, done)
			} else {
				done(refusal)
			}
		})
	})
}

// lostChoice reports whether an earlier process saw a later choice than any that we have read.
func (r *Receiver) lostChoice(account string) bool {
	return r.Remembered[account].outdates(r.choices[account], r.now)
}

// saveLostChoice has the ledger take that choice again, for the offers that come from now on.
func (r *Receiver) saveLostChoice(account string, done func(protocol.Refusal)) {
	r.saveChoice(account, r.Remembered[account].On, func(refusal protocol.Refusal) {
		if refusal == protocol.OK {
			r.settleChoice(account)
		}
		done(refusal)
	})
}

// settleChoice notes that the ledger has an account's latest choice.
func (r *Receiver) settleChoice(account string) {
	r.remember(account)
	if !r.recalled[account] && r.lacksSlots(account) {
		r.unfilled = append(r.unfilled, account)
	}
	r.recalled[account] = true
}

func (r *Receiver) lacksSlots(account string) bool {
	return r.choices[account].Number < r.Remembered[account].Number
}

// fillSlots repeats a choice after a restore, until its number is the note's. No old copy of the note can then pass for a later choice.
// A customer decides how many that takes, so nothing waits for it, and the whole wallet fills one slot at a time.
func (r *Receiver) fillSlots() {
	if r.filling || r.Stopping || len(r.unfilled) == 0 {
		return
	}
	account := r.unfilled[0]
	r.filling, r.unfilled = true, r.unfilled[1:]
	r.choosing.take(account, func(next func()) {
		r.home.Do(r.now, r.nextChoice(account, r.AutoAccepts(account)), func(reply *protocol.Reply) {
			if e, found := reply.Body.(*protocol.Escrow); found && r.learnChoice(e) && r.lacksSlots(account) {
				r.unfilled = append(r.unfilled, account) // After a refusal, the next start goes on.
			}
			r.filling = false
			next()
		})
	})
}

// findChoice looks for the last of an account's choices, in strides that double while they find one.
func (r *Receiver) findChoice(account string, stride uint64, done func(protocol.Refusal)) {
	r.home.Do(r.now, &protocol.Find{Payer: account, Key: choiceKey(r.choices[account].Number + stride)}, func(reply *protocol.Reply) {
		e, found := reply.Body.(*protocol.Escrow)
		switch {
		case found && r.learnChoice(e):
			r.findChoice(account, 2*stride, done)
		case found:
			done(protocol.Unsupported) // A later release wrote it.
		case reply.Refusal != protocol.NotFound:
			done(reply.Refusal)
		case stride > 1:
			r.findChoice(account, stride/2, done)
		default:
			if !r.lostChoice(account) {
				r.settleChoice(account)
			}
			done(protocol.OK)
		}
	})
}

// Choose saves a customer's choice for future offers, and answers once the ledger has it as the latest.
func (r *Receiver) Choose(gone customer.Gone, account string, on bool, done func(*client.Error)) {
	r.choosing.take(account, func(next func()) {
		finish := func(refusal protocol.Refusal) {
			if refusal == protocol.OK {
				done(nil)
			} else {
				done(customer.Explain(refusal, ""))
			}
			next()
		}
		if gone() { // Its customer may have chosen again since.
			finish(protocol.Unavailable)
			return
		}
		r.recallChoice(account, func(refusal protocol.Refusal) { // A lost choice must not be saved again after this one.
			if refusal != protocol.OK {
				finish(refusal)
				return
			}
			r.findChoice(account, 1, func(refusal protocol.Refusal) {
				if refusal == protocol.OK {
					r.saveChoice(account, on, finish)
				} else {
					finish(refusal)
				}
			})
		})
	})
}

// saveChoice fills the next slot even if nothing changes. An earlier process's command may still be on
// its way to that slot, and must not overrule a choice that we have confirmed.
func (r *Receiver) saveChoice(account string, on bool, done func(protocol.Refusal)) {
	r.home.Do(r.now, r.nextChoice(account, on), func(reply *protocol.Reply) {
		if reply.Refusal != protocol.OK {
			done(reply.Refusal)
			return
		}
		r.findChoice(account, 1, func(refusal protocol.Refusal) {
			if refusal == protocol.OK && r.AutoAccepts(account) != on {
				r.saveChoice(account, on, done) // Another process got there first.
			} else {
				done(refusal)
			}
		})
	})
}

// nextChoice is the command that fills an account's next slot.
func (r *Receiver) nextChoice(account string, on bool) *protocol.Void {
	last := r.choiceOf(account)
	c := choice{Number: last.Number + 1, On: on, Since: protocol.Present}
	if last.On {
		c.Since = last.Since
	}
	return &protocol.Void{Slot: protocol.Slot{Payer: account, Key: choiceKey(c.Number)}, Note: wire.Append([]byte{choiceMark}, &c)}
}

// SavePreset copies an account's preset to the ledger. It tries only the first slot, and so overrules no choice.
func (r *Receiver) SavePreset(account string, done func(protocol.Refusal)) {
	r.choosing.take(account, func(next func()) {
		finish := func(refusal protocol.Refusal) {
			done(refusal)
			next()
		}
		r.recallChoice(account, func(refusal protocol.Refusal) {
			preset := r.choiceOf(account)
			if refusal != protocol.OK || preset.Number > 0 {
				finish(refusal)
				return
			}
			r.home.Do(r.now, r.nextChoice(account, preset.On), func(reply *protocol.Reply) { finish(reply.Refusal) })
		})
	})
}

// turns are the tasks that each account has waiting, behind the one that is running.
type turns map[string][]func(next func())

// take starts a task when the account's one before it has called next.
func (t turns) take(account string, task func(next func())) {
	var next func()
	next = func() {
		rest := t[account][1:]
		if len(rest) == 0 {
			delete(t, account)
			return
		}
		t[account] = rest
		rest[0](next)
	}
	t[account] = append(t[account], task)
	if len(t[account]) == 1 {
		task(next)
	}
}

// recallAtStart reads the choice for an escrow that was held before we started. Until then our list of offers lacks it.
func (r *Receiver) recallAtStart(account string) {
	done := r.holdStart()
	r.recallChoice(account, func(protocol.Refusal) { done() })
}

// holdStart, if it is called before CaughtUp, keeps Recalled false until done is.
func (r *Receiver) holdStart() (done func()) {
	if r.rebuilt {
		return func() {}
	}
	r.recalling++
	return func() { r.recalling-- }
}

// Recalled reports whether no escrow that came before CaughtUp still waits for its receiver's choice, or for its record.
func (r *Receiver) Recalled() bool { return r.recalling == 0 }
