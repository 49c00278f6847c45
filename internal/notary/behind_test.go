package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestAnswersThatWaitToBeReadAreABacklog(t *testing.T) {
	m := newModel(t, 4)
	tell := func(news any) { m.members[1].inbox = append(m.members[1].inbox, input{"", news}) }
	behindAfter := func(d time.Duration) bool {
		m.run(d)
		m.heard = nil
		return m.charters(1).Behind
	}
	var unread []*protocol.Submit
	for i := range 15 {
		unread = append(unread, &protocol.Submit{Lines: make([]protocol.Line, 100)})
		tell(node.Queued{Message: unread[i], Read: m.now})
	}
	read := func(n int) {
		for ; n > 0; n, unread = n-1, unread[1:] {
			tell(node.Dequeued{Message: unread[0]})
		}
	}
	if behindAfter(260 * time.Millisecond) {
		t.Error("a burst that has just come puts it behind")
	}
	if !behindAfter(time.Second) {
		t.Error("it is not behind with 1,500 answers unread for a second")
	}
	if read(10); !behindAfter(4 * time.Second) {
		t.Error("it is no longer behind, with 500 left")
	}
	if read(5); behindAfter(4 * time.Second) {
		t.Error("it is still behind with none")
	}
}
