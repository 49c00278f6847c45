package policy

import "testing"

func TestAMemberWithALetterOfAnotherScriptIsDisplaced(t *testing.T) {
	data, _, _ := Attach("{\"\u043eriginator\":1,\"получатель\":2}", `{"originator":3}`)
	if data != `{"originator":3,"получатель":2}` {
		t.Errorf("the data is %s", data)
	}
}
