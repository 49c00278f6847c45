package book

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

func TestABookDoesNotLoadFromACopyThatLacksItsHistoryOrItsKeys(t *testing.T) {
	for lacks, spoil := range map[string]func(*store.Chunk){
		"nothing": func(*store.Chunk) {},
		"history": func(c *store.Chunk) { c.History, c.Through = nil, 0 },
		"keys":    func(c *store.Chunk) { c.Keys, c.LastKey = nil, 0 },
	} {
		r := newRuin(t)
		r.want(protocol.OK, walletKey, &protocol.Transfer{Slot: protocol.SlotOf("1", "rent"), Payee: "2", Amount: 1})
		s, err := store.Open(vfs.NewMem(), "")
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		chunk := r.store.Snapshot(s.Reach()).Next(1 << 20)
		spoil(&chunk)
		receive, err := s.Receive(&chunk)
		if err != nil || receive() != nil || s.Install(chunk.Mark)() != nil {
			t.Fatal("the copy was not installed:", err)
		}
		s.Saved(chunk.Mark)
		if _, err := New("L", r.genesis, s); errors.Is(err, store.ErrCorrupt) != (lacks != "nothing") {
			t.Errorf("a copy that lacks %s loads with the error %v", lacks, err)
		}
	}
}

func TestALogOfAnEarlierRevisionReplaysByItsOwnRules(t *testing.T) {
	r, m := newRuin(t), lostHop("rent", 0, 30)
	m.Payee = "shop"
	r.want(protocol.OK, walletKey, act("open", protocol.OpenAccount, "shop"))
	r.want(protocol.OK, walletKey, act("close", protocol.CloseAccount, "shop"))
	r.restore()
	r.rules = roster.ShortAccounts
	if got := r.Apply(&Command{Caller: walletKey, Body: m}).Refusal; got != protocol.OK {
		t.Errorf("what format 4.1 carried out gets %q", got)
	}
}
