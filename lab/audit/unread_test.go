package audit

import (
	"errors"
	"strings"
	"testing"

	"example.com/relay/lab/history"
)

func TestWhatWasNotReadIsNeitherPassedNorABreach(t *testing.T) {
	for want, doctor := range map[string]func(*story){
		"no majority of L00 could be read": func(s *story) {
			s.replicas = func(_ string, r []history.Replica) { r[0].Error, r[2].Error = "down", "down" }
		},
		"L00 changed each time": func(s *story) {
			s.replicas = func(_ string, r []history.Replica) { r[1].Moved = true; r[1].Escrows[0]++ }
		},
		"L00 were followed only to cursor 3": func(s *story) {
			s.shown = func(_ string, shown []history.Shown) []history.Shown { return shown[:min(len(shown), 3)] }
		},
	} {
		s := honest(t)
		doctor(s)
		if result, err := Audit(s.write(false).Path); !errors.Is(err, ErrUnread) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q; got %v, and %+v", want, err, result)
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
