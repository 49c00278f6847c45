package send

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A crash has cut the first call short, so this process has no record of it, and the core's ticket is for the sender's old data.
func TestARepeatWhoseSendersDataHasChangedIsNotToldThatItsKeyIsReused(t *testing.T) {
	bugs.Open(t, 7722, bugs.Always)
	reserving := pooled(newCounter(t))
	reserving.write(identifyAs(amina))
	reserving.PayFor(nil, payroll(1)[0], nil)
	reserved := reserving.approval()
	reserving.write(identifyAs(otieno))

	c := pooled(newCounter(t))
	c.write(identifyAs(otieno))
	var told client.Payment
	c.PayFor(nil, payroll(1)[0], func(p client.Payment, _ *client.Error) { told = p })
	if again := c.approval(); again.Originator != reserved.Originator {
		again.Decide(protocol.KeyReused)
	} else {
		again.Decide(protocol.OK)
	}
	c.Round("")
	if c.refuseAll(0); told.Failure != nil && told.Failure.Code == string(protocol.KeyReused) {
		t.Errorf("the same order ends as %+v", told.Failure)
	}
}
