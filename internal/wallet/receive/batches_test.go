package receive

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestTermsThatAreOfferedAgainAreKeptOutOfTheFastBatches(t *testing.T) {
	c := accepting(t)
	first, _ := incoming("sender", 0)
	for _, want := range []bool{false, true} {
		if c.Show(first); c.offers[first.Terms.ID()].repeat != want {
			t.Errorf("it is taken for a repeat: %v", !want)
		}
		if submits := sent[*protocol.Submit](c); want && (len(submits) != 1 || submits[0].Fast) {
			t.Errorf("it sends %+v", submits)
		}
		c.Show(settled(first, protocol.Refunded))
	}
}

func TestManyOverdueAnswersAreNotAllRepeatedSoon(t *testing.T) {
	const answers = 400
	c := accepting(t)
	for i := range answers {
		e, _ := incoming(fmt.Sprint("sender", i), i)
		c.Show(e)
	}
	c.At(100 * time.Millisecond)
	if c.At(time.Second); len(submitted(c)) == 0 || len(submitted(c)) > answers/2 {
		t.Errorf("%d are repeated after a second", len(submitted(c)))
	}
	if c.At(submitAtLeast + time.Second); len(submitted(c)) < answers/2 {
		t.Errorf("only %d are in the end", len(submitted(c)))
	}
}

func TestFewAnswersAreRepeatedToNotariesThatAreBehind(t *testing.T) {
	const answers = 400
	c := accepting(t)
	c.Round("N", &protocol.Charters{Behind: true})
	c.At(time.Millisecond)
	for i := range answers {
		e, _ := incoming(fmt.Sprint("sender", i), i)
		c.Step(clock.Add(time.Millisecond), "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{e}})
	}
	c.At(100 * time.Millisecond)
	if c.At(submitAtLeast + time.Second); len(submitted(c)) == 0 || len(submitted(c)) > answers/3 {
		t.Errorf("%d are repeated", len(submitted(c)))
	}
	c.Step(clock.Add(2*submitAtLeast), "N", &protocol.Charters{})
	if c.At(2 * submitAtLeast); len(submitted(c)) < answers/2 {
		t.Errorf("only %d are, once they have caught up", len(submitted(c)))
	}
}

func TestAnAnswerIsRepeatedOnlyWhenItsVerdictIsOverdue(t *testing.T) {
	c := accepting(t)
	first, _ := incoming("sender", 0)
	second, _ := incoming("sender", 1)
	c.Show(first)
	first.State = protocol.Refunded
	c.Step(clock.Add(450*time.Millisecond), "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{first, second}})
	c.At(450 * time.Millisecond)
	for _, step := range []struct {
		at      time.Duration
		repeats int
	}{{1300 * time.Millisecond, 0}, {1400 * time.Millisecond, 1}} {
		if c.At(step.at); len(submitted(c)) != step.repeats {
			t.Errorf("after %v there are %d repeats", step.at, len(submitted(c)))
		}
	}
}
