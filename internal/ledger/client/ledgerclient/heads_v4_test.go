package ledgerclient

import (
	"testing"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestTheHeadsOfAnEarlierReleaseAreRead(t *testing.T) {
	head := protocol.Head{Index: 7}
	data := wire.Encode(&savedHeads{[]earlierHead{{"L", earlierWitness{Seen: head, Signed: &protocol.SignedHead{Head: head}}}}})
	if saved, err := decodeHeads(data); err != nil || len(saved.Heads) != 1 || saved.Heads[0].Signed.Head != head {
		t.Errorf("it reads %+v: %v", saved, err)
	}
}
