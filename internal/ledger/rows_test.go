package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A writer is the wallet, with a term and its own idea of its rows.
type writer struct {
	*member
	term, sequence uint64
	rows           map[string]string
}

func (c *cluster) writer() *writer {
	w := &writer{member: c.member("wallet"), rows: map[string]string{}}
	w.lead()
	return w
}

func (w *writer) lead() {
	w.t.Helper()
	next := w.ok(&protocol.Lead{After: w.term, Term: w.term + 7}).(*protocol.Tenure)
	if w.term += 7; next.Term != w.term {
		w.t.Fatalf("the term is %d", next.Term)
	}
}

func (w *writer) next(key, value string) *protocol.Write {
	return &protocol.Write{Term: w.term, After: w.sequence, Sequence: w.sequence + 1, Rows: []protocol.Row{{Key: []byte(key), Value: []byte(value)}}}
}

func (w *writer) put(key, value string) {
	w.t.Helper()
	w.ok(w.next(key, value))
	if w.sequence, w.rows[key] = w.sequence+1, value; value == "" {
		delete(w.rows, key)
	}
}

// churn sets and deletes rows at random.
func (w *writer) churn(writes int) {
	for range writes {
		w.put(fmt.Sprint("row ", w.random.IntN(150)), string(bytes.Repeat([]byte{byte(w.sequence)}, 200*w.random.IntN(4))))
	}
}

// wantRows compares the writer's rows with what it reads, and with what each replica has.
func (w *writer) wantRows() {
	w.t.Helper()
	w.up().pass(2 * time.Second)
	readers := map[string]func(*protocol.List) *protocol.Rows{"List": func(m *protocol.List) *protocol.Rows { return w.ok(m).(*protocol.Rows) }}
	for _, h := range w.replicas {
		readers[h.name] = func(m *protocol.List) *protocol.Rows { return h.replica.book.Rows.List(pub("wallet"), m, 1000) }
	}
	for name, read := range readers {
		got := map[string]string{}
		for m, more := new(protocol.List), true; more; {
			page := read(m)
			for _, r := range page.Rows {
				got[string(r.Key)], m = string(r.Value), &protocol.List{After: r.Key}
			}
			more = page.More
		}
		if !maps.Equal(got, w.rows) {
			w.t.Fatalf("%s has %d rows, which are not the writer's %d", name, len(got), len(w.rows))
		}
	}
	used := 0
	for key, value := range w.rows {
		used += protocol.Row{Key: []byte(key), Value: []byte(value)}.Size()
	}
	if tenure := w.ok(&protocol.GetTenure{}).(*protocol.Tenure); tenure.Term != w.term || tenure.Sequence != w.sequence || tenure.Room != rowQuota-used {
		w.t.Fatalf("the tenure is %+v, with %d bytes of rows", tenure, used)
	}
}

func TestRowsOutliveCheckpointsSnapshotsAndPowerCuts(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	w := c.writer()
	w.churn(100)
	for round := range 6 {
		h := c.replicas[round%3]
		old := h.disk.CrashClone(vfs.CrashCloneCfg{})
		w.churn(60)
		c.powerOff(h, 50)
		w.churn(120) // So far that it needs a snapshot, in which some of its rows are gone.
		h.disk = []*memdisk.Disk{h.disk, old, memdisk.New()}[round/2]
		c.start(h)
		c.pass(time.Duration(round) * 10 * ms)
		c.powerOff(h, 50) // Perhaps with part of a snapshot.
		w.churn(20)
		w.wantRows()
	}
	for _, h := range c.replicas {
		c.powerOff(h, 0)
	}
	w.wantRows()
}

func TestAWriteIsCarriedOutOnceAndInOrder(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 1, 0).up().writer()
	first := w.next("a", "1")
	w.put("a", "1")
	w.ok(first)
	w.put("a", "2")
	w.want(protocol.OutOfOrder, first)
	for _, rows := range [][]protocol.Row{{{}}, {{Key: []byte("b")}, {Key: []byte("a")}}, {{Key: make([]byte, protocol.MaxRowKey+1)}}} {
		bad := w.next("", "")
		bad.Rows = rows
		w.want(protocol.Malformed, bad)
	}
	w.want(protocol.Malformed, &protocol.Lead{After: w.term, Term: w.term + protocol.MaxTermStep + 1})
	for _, request := range []wire.Value{&protocol.Lead{Term: 1}, w.next("a", "3"), &protocol.List{}, &protocol.GetTenure{}} {
		w.cluster.member("carol").want(protocol.NotAuthorized, request)
	}
	w.wantRows()
}

func TestAPastTermFillsNoSlotAndStillSettles(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	w, hour, doubts := c.writer(), c.now.Add(time.Hour), 0
	past, stale := w.term, w.next("a", "1")
	w.client.Fence(past, func() { doubts++ })
	claimed, handed := escrow(protocol.Universal, slot("1", "a"), "2", hour), escrow(protocol.Universal, slot("1", "b"), "2", hour)
	w.ok(claimed)
	w.ok(handed)
	w.lead()
	if late := w.ok(&protocol.Lead{After: past, Term: past + 1}).(*protocol.Tenure); late.Term != w.term {
		t.Fatal("a late Lead has deposed its successor")
	}
	w.want(protocol.Deposed, stale)
	barred := claimed.Terms
	barred.Receiver = pub("wallet").Key()
	fenced := []wire.Value{escrow(protocol.Universal, slot("1", "c"), "2", hour), &protocol.Void{Slot: slot("1", "d")}, transfer("e"), &protocol.Bar{Terms: barred}}
	answered := 0
	for _, command := range fenced {
		w.do(command, func(r *protocol.Reply) {
			if answered++; r.Refusal != protocol.OK {
				t.Errorf("under the new term, a %T is refused as %s", command, r.Refusal)
			}
		})
	}
	w.ok(claim(claimed))
	w.ok(&protocol.HandBack{Escrow: handed.On("L")})
	if c.wantAgreement(2); answered > 0 || doubts != len(fenced) || c.leader().replica.book.Barred(barred.ID()) {
		t.Fatalf("%d commands were answered, and %d refused as deposed", answered, doubts)
	}
	w.client.Fence(w.term, func() { doubts++ })
	w.flush()
	if c.wantAgreement(5); answered != len(fenced) {
		t.Errorf("under the new term, %d were answered", answered)
	}
}

func TestAFullLedgerTakesATermAndAnyWriteThatAddsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	free, w := c.disks(), c.writer()
	w.put("a", "long")
	w.put("b", "long")
	for i, level := range []uint64{short, atFloor} {
		free[c.leader()] = level
		c.pass(time.Second)
		w.lead()
		w.want(protocol.DiskFull, w.next("new", "1"))
		vital := w.next(fmt.Sprint("vital", i), "1")
		vital.Reserve = true
		if w.want([]protocol.Refusal{protocol.OK, protocol.DiskFull}[i], vital); level == short {
			w.sequence, w.rows["vital0"] = w.sequence+1, string(vital.Rows[0].Value)
		}
		w.put("a", fmt.Sprint(i))
	}
	w.put("b", "")
	free[c.leader()] = ample
	w.wantRows()
}
