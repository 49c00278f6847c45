package audit

import (
	"slices"
	"strings"
	"testing"

	"example.com/relay/lab/history"
)

func TestWhatWasNotReadIsNeitherPassedNorABreach(t *testing.T) {
	on := func(id string, doctor func([]history.Replica)) func(string, []history.Replica) {
		return func(ledger string, r []history.Replica) {
			if ledger == id {
				doctor(r)
			}
		}
	}
	blank := func(s *story) {
		s.replicas = on("L01", func(r []history.Replica) { r[0].Error, r[1].Error, r[2].Error = "down", "down", "down" })
		s.escrows = slices.DeleteFunc(s.escrows, func(e *escrow) bool { return e.ledger == "L01" })
	}
	leak := func(s *story) {
		s.balances = func(ledger string, b map[string]*history.Balance) {
			if ledger == "L00" {
				b["C000"].Available--
			}
		}
	}
	for _, c := range []struct {
		name, unread, breached string
		doctor                 func(*story)
	}{
		{"two replicas are out of reach", "no_majority", "", func(s *story) {
			s.replicas = on("L01", func(r []history.Replica) { r[0].Error, r[2].Error = "down", "down" })
		}},
		{"and a claim was missed", "no_majority", "connector_lost", func(s *story) {
			s.replicas = on("L01", func(r []history.Replica) { r[0].Error, r[2].Error = "down", "down" })
			missClaim(s)
		}},
		{"all are out of reach", "no_majority", "", blank},
		{"and another ledger leaks", "no_majority", "not_conserved", func(s *story) { blank(s); leak(s) }},
		{"a replica changed while it was read", "replicas_disagree", "", func(s *story) {
			s.replicas = on("L00", func(r []history.Replica) { r[1].Moved = true; r[1].Escrows[0]++ })
		}},
		{"and those that did not leak", "replicas_disagree", "not_conserved", func(s *story) {
			s.replicas = on("L00", func(r []history.Replica) { r[1].Moved = true; r[1].Escrows[0]++ })
			leak(s)
		}},
		{"all changed while they were read", "not_conserved", "", func(s *story) {
			s.replicas = on("L00", func(r []history.Replica) { r[0].Moved, r[1].Moved, r[2].Moved = true, true, true })
			leak(s)
		}},
		{"the driver was behind", "held_too_long", "", func(s *story) {
			s.shown = func(_ string, shown []history.Shown) []history.Shown { return shown[:min(len(shown), 3)] }
		}},
	} {
		s := honest(t)
		c.doctor(s)
		names := func(findings []Finding) (all string) {
			for _, f := range findings {
				all += string(f.Check)
			}
			return all
		}
		if r := s.audit(); r.Passed || names(r.Unread) != c.unread || names(r.Breached) != c.breached || !strings.Contains(r.Summary(), "could be read") {
			t.Errorf("%s: %s; unread: %v; breached: %v", c.name, r.Summary(), r.Unread, r.Breached)
		}
	}
}

func TestEveryBreachIsKeptAndTheSummaryNamesEachKind(t *testing.T) {
	s := lost(honest(t))
	for _, e := range s.escrows {
		if e.row != universalRow {
			e.SettledAt = at(8000)
		}
	}
	result := s.audit()
	if want := "10 breaches (9 held_too_long, 1 timely_unpaid)"; !strings.Contains(result.Summary(), want) {
		t.Errorf("%q lacks %q", result.Summary(), want)
	}
	if late := result.Breached[0]; len(late.All) != 9 || len(late.Examples) != maxExamples || result.OverdueMS != 5000 {
		t.Errorf("%+v, by %d ms", late, result.OverdueMS)
	}
}
