package main

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"example.com/relay/internal/lab/workload"
	"example.com/relay/internal/protocol"
)

const asIs = "as-is"

// A scenario runs from begin to end on the four busiest corridors, unless it says
// otherwise. Only the payments that start meanwhile are scored.
const begin, end workload.Millis = 60_000, 90_000

var scenarios = map[string]func(s *script){
	asIs:    func(*script) {},
	"peace": func(*script) {},

	// Griefers that know the policy.
	"fresh":      func(s *script) { s.grief(4, 10_000, s.strangers) },
	"fresh-long": func(s *script) { s.grief(4, 30_000, s.strangers) },
	"fresh-3s":   func(s *script) { s.grief(4, 3_000, s.strangers) },
	"fresh-wide": func(s *script) { s.grief(12, 15_000, s.strangers); s.grief(12, 60_000, s.strangers) },
	"whale": func(s *script) { // Large payments that may find a corridor idle, then small ones to mop up.
		s.grief(4, 10_000, func(p *payment) {
			s.strangers(p)
			if p.StartMS < begin+200 || s.random.IntN(4) == 0 {
				p.Amount, p.MaxCost = 60*p.Amount, 60*p.MaxCost
			}
		})
	},
	"hundred": func(s *script) { s.grief(4, 10_000, s.gang(100)) },
	"last-moment": func(s *script) {
		s.grief(4, 10_000, func(p *payment) { s.gang(20)(p); p.Action, p.ActionMS = workload.AtDeadline, -500 })
	},
	"sleeper": func(s *script) { // Earns a record by paying its own accounts to and fro, then spends it.
		s.stream(4, 0, begin, 10_000, 0.5, func(p *payment) { p.hostile = true; s.gang(20)(p); p.Action = workload.Accept })
		s.grief(4, 10_000, s.gang(20))
	},
	"sink": func(s *script) { // Honest senders pay receivers that never answer, and then comes a siege.
		for _, p := range s.payments {
			if p.StartMS < begin && s.random.IntN(4) == 0 {
				p.Receiver.Number, p.Action, p.Class, p.hostile = outsider+s.random.Int32N(20), workload.Never, "griefer", true
				s.payments = append(s.payments, p)
			}
		}
		s.grief(4, 10_000, s.strangers)
	},
	"wallet": func(s *script) { s.grief(4, 10_000, func(p *payment) { p.invents = true }) },
	"flood":  func(s *script) { s.grief(1, 2_000, func(p *payment) { p.invents, p.floods = true, true }) },

	// Honest traffic that looks like griefing.
	"newcomers": func(s *script) {
		for i := range s.payments {
			s.strangers(&s.payments[i])
		}
	},
	"merchant": func(s *script) { // One new receiver takes all of a corridor's payments, 3 s each.
		for i := range s.payments {
			if p := &s.payments[i]; p.StartMS >= begin && slices.Contains(s.corridors[:4], corridorOf(p)) && p.Action == workload.Accept {
				p.Receiver.Number, p.ActionMS, p.Class = outsider, max(p.ActionMS, 3_000), "merchant"
			}
		}
	},
	"payroll": func(s *script) { // One new sender pays out a quarter of the thinnest link in a second.
		s.stream(4, begin, begin+1_000, 1_000, 0.25, func(p *payment) {
			s.strangers(p)
			p.Sender.Number, p.Action, p.ActionMS, p.DeadlineMS, p.Class = outsider, workload.Accept, 2_000, 10_000, "payroll"
		})
	},
}

// outsider is the first of the account numbers that no workload uses.
const outsider = 1 << 24

type corridor struct{ from, to int32 }

func corridorOf(p *payment) corridor { return corridor{p.Sender.Ledger, p.Receiver.Ledger} }

type script struct {
	*model
	random    *rand.Rand
	payments  []payment
	corridors []corridor                   // Busiest first.
	typical   map[corridor]protocol.Amount // The mean payment.
	fresh     int32
}

// script returns a scenario's payments in order.
func (m *model) script(scenario string) []payment {
	s := &script{model: m, random: rand.New(rand.NewPCG(uint64(m.Seed), 0)), typical: map[corridor]protocol.Amount{}, fresh: 2 * outsider}
	counts := map[corridor]int{}
	for _, row := range m.Rows {
		p := payment{Row: row, tricks: tricks{hostile: strings.HasPrefix(row.Class, "griefer")}}
		if !p.hostile {
			counts[corridorOf(&p)]++
			s.typical[corridorOf(&p)] += p.Amount
		}
		if !p.hostile && p.StartMS < end || scenario == asIs {
			s.payments = append(s.payments, p)
		}
	}
	for c, count := range counts {
		s.typical[c] /= protocol.Amount(count)
	}
	s.corridors = slices.SortedFunc(maps.Keys(counts), func(a, b corridor) int {
		return cmp.Or(counts[b]-counts[a], int(a.from-b.from), int(a.to-b.to))
	})
	scenarios[scenario](s)
	slices.SortStableFunc(s.payments, func(a, b payment) int { return cmp.Compare(a.StartMS, b.StartMS) })
	return s.payments
}

func (s *script) strangers(p *payment) {
	s.fresh++
	p.Sender.Number, p.Receiver.Number = s.fresh, s.fresh
}

func (s *script) gang(size int32) func(*payment) {
	return func(p *payment) {
		p.Sender.Number, p.Receiver.Number = outsider+s.random.Int32N(size), outsider+s.random.Int32N(size)
	}
}

// grief tries to keep eight times each corridor's thinnest link locked. The
// honest prompt payments on those corridors are scored apart.
func (s *script) grief(corridors int, deadline workload.Millis, shape func(*payment)) {
	for i := range s.payments {
		if p := &s.payments[i]; p.Class == "honest" && slices.Contains(s.corridors[:min(corridors, len(s.corridors))], corridorOf(p)) {
			p.Class = "besieged"
		}
	}
	s.stream(corridors, begin, end, deadline, 8, func(p *payment) { p.hostile = true; shape(p) })
}

// stream adds payments that come to a multiple of a corridor's thinnest link in
// each deadline. They are of ordinary sizes, so that none stands out.
func (s *script) stream(corridors int, from, to, deadline workload.Millis, multiple float64, shape func(*payment)) {
	for _, c := range s.corridors[:min(corridors, len(s.corridors))] {
		model := payment{Row: workload.Row{
			Sender: workload.Customer{Ledger: c.from}, Receiver: workload.Customer{Ledger: c.to},
			Amount: s.typical[c], MaxCost: protocol.MaxAmount, DeadlineMS: deadline, Action: workload.Never, Class: "griefer",
		}}
		for range int(multiple * s.thinnest(&model) * float64(to-from) / float64(deadline)) {
			p := model
			p.StartMS = from + workload.Millis(s.random.Int64N(int64(to-from)))
			p.Amount = 1 + protocol.Amount(float64(p.Amount)*math.Exp(s.random.NormFloat64()-0.5))
			p.MaxCost = s.search(&p, nil).Cost() * 102 / 100
			shape(&p)
			s.payments = append(s.payments, p)
		}
	}
}

// thinnest is how many such payments the poorest link of a payment's route can hold.
func (s *script) thinnest(p *payment) float64 {
	r, least := s.search(p, nil), math.Inf(1)
	for i, e := range r.Edges {
		var capital protocol.Amount
		for _, c := range s.Network.Connectors {
			for _, pair := range c.Pairs {
				if pair.From == e.Pair.From && pair.To == e.Pair.To {
					capital += c.Accounts[pair.To]
				}
			}
		}
		least = min(least, float64(capital)/float64(r.Amounts[i+1]))
	}
	return least
}
