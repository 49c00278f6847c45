package receive

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The note was written while the ledger's time was an hour ahead. A restore then took its choices, and put the time back.
func TestAnOldNoteDoesNotOverruleAChoiceMadeAfterTheTimeWasPutBack(t *testing.T) {
	old := Chosen{Account: "0", Number: 3, On: true, At: clock.Add(time.Hour)}
	start := func(c *counter) {
		c.ReadChoices, c.Remembered = true, map[string]Chosen{"0": old}
		c.WithChoice("0", func(protocol.Refusal) {})
		c.Round("")
		c.keepRecords()
	}
	c, confirmed := newCounter(t), false
	start(c)
	c.Choose(func() bool { return false }, "0", false, func(err *client.Error) { confirmed = err == nil })
	c.Round("")
	c.keepRecords()
	if !confirmed || c.AutoAccepts("0") {
		t.Fatal("set-up: the choice was not saved")
	}
	c = c.restarted()
	if start(c); c.AutoAccepts("0") {
		t.Error("the customer's last choice is undone")
	}
}

// withNote is the wallet's next process, once it has compared a note with the ledger.
func (c *counter) withNote(note Chosen) *counter {
	c = c.restarted()
	var copied Chosen
	text, _ := json.Marshal(note)
	_ = json.Unmarshal(text, &copied)
	c.ReadChoices, c.Remembered = true, map[string]Chosen{"0": copied}
	c.WithChoice("0", func(protocol.Refusal) {})
	c.Round("")
	c.keepRecords()
	return c
}

func (c *counter) choose(on bool) {
	c.Choose(func() bool { return false }, "0", on, func(*client.Error) {})
	c.Round("")
	c.keepRecords()
}

func TestANoteOverrulesOnlyTheChoicesThatCameBeforeIt(t *testing.T) {
	soon, early := clock.Add(time.Hour), clock.Add(-time.Hour)
	others := []protocol.Instant{early - 2, early - 1}
	for name, row := range map[string]struct {
		note    Chosen
		present bool // The wallet had the note when the ledger took its choice, which is the opposite and at the time clock.
		stands  bool
	}{
		"an old note that is off":                    {Chosen{Number: 3, At: soon}, true, false},
		"an old note that never saw the choice":      {Chosen{Number: 3, On: true, At: soon, Earlier: others}, false, false},
		"the same, from an earlier release":          {Chosen{Number: 3, On: true, At: soon}, false, false},
		"a later note":                               {Chosen{Number: 2, On: true, At: soon, Earlier: []protocol.Instant{clock}}, false, true},
		"a later note, from after time was put back": {Chosen{Number: 2, At: early, Earlier: []protocol.Instant{clock}}, false, true},
	} {
		c := newCounter(t).withNote(Chosen{})
		if row.present {
			c = c.withNote(row.note)
		}
		c.choose(!row.note.On)
		if on := c.withNote(row.note).AutoAccepts("0"); (on == row.note.On) != row.stands {
			t.Errorf("%s: automatic acceptance is %v", name, on)
		}
	}
}

func TestAnEarlierReleasesNoteStillMendsARestore(t *testing.T) {
	c := newCounter(t).withNote(Chosen{})
	c.choose(false)
	c.slots[protocol.Slot{Payer: "0", Key: choiceKey(1)}].SettledAt = clock - 2
	if !c.withNote(Chosen{Number: 2, On: true, At: clock - 1}).AutoAccepts("0") {
		t.Error("the customer's last choice is lost")
	}
}

// took has the ledger take an account's next choice at a time, and returns it.
func (c *counter) took(on bool, at protocol.Instant) *protocol.Escrow {
	number := uint64(len(c.slots) + 1)
	e := &protocol.Escrow{State: protocol.Voided, SettledAt: at}
	e.Slot, e.Note = protocol.Slot{Payer: "0", Key: choiceKey(number)}, wire.Append([]byte{choiceMark}, &choice{Number: number, On: on})
	c.slots[e.Slot] = e
	return e
}

// The backup has only the first choice, which is to be asked. The last is to accept.
func TestAPlainRestoreLosesNoChoiceToAccept(t *testing.T) {
	began := clock.Add(-time.Hour)
	for name, row := range map[string]struct {
		note  Chosen // What the wallet starts with,
		first int    // before it sees these choices.
		last  int
		turns bool // Every other one is to be asked.
	}{
		"it is repeated":           {first: 1, last: 40},
		"it goes back and forth":   {first: 1, last: 80, turns: true},
		"the wallet was upgraded":  {note: Chosen{Number: 2, On: true, At: began + 2}, first: 3, last: 3},
		"the wallet lost its disk": {first: 2, last: 3},
	} {
		c := newCounter(t)
		c.Remembered = map[string]Chosen{"0": row.note}
		var backup map[protocol.Slot]*protocol.Escrow
		for i := 1; i <= row.last; i++ {
			e := c.took(i > 1 && (!row.turns || i%2 == 0), began+protocol.Instant(i))
			if i == 1 {
				backup = maps.Clone(c.slots)
			}
			if i >= row.first {
				c.learnChoice(e)
			}
		}
		if c.slots = backup; !c.withNote(c.Remembered["0"]).AutoAccepts("0") {
			t.Errorf("%s: the customer's last choice is lost", name)
		}
	}
}

func TestNothingWaitsForTheSlotsOfManyLostChoices(t *testing.T) {
	c := newCounter(t).restarted()
	c.ReadChoices, c.Remembered = true, map[string]Chosen{"0": {Number: 100, On: true, At: clock - 1}}
	var filled []int
	c.WithChoice("0", func(protocol.Refusal) { filled = append(filled, len(c.slots)) })
	c.Round("")
	if c.keepRecords(); !slices.Equal(filled, []int{1}) || len(c.slots) != 100 {
		t.Errorf("the choice was known after %v slots, and %d are filled in the end", filled, len(c.slots))
	}
}

// The note is from before a restore that put the time back, and a lost disk. Its time has since come round again.
func TestAnOldNoteDoesNotOverruleAChoiceThatNoDiskSawWithIt(t *testing.T) {
	bugs.Open(t, 554, bugs.Always)
	c := newCounter(t)
	c.took(false, clock.Add(-time.Hour))
	if c.withNote(Chosen{Number: 3, On: true, At: clock.Add(-time.Minute)}).AutoAccepts("0") {
		t.Error("the customer's last choice is undone")
	}
}
