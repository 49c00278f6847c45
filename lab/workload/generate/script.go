package generate

import (
	"encoding/json"
	"math"

	"example.com/relay/lab/workload"
)

// A script is a workload's events and marks. Recipes give times in seconds of the usual run, which are stretched to this one.
type script struct {
	*workload.Marks
	events  []workload.Event
	stretch float64
}

// forever is the length of an event that is never undone.
const forever = -1

func round[T ~int | ~int64](x float64) T { return T(math.RoundToEven(x)) }

func (s *script) at(second float64) millis { return round[millis](second * s.stretch * 1000) }

// event adds a fault, if it has any target. Its length shrinks with a shorter run, so that faults never overlap by accident.
func (s *script) event(second, seconds float64, e workload.Event, targets ...string) {
	e.AtMS, e.Target = s.at(second), targets
	if seconds != forever {
		e.ForMS = new(round[millis](seconds * 1000 * min(1, s.stretch)))
	}
	if len(targets) > 0 {
		s.events = append(s.events, e)
	}
}

// excuse makes an excused window of the last event.
func (s *script) excuse() {
	last := &s.events[len(s.events)-1]
	s.Excused = append(s.Excused, [2]millis{last.AtMS, last.Over()})
}

func kill(disk string) workload.Event   { return workload.Event{Do: "kill", Disk: disk} }
func killOld(age millis) workload.Event { return workload.Event{Do: "kill", Disk: "old", AgeMS: age} }
func pause() workload.Event             { return workload.Event{Do: "pause"} }
func skew(ms millis) workload.Event     { return workload.Event{Do: "skew", MS: ms} }

func slowCommit(ms millis) workload.Event      { return workload.Event{Do: "slow_commit", MS: ms} }
func misbehave(how ...string) workload.Event   { return workload.Event{Do: "misbehave", How: how} }
func partition(peers ...string) workload.Event { return workload.Event{Do: "partition", Peers: peers} }

func oneWay(peers ...string) workload.Event {
	return workload.Event{Do: "partition", Peers: peers, OneWay: true}
}

func delay(ms millis, peers ...string) workload.Event {
	return workload.Event{Do: "delay", MS: ms, Peers: peers}
}

// each names a part of each ledger, such as its leader.
func each(ledgers []string, part string) (selectors []string) {
	for _, l := range ledgers {
		selectors = append(selectors, l+"/"+part)
	}
	return selectors
}

// A mark reads as a sentence: paid("honest").from(10).within(1000).atLeast("99").
type mark struct {
	workload.Mark
	script *script
}

func (s *script) paid(class string) mark { return s.ended(class, workload.Paid) }

func (s *script) ended(class string, outcome workload.Outcome) mark {
	return mark{workload.Mark{Class: class, Outcome: outcome}, s}
}

func (m mark) from(second float64) mark  { m.FromMS = m.script.at(second); return m }
func (m mark) until(second float64) mark { m.ToMS = new(m.script.at(second)); return m }
func (m mark) within(ms millis) mark     { m.WithinMS = &ms; return m }
func (m mark) every(ms millis) mark      { m.EveryMS = ms; return m }
func (m mark) bystanders() mark          { m.Bystanders = true; return m }

func (m mark) atLeast(percent json.Number) { m.MinPercent = percent; m.add() }
func (m mark) never()                      { m.MaxPercent = "0"; m.add() }
func (m mark) add()                        { m.script.Marks.Marks = append(m.script.Marks.Marks, m.Mark) }

func (s *script) standardMarks(class string) {
	s.paid(class).atLeast("99.9")
	s.paid(class).from(10).within(1000).atLeast("99")
	s.paid(class).from(10).within(1000).every(10_000).atLeast("95")
}
