package ledger

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A metered replica notes the most bytes of its history that it has loaded in one round.
type metered struct {
	*Replica
	loaded, most int
}

func (m *metered) Ready(now protocol.Instant) node.Effects {
	effects := m.Replica.Ready(now)
	m.loaded, m.most = m.store.Loaded(), max(m.most, m.store.Loaded()-m.loaded)
	return effects
}

// askAll sends commands together. It returns their replies, and what each replica's meter shows.
func (c *cluster) askAll(commands []wire.Value) (replies []*protocol.Reply, most map[*host]int) {
	replies, most = make([]*protocol.Reply, len(commands)), map[*host]int{}
	for _, h := range c.replicas {
		h.core = &metered{Replica: h.replica, loaded: h.replica.store.Loaded()}
	}
	left := len(commands)
	for i, m := range commands {
		c.member("wallet").do(m, func(r *protocol.Reply) { replies[i], left = r, left-1 })
	}
	c.await("the replies", time.Minute, func() bool { return left == 0 })
	c.pass(time.Second)
	for _, h := range c.replicas {
		most[h], h.core = h.core.(*metered).most, h.replica
	}
	return replies, most
}

// The history is larger than a replica's memory of it, and one replica has whole records where the others refer to their logs.
func TestCommandsThatNameOldEscrowsKeepEveryRoundShort(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const history, flood, mostPerRound = 10_000, 1024, 32 << 20
	c := newCluster(t, 3, 0)
	c.options.CheckpointBytes, c.options.ChunkBytes, c.trace, c.replicas[2].wrap = 1<<20, 512<<10, nil, withoutLinks
	c.up()
	noteOf := func(n int) []byte { return bytes.Repeat([]byte{byte(n % 200), byte(n / 200)}, protocol.MaxNote/2) }
	var voids []wire.Value
	for n := range history {
		voids = append(voids, &protocol.Void{Slot: slot("1", n), Note: noteOf(n)})
	}
	for some := range slices.Chunk(voids, 100) {
		for _, m := range some[1:] {
			c.member("wallet").do(m, func(*protocol.Reply) {})
		}
		c.member("wallet").ok(some[0])
	}
	c.pass(time.Second)
	if len(c.replicas[0].keptLogs()) == 0 {
		t.Fatal("no log is kept")
	}
	c.ackDelay, c.sync = 100*ms, 100*ms // Many commands are then committed together.
	old := c.random.Perm(history)[:flood]
	try := func(what string, logged bool, commands []wire.Value) []*protocol.Reply {
		replies, most := c.askAll(commands)
		for _, h := range c.replicas {
			if most[h] > mostPerRound || most[h] > 0 && !logged && h != c.leader() {
				t.Errorf("for %s, %s loads %d KB in a round", what, h.name, most[h]>>10)
			}
		}
		return replies
	}
	each := func(command func(protocol.Slot) wire.Value) (all []wire.Value) {
		for _, n := range old {
			all = append(all, command(slot("1", n)))
		}
		return all
	}

	var receives []wire.Value
	for some := range slices.Chunk(old, protocol.MaxReceived/2) {
		m := new(protocol.Receive)
		for _, n := range some {
			m.Records = append(m.Records, protocol.Void{Slot: slot("1", n)})
		}
		m.Records = slices.Insert(m.Records, 7, protocol.Void{Slot: slot("2", len(receives))})
		receives = append(receives, m)
	}
	cursor := c.leader().replica.book.Cursor()
	var told []protocol.Escrow
	for _, r := range try("records", false, receives) {
		told = append(told, r.Body.(*protocol.Received).Filled...)
	}
	if !slices.EqualFunc(told, old, func(e protocol.Escrow, n int) bool { return e.Slot == slot("1", n) && bytes.Equal(e.Note, noteOf(n)) }) {
		t.Errorf("the wallet is told of %d records, or of the wrong ones", len(told))
	}
	for _, h := range c.replicas {
		if made := h.replica.book.Cursor() - cursor; made != uint64(len(receives)) || h.replica.book.Escrow(slot("2", 0).On("L"), false) == nil {
			t.Errorf("%s has made %d of the new records among them", h.name, made)
		}
	}

	deadline := c.now.Add(time.Hour)
	for _, test := range []struct {
		what    string
		logged  bool
		want    protocol.Refusal
		command func(protocol.Slot) wire.Value
	}{
		{"voids", false, protocol.OK, func(s protocol.Slot) wire.Value { return &protocol.Void{Slot: s} }},
		{"transfers", false, protocol.KeyReused, func(s protocol.Slot) wire.Value { return &protocol.Transfer{Slot: s, Payee: "2", Amount: 1} }},
		{"escrows", false, protocol.KeyReused, func(s protocol.Slot) wire.Value { return escrow(protocol.Universal, s, "2", deadline) }},
		{"claims", false, protocol.NotFound, func(s protocol.Slot) wire.Value { return &protocol.Claim{Escrow: s.On("L")} }},
		{"hand-backs", false, protocol.NotFound, func(s protocol.Slot) wire.Value { return &protocol.HandBack{Escrow: s.On("L")} }},
		{"second attempts", true, protocol.InsufficientFunds, func(s protocol.Slot) wire.Value {
			s.Attempt = 1
			return &protocol.Transfer{Slot: s, Payee: "2", Amount: 2 * opening}
		}},
		{"returns", true, protocol.NotFound, func(s protocol.Slot) wire.Value {
			p := escrow(protocol.Universal, slot("2", s.Key), "1", deadline)
			p.Rider = &protocol.Rider{Returns: s.On("L")}
			return p
		}},
	} {
		for _, r := range try(test.what, test.logged, each(test.command)) {
			if r.Refusal != test.want {
				t.Fatalf("one of the %s gets %q", test.what, r.Refusal)
			}
		}
	}
}

// The book would read all the earlier attempts, for each of hundreds in one command.
func TestARecordCannotBeALaterAttempt(t *testing.T) {
	t.Parallel()
	later := slot("1", "a")
	later.Attempt = 1
	newCluster(t, 1, 0).up().member("wallet").want(protocol.Malformed, &protocol.Receive{Records: []protocol.Void{{Slot: later}}})
}

func TestShowingAWalletNewEscrowsReadsNoneOfItsOldRecords(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const history, flood = 10_000, 512
	c := newCluster(t, 1, 0)
	c.options.CheckpointBytes, c.options.ChunkBytes, c.trace = 1<<20, 512<<10, nil
	c.up()
	wallet, deadline := c.member("wallet"), c.now.Add(time.Hour)
	var escrows []*protocol.Prepare
	for n := range history {
		p := escrow(protocol.Universal, slot("1", n), "2", deadline)
		p.Amount, p.Terms.Deadline = 1, deadline.Add(-time.Duration(n)*ms)
		escrows = append(escrows, p)
		record := &protocol.Void{Slot: p.Terms.ID().Record("2"), Note: bytes.Repeat([]byte{protocol.RecordMark, byte(n)}, protocol.MaxNote/2)}
		if n%100 == 99 {
			wallet.ok(record)
		} else {
			wallet.do(record, func(*protocol.Reply) {})
		}
	}
	c.pass(time.Second)
	recorded := 0
	wallet.watch(protocol.Watch{After: protocol.Present, Places: 1}, func(m *protocol.Changes) { recorded += len(m.Recorded) })
	c.await("the stream", time.Minute, wallet.client.Live)
	var commands []wire.Value
	for _, n := range c.random.Perm(history)[:flood] {
		commands = append(commands, escrows[n])
	}
	if _, most := c.askAll(commands); recorded != flood || most[c.leader()] > 1<<20 {
		t.Errorf("it is told of %d records, and the leader loads %d KB in a round", recorded, most[c.leader()]>>10)
	}
}
