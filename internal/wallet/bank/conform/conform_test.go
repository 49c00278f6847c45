package conform

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
	"example.com/relay/lab/banks"
)

// A faulty core lets a fault answer a call in its place, or change the books first.
type faulty struct {
	*banks.Memory
	fault func(*books.Round, *banking.Call) *banking.Answer
}

func (f faulty) Do(_ context.Context, calls []banking.Call) (answers []banking.Answer, _ error) {
	f.With(func(r *books.Round) {
		for _, c := range calls {
			if a := f.fault(r, &c); a != nil {
				answers = append(answers, *a)
			} else {
				answers = append(answers, r.Do(c))
			}
		}
	})
	return answers, nil
}

var secret = []byte("secret")

func broken(t *testing.T, core http.Handler) (rules string) {
	server := httptest.NewServer(core)
	defer server.Close()
	for rule, err := range Check(t.Context(), banking.NewClient(server.URL, secret), banking.NewClient(server.URL, []byte("guess")), "1") {
		if err != nil {
			rules += rule + " " + err.Error() + "\n"
		}
	}
	return rules
}

func TestASoundCorePassesAndKeepsItsBalances(t *testing.T) {
	for _, balance := range []int64{0, 500} {
		core := banks.NewMemory(map[string]int64{"1": balance})
		if rules := broken(t, banking.Handler(core, secret)); rules != "" {
			t.Error(rules)
		}
		open, _ := core.Reservations(t.Context(), "")
		if a, mirror := core.Account("1"), core.Account(books.Mirror); a != (books.Account{Balance: balance}) || mirror.Balance != 0 || len(open) > 0 {
			t.Errorf("it leaves %+v, a mirror of %d and %d reservations", a, mirror.Balance, len(open))
		}
	}
}

func TestEachFaultBreaksItsRule(t *testing.T) {
	for rule, fault := range map[string]func(*books.Round, *banking.Call) *banking.Answer{
		"may overtake": func(r *books.Round, c *banking.Call) *banking.Answer {
			if c.Do == banking.Release && r.Reservations[c.ID].State == "" {
				return &released
			}
			return nil
		},
		"overrides a release": func(r *books.Round, c *banking.Call) *banking.Answer {
			if c.Do == banking.Commit && r.Reservations[c.ID].State == banking.Released {
				return &committed
			}
			return nil
		},
		"its own amount once": func(r *books.Round, c *banking.Call) *banking.Answer {
			c.Amount = max(c.Amount, r.Reservations[c.ID].Amount)
			return nil
		},
		"neither post twice": func(r *books.Round, c *banking.Call) *banking.Answer {
			if c.Do == banking.Commit && r.Reservations[c.ID].State == banking.Committed {
				delete(r.Reservations, c.ID)
			}
			return nil
		},
		"with their tickets": func(_ *books.Round, c *banking.Call) *banking.Answer {
			c.Ticket = c.Ticket[:min(len(c.Ticket), 255)]
			return nil
		},
		"for an unknown account": func(r *books.Round, c *banking.Call) *banking.Answer {
			if r.Accounts[c.Account] == nil {
				return new(refused(banking.UnknownAccount))
			}
			return nil
		},
	} {
		core := faulty{banks.NewMemory(map[string]int64{"1": 500}), fault}
		if rules := broken(t, banking.Handler(core, secret)); !strings.Contains(rules, rule) {
			t.Errorf("the rule with %q is not among those broken:\n%s", rule, rules)
		}
	}
}

func TestAnAnswerToAnotherRequestIsNotBelieved(t *testing.T) {
	core, first := banking.Handler(banks.NewMemory(map[string]int64{"1": 500}), secret), httptest.NewRecorder()
	rules := broken(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if first.Body.Len() == 0 {
			core.ServeHTTP(first, r)
		}
		for name, values := range first.Header() {
			w.Header()[name] = values
		}
		w.Write(first.Body.Bytes())
	}))
	if !strings.Contains(rules, "webhook-id of its request") {
		t.Errorf("it finds only:\n%s", rules)
	}
}

func TestACoreMayAnswerPendingBeforeItDecides(t *testing.T) {
	asked := map[banking.Call]bool{}
	core := faulty{banks.NewMemory(map[string]int64{"1": 500}), func(r *books.Round, c *banking.Call) *banking.Answer {
		if undecided := c.Do == banking.Screen || c.Do == banking.Reserve && r.Reservations[c.ID].State == ""; !undecided || asked[*c] {
			return nil
		}
		asked[*c] = true
		return &banking.Answer{State: banking.Pending}
	}}
	if rules := broken(t, banking.Handler(core, secret)); rules != "" {
		t.Error(rules)
	}
}

// A procrastinator puts off each new reserve to the end of its request.
type procrastinator struct{ *banks.Memory }

func (p procrastinator) Do(_ context.Context, calls []banking.Call) ([]banking.Answer, error) {
	answers := make([]banking.Answer, len(calls))
	p.With(func(r *books.Round) {
		var later []int
		for i, c := range calls {
			if c.Do == banking.Reserve && r.Reservations[c.ID].State == "" {
				later = append(later, i)
			} else {
				answers[i] = r.Do(c)
			}
		}
		for _, i := range later {
			answers[i] = r.Do(calls[i])
		}
	})
	return answers, nil
}

func TestACoreThatPutsOffANewReserveBreaksTheRuleOfOrder(t *testing.T) {
	core := procrastinator{banks.NewMemory(map[string]int64{"1": 500})}
	if rules := broken(t, banking.Handler(core, secret)); !strings.Contains(rules, "carried out in order") {
		t.Errorf("it finds only:\n%s", rules)
	}
}
