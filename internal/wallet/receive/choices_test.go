package receive

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// The note was written while the ledger's time was an hour ahead. A restore then took its choices, and put the time back.
func TestAnOldNoteDoesNotOverruleAChoiceMadeAfterTheTimeWasPutBack(t *testing.T) {
	bugs.Open(t, 517, bugs.Always)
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
