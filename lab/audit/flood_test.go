package audit

import (
	"strings"
	"testing"

	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// flood adds a flood of one kind of traffic, with all its evidence.
func (s *story) flood(attacker, how string, from, to int) *history.Fault {
	s.suffer("flood", from, to, attacker, "")
	e, f := &s.events[len(s.events)-1], &s.faults[len(s.faults)-1]
	e.AtMS, e.ForMS, e.How = workload.Millis(from), new(workload.Millis(to-from)), []string{how}
	f.Evidence = map[string]int64{how + ".messages": 1, how + ".bytes": 1, how + ".refused.busy": 1}
	return f
}

// own copies the hops of a row, as a payment of L00:9's that no row ordered.
func own(s *story, row int) (hops []*escrow) {
	slot := protocol.Slot{Payer: "9", Key: protocol.KeyOf("own")}
	for n := range 3 {
		e := *s.hop(row, n)
		e.row, e.Slot, e.ID = history.NoRow, slot, slot.On(e.ledger)
		e.Terms.Details[0]++
		s.settle(&e, e.State)
		s.escrows, hops, slot = append(s.escrows, &e), append(hops, &e), e.ID.Onward(e.Payee)
	}
	return hops
}

func refundAt(s *story, ms int) {
	s.marks, s.hop(declinedRow, 1).SettledAt = `"refund_ms": 500`, at(ms) // The deadline is at 4000.
}

func init() {
	add := func(name, want string, doctor func(*story)) {
		doctorings = append(doctorings, doctoring{name, want, doctor})
	}
	add("a refund comes at the last moment", "", func(s *story) { refundAt(s, 4500) })
	add("a refund is late", "refund_late", func(s *story) { refundAt(s, 4501) })
	add("a refund is late while another floods", "refund_late", func(s *story) { refundAt(s, 4501); s.flood("L00:9", "quotes", 0, 9000) })
	add("a refund is late while a notary floods", "refund_late", func(s *story) { refundAt(s, 4501); s.flood("N00", "votes", 0, 9000) })
	add("a refund is late while its sender floods", "", func(s *story) { refundAt(s, 4501); s.flood("L00:2", "quotes", 0, 9000) })
	add("a refund is late, and then its connector floods", "refund_late", func(s *story) { refundAt(s, 4501); s.flood("C000", "reads", 4001, 9000) })

	add("a customer floods with its own money", "", func(s *story) { own(s, declinedRow); s.flood("L00:9", "dust", 0, 9000) })
	add("a customer floods with another's money", "stray_escrow", func(s *story) { own(s, declinedRow); s.flood("L00:8", "quotes", 0, 9000) })
	add("a customer's money is locked before it floods", "stray_escrow", func(s *story) { own(s, declinedRow); s.flood("L00:9", "quotes", 3000, 9000) })
	add("an attacker's payment stays locked", "held_too_long", func(s *story) {
		s.settle(own(s, declinedRow)[1], protocol.Prepared)
		s.flood("L00:9", "dust", 0, 9000)
	})
	add("a theft fails", "", func(s *story) { own(s, universalRow); s.flood("L00/wallet", "theft", 0, 9000) })
	add("a theft succeeds", "connector_lost", func(s *story) {
		s.settle(own(s, universalRow)[0], protocol.Refunded)
		s.flood("L00/wallet", "theft", 0, 9000)
	})
	add("a connector misses a claim while another floods", "connector_lost", func(s *story) { missClaim(s); s.flood("C001", "reads", 0, 9000) })

	add("a flood sends nothing", "attack_missed", func(s *story) { s.flood("C000", "reads", 0, 9000).Evidence["reads.bytes"] = 0 })
	add("a flood gets no answer", "attack_missed", func(s *story) { s.flood("C000", "reads", 0, 9000).Evidence["reads.refused.busy"] = 0 })
	add("a flood leaves out some traffic", "attack_missed", func(s *story) { s.flood("C000", "reads", 0, 9000); s.events[0].How = nil })
	add("a flood is cut short", "attack_missed", func(s *story) { s.flood("C000", "reads", 0, 9000).To = at(8000) })
	add("no ledger has the dust", "attack_missed", func(s *story) { s.flood("L00:9", "dust", 0, 9000) })
	add("a thief never claims", "attack_missed", func(s *story) { own(s, declinedRow); s.flood("L00/wallet", "theft", 0, 9000) })
	add("a notary floods from outside the committee", "attack_missed", func(s *story) { s.flood("N04", "votes", 0, 9000) })
}

func TestAMarkOfBystandersLeavesOutOnlyTheAttackersOwn(t *testing.T) {
	// The universal row, from L00:1 to L02:1, is open from 1,000 to 1,200 ms, and is the only slow one.
	for attacker, met := range map[string]bool{
		"L00:1": true, "L02:1": true, "L00/wallet": true, "L02/wallet": true, "C001": true,
		"L00:9": false, "L01/wallet": false, "N00": false,
	} {
		for from, overlaps := range map[int]bool{1100: true, 1201: false} {
			s := honest(t)
			s.hop(universalRow, 1).SettledAt = at(1200)
			s.marks = `"marks": [{"class": "good", "outcome": "paid", "bystanders": true, "within_ms": 199, "min_percent": 100}]`
			s.flood(attacker, map[bool]string{true: "quotes", false: "reads"}[strings.Contains(attacker, ":")], from, 2500)
			if result := s.audit(); result.Passed != (met && overlaps) || result.Breaches > 0 {
				t.Errorf("%s floods from %d ms: passed is %v, with %+v and %+v", attacker, from, result.Passed, result.Marks[0], result.Breached)
			}
		}
	}
}

func TestAMarkWithNoBystandersIsMissed(t *testing.T) {
	s := honest(t)
	s.marks = `"marks": [{"class": "good", "outcome": "paid", "bystanders": true, "min_percent": 100}]`
	s.flood("C000", "reads", 0, 9000)
	if result := s.audit(); result.Passed || result.Breaches > 0 {
		t.Errorf("passed is %v, with %+v", result.Passed, result.Breached)
	}
}
