package api_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// streamed returns the keys of A's outcomes after a cursor, up to one of them, and that one's cursor.
func streamed(n *pocket.Network, after uint64, last string) (keys string, cursor uint64) {
	ctx, cancel := context.WithTimeout(n.Context(), time.Minute)
	defer cancel()
	stream, err := n.Wallet("A").Events(ctx, after)
	n.Check(err)
	defer stream.Close()
	for {
		e, err := stream.Next()
		if err != nil {
			n.Fatalf("the stream from %d had only %q: %v", after, keys, err)
		}
		if keys += e.Payment.Key + " "; e.Payment.Key == last {
			return keys, e.Cursor
		}
	}
}

// refuse has A's wallet refuse some payments, which fill one slot each.
func refuse(n *pocket.Network, name string, count int) {
	for i := range count {
		pay(n, name+strconv.Itoa(i), "A:1", "A:nobody", 10)
	}
}

// readTo returns the keys of a stream's next events, up to one of them.
func readTo(n *pocket.Network, stream *client.Stream, last string) (keys string) {
	n.Helper()
	defer time.AfterFunc(time.Minute, func() { stream.Close() }).Stop()
	for !strings.HasSuffix(keys, last+" ") {
		e, err := stream.Next()
		if err != nil {
			n.Fatalf("the stream had only %q: %v", keys, err)
		}
		keys += e.Payment.Key + " "
	}
	return keys
}

// beginEra puts a backup of A's ledger in place, under a wallet that goes on running.
func beginEra(n *pocket.Network, backup *memdisk.Disk) {
	n.Stop("A/0")
	n.Restore("A/0", backup)
	n.Start("A/0")
	awaitEra(n)
}

func awaitEra(n *pocket.Network) {
	n.Eventually("the new era", func() bool { _, err := n.Wallet("A").Account(n.Context(), "A:1"); return err == nil })
	n.Ready()
	n.LiftHalt("A")
}

// beginEraWithTail declares all that A's ledger has done since some time to be in doubt, and keeps it all the same.
func beginEraWithTail(n *pocket.Network, since protocol.Instant) {
	n.Stop("A/0")
	o := ledger.RestoreOptions{Now: node.Real().Now(), LostSince: since}
	rand.Read(o.Seed[:])
	era, err := ledger.Restore(n.Nodes["A/0"].Config, n.Nodes["A/0"].Disk, o)
	if n.Check(err); era.Kept.Cursor >= era.Last {
		n.Fatalf("set-up: the era %+v has no tail", era)
	}
	n.Start("A/0")
	awaitEra(n)
}

func TestAFollowerThatHasHadNoEventMissesNothingAcrossARestart(t *testing.T) {
	n := pocket.New(t, local.Options{})
	refuse(n, "old", 1)
	stream, err := n.Wallet("A").Follow(t.Context(), client.Now)
	n.Check(err)
	defer stream.Close()
	n.Restart("A/wallet", nil)
	refuse(n, "gap", 2) // The stream is not being read, so it has yet to resume.
	if keys := readTo(n, stream, "gap1"); keys != "gap0 gap1 " {
		t.Errorf("the stream had %q", keys)
	}
}

func TestAnEventSourceIsGivenAPlaceAndNeverAStatusThatClosesIt(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	refuse(n, "old", 1)
	url, provider, _ := n.Local.API("A")
	open := func(token, lastID string) (*bufio.Reader, error) {
		r, _ := http.NewRequestWithContext(t.Context(), "GET", url+"/v1/events", nil)
		r.Header = http.Header{"Authorization": {"Bearer " + token}, "Accept": {"text/event-stream"}, "Last-Event-Id": {lastID}}
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			return nil, err
		} else if response.StatusCode != http.StatusOK {
			t.Fatalf("it is told %s", response.Status)
		}
		return bufio.NewReader(response.Body), nil
	}
	block := func(r *bufio.Reader) (text string) {
		for !strings.HasSuffix(text, "\n\n") {
			line, err := r.ReadString('\n')
			n.Check(err)
			text += line
		}
		return text
	}
	stream, err := open(provider, "")
	n.Check(err)
	place := block(stream)
	id, _, _ := strings.Cut(strings.TrimPrefix(place, "id: "), "\n")
	if _, err := strconv.ParseUint(id, 10, 53); err != nil || !strings.HasSuffix(place, "\nevent: place\ndata\n\n") {
		t.Fatalf("the stream begins with %q", place)
	}

	token, err := n.Wallet("A").Token(t.Context(), "A:1")
	n.Check(err)
	for streams := 0; err == nil; streams++ { // A token may have only so many open.
		if _, err = open(token, ""); streams > 100 {
			t.Fatal("there is no limit")
		}
	}
	stream, err = open(token, id) // A proxy would turn a broken connection into a status.
	n.Check(err)
	if text, err := io.ReadAll(stream); string(text) != place || err != nil {
		t.Errorf("one that has a place, and is over the limit, gets %q and %v", text, err)
	}

	refuse(n, "gap", 1)
	n.Stop("A/0") // So the wallet cannot catch up.
	n.Stop("A/wallet")
	n.Start("A/wallet")
	n.Eventually("the wallet's start", func() bool { stream, err = open(provider, id); return err == nil })
	n.Start("A/0")
	for text := ""; !strings.Contains(text, "gap0"); text = block(stream) {
		if strings.Contains(text, "old0") {
			t.Error("it went back before its place")
		}
	}
}

func TestACustomersStreamGetsPastAnIncomingPaymentAnEventAtATime(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, "in", "A:2", "A:1", 10)
	refuse(n, "last", 1)
	url, _, _ := n.Local.API("A")
	token, err := n.Wallet("A").Token(t.Context(), "A:1")
	n.Check(err)
	var highest uint64
	for _, memo := range []string{"in", "last0"} {
		stream, err := client.New(url, token).Events(t.Context(), highest)
		n.Check(err)
		e, err := stream.Next()
		if n.Check(err); e.Payment.Memo != memo {
			t.Fatalf("from %d it is told of %s, want %s", highest, e.Payment.Memo, memo)
		}
		highest = stream.Cursor()
		n.Check(stream.Close())
	}
}

func TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{})
	refuse(n, "kept", 2)
	_, kept := streamed(n, 0, "kept0")
	backup := n.Backup("A/0")
	refuse(n, "lost", 3)
	_, lost := streamed(n, 0, "lost2")
	for range 2 { // The second restore loses all that followed the first.
		beginEra(n, backup)
		refuse(n, "new", 5)
		var latest uint64
		for _, disk := range []string{"its own", "a new one"} {
			var keys string
			if keys, latest = streamed(n, lost, "new4"); keys != "new0 new1 new2 new3 new4 " {
				t.Errorf("with the wallet's disk %s, the stream had %q", disk, keys)
			}
			n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
		}
		lost = latest
	}
	beginEra(n, n.Backup("A/0")) // This loses nothing.
	refuse(n, "next", 1)
	if keys, _ := streamed(n, lost, "next0"); keys != "next0 " {
		t.Errorf("a cursor that was not lost brings %q", keys)
	}
	if keys, _ := streamed(n, kept, "next0"); keys != "kept1 new0 new1 new2 new3 new4 next0 " {
		t.Errorf("a cursor from the first era brings %q", keys)
	}
}

func TestAnOpenStreamGoesOnIntoANewEra(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	stream, err := n.Wallet("A").Events(t.Context(), client.Now)
	n.Check(err)
	defer stream.Close()
	backup := n.Backup("A/0")
	refuse(n, "lost", 3)
	readTo(n, stream, "lost2")
	for _, name := range []string{"first", "second"} {
		beginEra(n, backup)
		refuse(n, name, 1)
		if keys := readTo(n, stream, name+"0"); keys != name+"0 " {
			t.Errorf("in the %s new era the stream had %q", name, keys)
		}
		backup = n.Backup("A/0") // The next loses nothing.
	}
}

// The reader takes one event at each call, and resumes by the highest cursor that it has seen.
func TestAStreamGetsThroughATailAnEventAtATime(t *testing.T) {
	n := pocket.New(t, local.Options{})
	since := node.Real().Now()
	refuse(n, "tail", 3)
	_, highest := streamed(n, 0, "tail1")
	open, err := n.Wallet("A").Events(t.Context(), highest)
	n.Check(err)
	defer open.Close()
	readTo(n, open, "tail2")
	beginEraWithTail(n, since)
	refuse(n, "new", 1)
	for _, next := range []string{"tail0", "tail1", "tail2", "new0"} {
		keys, reached := streamed(n, highest, next)
		if keys != next+" " {
			t.Fatalf("the stream from %d had %q, want only %s", highest, keys, next)
		}
		highest = max(highest, reached)
	}
	if keys := readTo(n, open, "new0"); !strings.Contains(keys, "tail0 tail1 tail2 ") {
		t.Errorf("the open stream had %q", keys)
	}
}

func TestAStreamThatWaitsOutARestoreMissesNothing(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{})
	since := node.Real().Now()
	refuse(n, "tail", 2)
	_, highest := streamed(n, 0, "tail1")
	n.Stop("A/0")
	stream, err := n.Wallet("A").Events(t.Context(), highest)
	n.Check(err)
	defer stream.Close()
	beginEraWithTail(n, since)
	refuse(n, "new", 1)
	if keys := readTo(n, stream, "new0"); !strings.Contains(keys, "tail0 tail1 ") {
		t.Errorf("the stream had %q", keys)
	}
}

func TestAStreamResumedByACursorBeyondTheLedgersMissesNothing(t *testing.T) {
	n := pocket.New(t, local.Options{})
	refuse(n, "early", 2)
	if keys, _ := streamed(n, 1<<40, "early1"); keys != "early0 early1 " {
		t.Errorf("the stream had %q", keys)
	}
}

// The cursor is from another history, which a wrong clock took an hour beyond this one. A later era then begins above it.
func TestAStreamResumedByAWrongCursorThatWasSkippedMissesNothing(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	restore(n, n.Backup("A/0"))
	refuse(n, "early", 1)
	_, early := streamed(n, 0, "early0")
	n.Nodes["A/0"].Flags.ClockIsRight = true
	for _, node := range n.Nodes {
		node.Ahead.Store(int64(2 * time.Hour))
	}
	restore(n, n.Backup("A/0"))
	refuse(n, "late", 1)
	place := early + uint64(time.Hour.Microseconds())
	if keys, _ := streamed(n, place, "late0"); keys != "early0 late0 " {
		t.Fatalf("the stream had %q", keys)
	}
	for _, next := range []string{"early0 ", "late0 "} { // A reader gets through it an event at a time, too.
		stream, err := n.Wallet("A").Events(t.Context(), place)
		n.Check(err)
		if keys := readTo(n, stream, strings.TrimSpace(next)); keys != next {
			t.Errorf("the stream from %d had %q, want %q", place, keys, next)
		}
		place = stream.Cursor()
		n.Check(stream.Close())
	}
}
