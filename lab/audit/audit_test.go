package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/history"
	"example.com/relay/protocol"
)

// Each doctoring lists exactly what the audit must find. A "?" marks a warning.
type doctoring struct {
	name, want string
	doctor     func(*story)
}

var doctorings = []doctoring{
	{"nothing", "", func(*story) {}},

	// Hops that lock in parallel.
	{"hops lock out of order", "", func(s *story) {
		s.lockEarly(atomicRow)
		s.hop(atomicRow, 2).PreparedAt = at(5)
	}},
	{"the hop before an early escrow never comes", "", func(s *story) { s.lockEarly(declinedRow, 1); s.neverOffered(declinedRow) }},
	{"the sender's escrow never comes", "", func(s *story) { s.lockEarly(declinedRow, 0); s.neverOffered(declinedRow) }},
	{"an offer is made with a hop missing", "false_offer", func(s *story) { s.lockEarly(declinedRow, 1) }},
	{"an unbacked escrow executes", "connector_lost false_offer bad_route", func(s *story) { s.lockEarly(atomicRow, 1) }},
	{"an unbacked escrow is held too long", "held_too_long", func(s *story) {
		s.lockEarly(declinedRow, 0)
		s.neverOffered(declinedRow)
		s.hop(declinedRow, 2).SettledAt = at(9000)
	}},
	{"a payment that was locked early is called refused", "refused_but_locked", func(s *story) {
		s.lockEarly(declinedRow, 0)
		s.neverOffered(declinedRow)
		s.news(declinedRow, false).State = client.Refused
	}},

	// Rule 1.
	{"one replica is out of reach", "?replica_unread", func(s *story) {
		s.replicas = func(_ string, r []history.Replica) { r[0].Error = "down" }
	}},
	{"one replica is out of reach, and another disagrees", "no_majority replicas_disagree ?replica_unread", func(s *story) {
		s.replicas = func(_ string, r []history.Replica) { r[0].Error = "down"; r[2].Escrows[0]++ }
	}},
	{"a replica has other escrows", "replicas_disagree", func(s *story) {
		s.replicas = func(_ string, r []history.Replica) { r[1].Escrows[0]++ }
	}},
	{"a replica has other balances", "replicas_disagree", func(s *story) {
		s.replicas = func(_ string, r []history.Replica) { r[2].Balances[0]++ }
	}},
	{"a replica has issued money", "not_conserved", func(s *story) {
		s.replicas = func(_ string, r []history.Replica) { r[1].Issued++; r[1].Available++ }
	}},
	{"money moves with no escrow", "not_conserved", func(s *story) {
		s.balances = func(ledger string, b map[string]*history.Balance) {
			if ledger == "L01" {
				b["C000"].Available++
				b["C001"].Available--
			}
		}
	}},
	{"a payer's balance is left out", "not_conserved", func(s *story) {
		s.balances = func(_ string, b map[string]*history.Balance) { delete(b, "0") }
	}},
	{"a stranger has money", "not_conserved", func(s *story) {
		s.balances = func(_ string, b map[string]*history.Balance) { b["x"] = &history.Balance{Account: "x", Available: 1} }
	}},
	{"a connector overdraws for a moment", "negative_balance", func(s *story) {
		s.network.Connectors[1].Accounts["L02"] = 399 // Enough for the three that were paid.
		s.hop(declinedRow, 2).SettledAt = at(3100)
	}},
	{"an escrow is listed twice", "bad_record not_conserved commit_lost", func(s *story) { s.escrows = append(s.escrows, s.hop(atomicRow, 1)) }},
	{"an escrow that was shown is gone", "commit_lost", func(s *story) {
		s.shown = func(_ string, shown []history.Shown) []history.Shown { return append(shown, history.Shown{At: at(1)}) }
	}},
	{"an escrow that was shown refunded has executed", "commit_lost", func(s *story) {
		s.shown = func(ledger string, shown []history.Shown) []history.Shown {
			if ledger == "L01" {
				shown[0].State = protocol.Refunded
			}
			return shown
		}
	}},
	{"an escrow was shown with another amount", "commit_lost", func(s *story) {
		s.shown = func(ledger string, shown []history.Shown) []history.Shown {
			if ledger == "L01" {
				shown[0].Amount++
			}
			return shown
		}
	}},
	{"a replica throws its disk away after a power cut", "disk_discarded", func(s *story) {
		s.suffer("kill", 0, 1, "L00/0", "")
		s.faults[0].Evidence = map[string]int64{history.DisksDiscarded: 1}
	}},
	{"a customer's money is locked unasked", "stray_escrow", func(s *story) { stray(s, 0) }},
	{"a cheat locks its own money", "", func(s *story) { stray(s, 1); s.misbehave("C000", 0, 9000) }},
	{"a cheat's own money stays locked", "held_too_long", func(s *story) {
		s.settle(stray(s, 1), protocol.Prepared)
		s.misbehave("C000", 0, 9000)
	}},

	// Rule 2.
	{"the sender does not trust a member", "invalid_committee", func(s *story) { s.network.Ledgers[0].Trust = "east" }},
	{"the receiver does not trust a member", "invalid_committee", func(s *story) { s.network.Ledgers[2].Trust = "east" }},
	{"a connector does not trust a member", "invalid_committee", func(s *story) { s.network.Connectors[1].Trust = "east" }},
	{"the committee is too small", "invalid_committee", func(s *story) {
		trust := s.network.Trust["west"]
		trust.F = 2
		s.network.Trust["west"] = trust
	}},
	{"a refund has no certificate", "bad_certificate", func(s *story) { s.hop(declinedRow, 1).Certificate = nil }},
	{"a certificate is a vote short", "bad_certificate", func(s *story) {
		seal := &s.hop(atomicRow, 1).Certificate.Seal
		seal.Votes = seal.Votes[1:]
	}},
	{"a vote is forged", "bad_certificate", func(s *story) { s.hop(atomicRow, 1).Certificate.Seal.Votes[2].Signature[0]++ }},
	{"a certificate is replayed", "bad_certificate", func(s *story) { s.hop(atomicRow, 1).Certificate = s.hop(autoRow, 1).Certificate }},
	{"the committee gives both verdicts", "mixed_outcome connector_lost", func(s *story) { s.settle(s.hop(atomicRow, 1), protocol.Refunded) }},
	{"no receipt in atomic mode", "receipt_missing charged_without_receipt", func(s *story) { s.news(atomicRow, false).Receipt = nil }},
	{"a receipt, and nothing paid", "receipt_unearned told_wrong timely_unpaid", func(s *story) {
		for n := range 3 {
			s.settle(s.hop(atomicRow, n), protocol.Refunded)
		}
	}},
	{"a signature within the clocks' error counts", "", func(s *story) { s.redo(attempt{row: atomicRow, mode: protocol.Atomic, wait: 2010}) }},
	{"a late signature counts", "executed_late", func(s *story) { s.redo(attempt{row: atomicRow, mode: protocol.Atomic, wait: 2011}) }},
	{"an expired escrow executes", "executed_late", func(s *story) { s.hop(universalRow, 2).SettledAt = s.hop(universalRow, 2).Expiry }},

	// Rule 3.
	{"a connector is paid one unit under its price", "connector_lost", func(s *story) { s.hop(atomicRow, 0).Amount-- }},
	{"a price is rounded down", "connector_lost", func(s *story) { s.network.Connectors[1].Pairs[0].Rate = []uint64{1101, 1000} }},
	{"a connector misses its claim", "connector_lost", missClaim},
	{"a cheat misses its claim", "", func(s *story) { missClaim(s); s.misbehave("C000", 1020, 1030) }},
	{"it had cheated only earlier", "connector_lost", func(s *story) { missClaim(s); s.misbehave("C000", 0, 999) }},
	{"it cheated only later", "connector_lost", func(s *story) { missClaim(s); s.misbehave("C000", 1051, 9000) }},
	{"it was another that cheated", "connector_lost", func(s *story) { missClaim(s); s.misbehave("C001", 0, 9000) }},
	{"a claim is missed in an excused window", "?connector_lost", func(s *story) { missClaim(s); s.marks = `"excused": [[1060, 1500]]` }},
	{"the window came after", "connector_lost", func(s *story) { missClaim(s); s.marks = `"excused": [[1071, 1500]]` }},
	{"no window excuses atomic mode", "connector_lost", func(s *story) { s.hop(atomicRow, 0).Amount--; s.marks = `"excused": [[0, 9000]]` }},
	{"the sender is overcharged", "over_max_cost", func(s *story) { s.hop(atomicRow, 0).Amount++ }},
	{"no receipt in universal mode", "charged_without_receipt", func(s *story) { s.news(universalRow, false).Receipt = nil }},
	{"the sender pays and the receiver does not get it", "charged_for_nothing timely_unpaid", dropLastHop},
	{"the receiver had signed too late", "", func(s *story) {
		s.editRow(universalRow, "accept,0", "accept,2500")
		s.redo(attempt{row: universalRow, mode: protocol.Universal, wait: 2500})
		dropLastHop(s)
	}},

	// Rule 4.
	{"the receiver is short-changed", "wrong_amount false_offer", func(s *story) { s.hop(atomicRow, 2).Amount-- }},
	{"a second attempt delivers again", "paid_twice", func(s *story) {
		s.settle(s.hop(universalRow, 0), protocol.Refunded)
		s.misbehave("C000", 0, 1100)
		s.pay(attempt{row: universalRow, number: 1, mode: protocol.Universal, begins: 500})
	}},
	{"both attempts charge", "paid_twice attempts_overlap over_max_cost", func(s *story) {
		s.pay(attempt{row: atomicRow, number: 1, mode: protocol.Atomic, begins: 500})
	}},
	{"a route is impossibly short", "bad_route", func(s *story) { s.editRow(atomicRow, "good,3", "good,4") }},
	{"a payment with no valid route is made", "bad_route", func(s *story) { s.editRow(atomicRow, "good,3", "good,0") }},
	{"a connector trades a pair that it lacks", "bad_route", func(s *story) { s.network.Connectors[1].Pairs = nil }},
	{"the wallet signs before the receiver", "paid_unsigned", func(s *story) { s.find(atomicRow, history.Accept).At = at(51) }},
	{"the receiver never signed", "paid_unsigned", func(s *story) { s.find(universalRow, history.Accept).Kind = history.Rejected }},
	{"an escrow executes on a forged signature", "bad_signature", func(s *story) { s.hop(universalRow, 0).Acceptance.Signature[40]++ }},

	// Rule 5.
	{"an escrow settles at the last moment", "", func(s *story) { s.hop(declinedRow, 1).SettledAt = at(5000) }},
	{"an escrow settles late", "held_too_long", func(s *story) { s.hop(declinedRow, 1).SettledAt = at(5001) }},
	{"an escrow never settles", "held_too_long", func(s *story) { s.settle(s.hop(declinedRow, 1), protocol.Prepared) }},
	{"a connector's incoming escrow is still held", "held_too_long", func(s *story) { s.settle(s.hop(atomicRow, 1), protocol.Prepared) }},
	{"and is too small", "held_too_long connector_lost", func(s *story) { s.settle(s.hop(atomicRow, 1), protocol.Prepared); s.hop(atomicRow, 1).Amount-- }},
	{"it is still held, and has expired", "held_too_long connector_lost", func(s *story) { s.settle(s.hop(universalRow, 1), protocol.Prepared) }},
	{"the receiver's escrow is still held", "held_too_long", func(s *story) {
		s.settle(s.hop(atomicRow, 2), protocol.Prepared)
		s.news(atomicRow, true).State = client.Pending
	}},
	{"the sender's escrow is still held", "held_too_long unanswered", func(s *story) {
		s.settle(s.hop(atomicRow, 0), protocol.Prepared)
		*s.news(atomicRow, false) = client.Payment{State: client.Pending}
	}},
	{"a window gives more time", "", func(s *story) { s.hop(declinedRow, 1).SettledAt, s.marks = at(8000), `"excused": [[4500, 7000]]` }},
	{"but only so much", "held_too_long", func(s *story) { s.hop(declinedRow, 1).SettledAt, s.marks = at(8001), `"excused": [[4500, 7000]]` }},
	{"and not if it was overdue before", "held_too_long", func(s *story) { s.hop(declinedRow, 1).SettledAt, s.marks = at(6000), `"excused": [[5500, 7000]]` }},

	// Rule 6. The atomic row's offer comes at 40 ms and its deadline at 2000; lost has it signed at 1000.
	{"a timely signature is not paid", "timely_unpaid", func(s *story) { lost(s) }},
	{"nor in universal mode", "timely_unpaid", func(s *story) { unpaid(s, universalRow, protocol.Universal, 0) }},
	{"it is paid at a second attempt", "", func(s *story) {
		unpaid(s, atomicRow, protocol.Atomic, 0)
		s.news(atomicRow, false).State = client.Pending
		s.pay(attempt{row: atomicRow, number: 1, mode: protocol.Atomic, begins: 500})
	}},
	{"it was 500 ms early", "timely_unpaid", func(s *story) { unpaid(s, atomicRow, protocol.Atomic, 1460) }},
	{"it was 499 ms early", "", func(s *story) { unpaid(s, atomicRow, protocol.Atomic, 1461) }},
	{"it was just early enough for the bounds", "timely_unpaid", func(s *story) {
		s.network.Bounds = local.Bounds{MessageMS: 200, SkewMS: 50, CommitMS: 100, DownMS: 300}
		unpaid(s, atomicRow, protocol.Atomic, 1360)
	}},
	{"it was not early enough for the bounds", "", func(s *story) {
		s.network.Bounds = local.Bounds{MessageMS: 200, SkewMS: 50, CommitMS: 100}
		unpaid(s, atomicRow, protocol.Atomic, 1361)
	}},
	{"a slow wallet kept the signature waiting", "timely_unpaid", func(s *story) { lost(s).find(atomicRow, history.Accept).At = at(1999) }},
	{"the payment was open in an excused window", "", func(s *story) { lost(s).marks = `"excused": [[10, 20]]` }},
	{"it had closed before the window", "timely_unpaid", func(s *story) { lost(s).marks = `"excused": [[1031, 5000]]` }},
	{"the wallet was down at the signing", "", func(s *story) { lost(s).suffer("kill", 0, 1000, "L02/wallet", "") }},
	{"the wallet was paused at the deadline", "", func(s *story) { lost(s).suffer("pause", 2000, 2100, "L02/wallet", "") }},
	{"its machine lost power", "", func(s *story) { lost(s).sufferOutside("kill", "L02/wallet") }},
	{"another machine did", "timely_unpaid", func(s *story) { lost(s).sufferOutside("kill", "L00/wallet N00") }},
	{"a cheat is said to be from outside", "driver_strayed", func(s *story) { s.sufferOutside("misbehave", "N00") }},
	{"the wallet was back before the signing", "timely_unpaid", func(s *story) { lost(s).suffer("kill", 0, 999, "L02/wallet", "") }},
	{"the wallet went after the deadline", "timely_unpaid", func(s *story) { lost(s).suffer("kill", 2001, 9000, "L02/wallet", "") }},
	{"all but that wallet were down", "timely_unpaid", func(s *story) { lost(s).suffer("kill", 0, 9000, "L00/wallet L02/0 C001 N00", "") }},
	{"the wallet was only slow", "timely_unpaid", func(s *story) { lost(s).suffer("delay", 0, 9000, "L02/wallet", "") }},
	{"a notary and a connector cheated", "timely_unpaid", func(s *story) { lost(s).suffer("misbehave", 0, 9000, "N00 C001", "") }},
	{"the wallet was cut off", "", func(s *story) { lost(s).suffer("partition", 1500, 1600, "L02/wallet", "") }},
	{"its site was cut off", "", func(s *story) { lost(s).suffer("partition", 1500, 1600, "L02/wallet L02/0 N00 N01 N02", "") }},
	{"it was cut off from its ledger", "", func(s *story) { lost(s).suffer("partition", 0, 9000, "L02/0 L02/1 L02/2", "L02/wallet") }},
	{"it was cut off from one replica", "timely_unpaid", func(s *story) { lost(s).suffer("partition", 0, 9000, "L02/0", "") }},
	{"it was cut off from connectors", "timely_unpaid", func(s *story) { lost(s).suffer("partition", 0, 9000, "L02/wallet", "C000 C001") }},
	{"it was cut off from half of the committee", "timely_unpaid", func(s *story) { lost(s).suffer("partition", 0, 9000, "L02/wallet", "N00 N01") }},
	{"two cuts left it one notary", "", func(s *story) {
		lost(s).suffer("partition", 0, 1500, "L02/wallet", "N00 N01")
		s.suffer("partition", 1500, 9000, "N02", "")
	}},
	{"the two cuts came by turns", "timely_unpaid", func(s *story) {
		lost(s).suffer("partition", 0, 1499, "L02/wallet", "N00 N01")
		s.suffer("partition", 1500, 9000, "N02", "")
	}},

	// Rule 7. The story's expiries are 1000 ms apart.
	{"the gaps are just enough", "", func(s *story) {
		s.network.Bounds = local.Bounds{MessageMS: 100, CommitMS: 200, SkewMS: 50, DownMS: 300}
	}},
	{"the gaps are 1 ms short", "short_gap", func(s *story) {
		s.network.Bounds = local.Bounds{MessageMS: 100, CommitMS: 200, SkewMS: 50, DownMS: 301}
	}},
	{"an expiry rises", "short_gap", riseExpiry},
	{"an expiry stays level on a perfect network", "short_gap", func(s *story) {
		s.network.Bounds, s.hop(universalRow, 2).Expiry = local.Bounds{}, s.hop(universalRow, 1).Expiry
	}},
	{"it rises at a cheat", "", func(s *story) { riseExpiry(s); s.misbehave("C001", 0, 9000) }},
	{"it rises after a cheat", "short_gap", func(s *story) { riseExpiry(s); s.misbehave("C000", 0, 9000) }},
	{"it rises in an excused window", "short_gap", func(s *story) { riseExpiry(s); s.marks = `"excused": [[0, 9000]]` }},
	{"told refused, but money was locked", "refused_but_locked", func(s *story) { s.news(declinedRow, false).State = client.Refused }},
	{"told busy, but money was locked", "refused_but_locked", func(s *story) {
		s.say(2500, history.Exchange{Kind: history.Refused, Row: declinedRow})
		s.marks = `"excused": [[0, 9000]]`
	}},
	{"never told", "unanswered", func(s *story) { s.news(refusedRow, false).State = client.Pending }},
	{"told only when every payment is overdue", "answered_late", func(s *story) { s.find(refusedRow, history.Event).At = at(9001) }},
	{"charged, and never told", "unanswered receipt_missing charged_without_receipt", func(s *story) { *s.news(atomicRow, false) = client.Payment{State: client.Pending} }},
	{"never told, whatever went wrong", "unanswered", func(s *story) {
		s.news(declinedRow, false).State, s.marks = client.Pending, `"excused": [[0, 9000]]`
		s.suffer("kill", 0, 9000, "L00/wallet", "")
	}},

	// What was asked and told.
	{"the deadline is moved", "wrong_terms", func(s *story) {
		s.redo(attempt{row: atomicRow, mode: protocol.Atomic, terms: func(t *protocol.Terms) { t.Deadline++ }})
	}},
	{"the terms name another receiver's key", "wrong_terms", func(s *story) {
		s.redo(attempt{row: declinedRow, mode: protocol.Atomic, declined: true, terms: func(t *protocol.Terms) { t.Receiver = key("C000").Public().Key() }})
	}},
	{"atomic falls back to universal", "wrong_terms", func(s *story) {
		s.redo(attempt{row: atomicRow, mode: protocol.Universal})
		s.find(atomicRow, history.Order).Order.Mode = client.Atomic
	}},
	{"an honest connector changes the terms", "wrong_terms", tamper},
	{"a cheat changes the terms", "", func(s *story) { tamper(s); s.misbehave("C000", 0, 9000) }},
	{"the mode is not the one quoted", "mode_untold", func(s *story) { s.find(autoRow, history.Quoted).Quote.Mode = client.Universal }},
	{"the mode is told too late", "mode_untold", func(s *story) { s.find(autoRow, history.Quoted).At = at(3011) }},
	{"the last hop expires before the deadline", "short_expiry", func(s *story) { s.hop(universalRow, 2).Expiry = at(2999) }},
	{"a second attempt starts too soon", "attempts_overlap", func(s *story) {
		s.pay(attempt{row: declinedRow, number: 1, mode: protocol.Atomic, begins: 30, declined: true})
	}},
	{"a receipt is another payment's", "bad_receipt charged_without_receipt", func(s *story) {
		s.news(universalRow, false).Receipt = s.news(atomicRow, false).Receipt
	}},
	{"a receipt's signature is forged", "bad_receipt charged_without_receipt", func(s *story) {
		s.editReceipt(universalRow, func(r *protocol.Receipt) { r.Acceptance.Signature[40]++ })
	}},
	{"a receipt is a bare signature", "bad_receipt receipt_missing charged_without_receipt", func(s *story) {
		s.editReceipt(atomicRow, func(r *protocol.Receipt) { r.Certificate = nil })
	}},
	{"a receipt's seal is forged", "bad_receipt receipt_missing charged_without_receipt", func(s *story) {
		s.editReceipt(atomicRow, func(r *protocol.Receipt) { r.Certificate.Seal.Votes[0].Signature[0]++ })
	}},
	{"an offer has no escrow", "false_offer", func(s *story) { s.escrows = slices.DeleteFunc(s.escrows, is(s.hop(declinedRow, 2))) }},
	{"told refunded, but charged", "told_wrong", func(s *story) { s.tell(9000, atomicRow, client.Payment{State: client.Refunded}) }},
	{"told busy, but charged", "told_wrong refused_but_locked", func(s *story) { s.say(5, history.Exchange{Kind: history.Refused, Row: atomicRow}) }},
	{"told paid, but refunded", "told_wrong", func(s *story) { s.news(declinedRow, false).State = client.Paid }},
	{"the receiver is told paid, but was not", "told_wrong", func(s *story) { s.news(declinedRow, true).State = client.Paid }},

	// The driver itself.
	{"an order goes early", "driver_strayed", func(s *story) { s.find(universalRow, history.Order).At-- }},
	{"an order allows more than its row", "driver_strayed", func(s *story) { s.find(universalRow, history.Order).Order.MaxCost++ }},
	{"a receiver does not wait", "driver_strayed", func(s *story) { s.find(autoRow, history.Accept).At-- }},
	{"a cheat is made up", "driver_strayed", func(s *story) { s.misbehave("C000", 0, 1); s.events = nil }},
	{"an event is skipped", "event_missed", func(s *story) { s.misbehave("C000", 0, 1); s.faults = nil }},
}

func is(e *escrow) func(*escrow) bool { return func(other *escrow) bool { return e == other } }

// stray copies a refunded escrow into a slot that no row leads to.
func stray(s *story, hop int) *escrow {
	e := *s.hop(declinedRow, hop)
	e.Key[0]++
	e.ID = e.Slot.On(e.ledger)
	s.escrows = append(s.escrows, &e)
	return &e
}

func missClaim(s *story) {
	s.settle(s.hop(universalRow, 0), protocol.Refunded)
	*s.news(universalRow, false) = client.Payment{State: client.Refunded}
}

func dropLastHop(s *story) {
	s.settle(s.hop(universalRow, 2), protocol.Refunded)
	s.news(universalRow, true).State = client.Refunded
}

// unpaid has a row's receiver sign some ms after the offer, and every hop refund.
func unpaid(s *story, row int, mode protocol.Mode, wait int) {
	s.editRow(row, "accept,0", fmt.Sprint("accept,", wait))
	s.redo(attempt{row: row, mode: mode, wait: wait, declined: true})
	s.find(row, history.Decline).Kind = history.Accept
}

func lost(s *story) *story {
	unpaid(s, atomicRow, protocol.Atomic, 960)
	return s
}

func riseExpiry(s *story) { s.hop(universalRow, 2).Expiry = s.hop(universalRow, 1).Expiry + 1 }

// tamper has C000 change the deadline, and C001 go no further.
func tamper(s *story) {
	s.escrows = slices.DeleteFunc(s.escrows, is(s.hop(declinedRow, 2)))
	s.exchanges = slices.DeleteFunc(s.exchanges, func(x *history.Exchange) bool {
		return x.Row == declinedRow && (x.Offer != "" || x.Event != nil && x.Event.Payment.Incoming)
	})
	s.hop(declinedRow, 1).Terms.Deadline--
	s.settle(s.hop(declinedRow, 1), protocol.Refunded)
}

func TestDoctoredHistories(t *testing.T) {
	for _, d := range doctorings {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			s := honest(t)
			s.marks = `"marks": []`
			d.doctor(s)
			result := s.audit()
			var found []string
			for _, f := range result.Breached {
				found = append(found, string(f.Check))
			}
			breached := len(found) > 0
			for _, f := range result.Warnings {
				found = append(found, "?"+string(f.Check))
			}
			want := strings.Fields(d.want)
			if slices.Sort(found); !slices.Equal(found, slices.Sorted(slices.Values(want))) || result.Passed == breached {
				result.Explain(t.Output())
				t.Errorf("passed is %v with %v; want %v", result.Passed, found, want)
			}
		})
	}
}

func TestEveryCheckIsDoctoredAndDocumented(t *testing.T) {
	source, _ := os.ReadFile("checks.go")
	guide, _ := os.ReadFile("README.md")
	var doctored []string
	for _, d := range doctorings {
		doctored = append(doctored, strings.Fields(strings.ReplaceAll(d.want, "?", ""))...)
	}
	checks := regexp.MustCompile(`Check = "(\w+)"`).FindAllStringSubmatch(string(source), -1)
	if len(checks) == 0 {
		t.Fatal("found no checks")
	}
	for _, check := range checks {
		if !slices.Contains(doctored, check[1]) || !strings.Contains(string(guide), "`"+check[1]+"`") {
			t.Errorf("%s needs a doctored history, and a place in README.md", check[1])
		}
	}
}

func TestOutcomesAndLatency(t *testing.T) {
	s := honest(t)
	s.hop(universalRow, 1).SettledAt = at(1200) // The slowest hop counts, though the receipt came sooner.
	result, err := Audit(s.write(true).Path)
	s.check(err)
	if want := (Tally{Payments: 5, Paid: 3, Refused: 1, Refunded: 1, P50MS: 70, P99MS: 200, MaxMS: 200}); result.Tally != want || !result.Passed {
		t.Errorf("got %+v, want %+v", result.Tally, want)
	}
	if slow := result.Series[autoRow]; slow.MaxMS != 70 {
		t.Errorf("the receiver's wait is not taken off: %+v", slow)
	}
	if result.Failures["declined"] != 1 || result.Failures["no_committee"] != 1 {
		t.Errorf("the failures are %v", result.Failures)
	}

	s = honest(t)
	s.editRow(atomicRow, "accept,0", "deadline,-1000")
	s.redo(attempt{row: atomicRow, mode: protocol.Atomic, wait: 965}) // 5 ms after it was due.
	missClaim(s)
	if result := s.audit(); result.Series[atomicRow].MaxMS != 75 || result.Split != 1 {
		t.Errorf("got %+v", result.Series)
	}
}

func TestPhasesAddUpAndNameTheSlowLedger(t *testing.T) {
	s := honest(t)
	s.hop(universalRow, 1).SettledAt = at(1200)
	got := s.audit().Timing
	var typical, slowest []float64
	for _, p := range got.Phases {
		typical, slowest = append(typical, p.TypicalMS), append(slowest, p.SlowestMS)
	}
	if !slices.Equal(typical, []float64{10, 20, 10, 10, 20, 0}) || !slices.Equal(slowest, []float64{10, 20, 10, 10, 150, 0}) {
		t.Errorf("the phases took %v and %v", typical, slowest)
	}
	if !slices.Equal(got.Holdups, []Place{{"settle", "L01", 100}}) || got.Slowest != (Group{Hops: 3}) {
		t.Errorf("got %+v", got)
	}
}

func TestMarks(t *testing.T) {
	// The good rows start at 0, 1 and 3 s, and take 70, 200 and 70 ms. The second is universal.
	for mark, met := range map[string]bool{
		`"class": "good", "outcome": "paid", "min_percent": 100`:                                                  true,
		`"class": "good", "outcome": "paid", "max_percent": 99.9`:                                                 false,
		`"class": "good", "outcome": "paid-atomic", "min_percent": 66.66`:                                         true,
		`"class": "good", "outcome": "paid-atomic", "min_percent": 66.67`:                                         false,
		`"class": "good", "outcome": "paid", "within_ms": 200, "min_percent": 100`:                                true,
		`"class": "good", "outcome": "paid", "within_ms": 199, "min_percent": 100`:                                false,
		`"class": "good", "outcome": "paid", "within_ms": 199, "min_percent": 100, "to_ms": 1000`:                 true,
		`"class": "good", "outcome": "paid", "within_ms": 199, "min_percent": 100, "from_ms": 1000`:               false,
		`"class": "good", "outcome": "paid", "within_ms": 199, "min_percent": 100, "from_ms": 1001`:               true,
		`"class": "good", "outcome": "paid", "within_ms": 199, "min_percent": 50, "every_ms": 1001`:               true,
		`"class": "good", "outcome": "paid", "within_ms": 199, "min_percent": 50, "every_ms": 1000`:               false,
		`"class": "good", "outcome": "paid", "within_ms": 199, "min_percent": 50, "every_ms": 3000, "from_ms": 1`: true,
		`"class": "bad", "outcome": "refused", "min_percent": 50, "max_percent": 50`:                              true,
		`"class": "bad", "outcome": "refunded", "min_percent": 51`:                                                false,
		`"class": "bad", "outcome": "paid", "max_percent": 0`:                                                     true,
		`"class": "nobody", "outcome": "paid", "min_percent": 100`:                                                true,
	} {
		s := honest(t)
		s.hop(universalRow, 1).SettledAt, s.marks = at(1200), `"marks": [{`+mark+`}]`
		if result := s.audit(); result.Passed != met || result.Breaches > 0 {
			t.Errorf("%s: passed is %v, with %+v", mark, result.Passed, result.Marks[0])
		}
	}
}

func TestDamagedHistoriesAreErrors(t *testing.T) {
	for _, name := range []string{history.RunFile, history.SealsFile, history.WalletFile("L02"), history.EscrowsFile("L01"), history.ShownFile("L00")} {
		folder := honest(t).write(false).Path
		path := filepath.Join(folder, name)
		if err := os.Truncate(path, 20); err != nil {
			t.Fatal(err)
		}
		if _, err := Audit(folder); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("with %s cut short: %v", name, err)
		}
		os.Remove(path)
		if _, err := Audit(folder); err == nil {
			t.Errorf("%s is not missed", name)
		}
	}
}
