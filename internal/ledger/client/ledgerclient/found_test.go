package ledgerclient

import (
	"testing"

	"example.com/relay/protocol"
)

func TestOnlyTheLedgersWordMakesAThingAbsent(t *testing.T) {
	e := new(protocol.Escrow)
	for _, c := range []struct {
		reply   protocol.Reply
		body    *protocol.Escrow
		refusal protocol.Refusal
	}{
		{protocol.Reply{Body: e}, e, protocol.OK},
		{protocol.Reply{Refusal: protocol.NotFound}, nil, protocol.OK},
		{protocol.Reply{Refusal: protocol.UnknownAccount}, nil, protocol.OK},
		{protocol.Reply{Refusal: protocol.Archived}, nil, protocol.Archived},
		{protocol.Reply{Refusal: protocol.TooOld}, nil, protocol.TooOld},
		{protocol.Reply{Refusal: protocol.NotAuthorized}, nil, protocol.NotAuthorized},
		{protocol.Reply{Body: new(protocol.Page)}, nil, protocol.Malformed},
		{protocol.Reply{}, nil, protocol.Malformed},
	} {
		if body, refusal := Found[protocol.Escrow](&c.reply); body != c.body || refusal != c.refusal {
			t.Errorf("%+v is read as %v, %q", c.reply, body, refusal)
		}
	}
}
