package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"os"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/faults/drop"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func key(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.Digest(name)) }

// directory lists a server, and a client that listens nowhere.
func directory(t *testing.T) *config.Directory {
	d := &config.Directory{Format: config.Format, Members: []config.Member{
		{Name: "server", Role: config.Connector, Key: key("server").Public(), Address: loopback.Address(t)},
		{Name: "client", Role: config.Client, Key: key("client").Public()},
		{Name: "notary", Role: config.Notary, Key: key("notary").Public()},
	}}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	return d
}

type end struct {
	*Mesh
	t     *testing.T
	stop  func()
	inbox []any
}

func start(t *testing.T, name string, d *config.Directory, listen bool) *end {
	ctx, stop := context.WithCancel(t.Context())
	mesh, err := New(ctx, key(name), d)
	if err == nil && listen {
		err = mesh.Listen(d.Member("server").Address)
	}
	if err != nil {
		t.Fatal(err)
	}
	return &end{Mesh: mesh, t: t, stop: stop}
}

func (e *end) send(to string, messages ...wire.Value) {
	for _, m := range messages {
		e.Send(to, m)
	}
	e.Flush()
}

func (e *end) expect(from string, want ...any) {
	e.t.Helper()
	for len(e.inbox) < len(want) {
		select {
		case event := <-e.Events():
			e.Handle(event, func(peer string, m any) {
				if e.inbox = append(e.inbox, m); peer != from {
					e.t.Errorf("heard from %s, not %s", peer, from)
				}
			})
		case <-time.After(time.Minute):
			e.t.Fatalf("still waiting for %d inputs", len(want)-len(e.inbox))
		}
	}
	if !reflect.DeepEqual(e.inbox[:len(want)], want) {
		e.t.Fatalf("got %.200v, want %.200v", e.inbox, want)
	}
	e.inbox = e.inbox[len(want):]
}

func TestMessagesOfAllSizesArriveInOrder(t *testing.T) {
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	var want []any
	for size := 1; size < MaxMessage; size *= 3 {
		m := &protocol.Void{Note: make([]byte, size)}
		client.SendWithin("server", m, time.Duration(1-size%2)*25*time.Millisecond)
		want = append(want, m)
	}
	client.Flush()
	server.expect("client", want...)
	server.send("client", &protocol.Leading{Term: 7})
	client.expect("server", &protocol.Leading{Term: 7})

	server.stop()
	client.expect("server", Down{})
}

// Some TLS libraries cannot ask for a certificate that they do not know, and the protocol's page allows for them.
func TestAPeerThatDoesNotAskWhoCallsIsReached(t *testing.T) {
	d := directory(t)
	own, err := newCredentials(key("server"), d)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := tls.Listen("tcp", d.Member("server").Address, &tls.Config{Certificates: own.Certificates, NextProtos: own.NextProtos})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client := start(t, "client", d, false)
	client.send("server", &protocol.Leading{Term: 1})
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	go io.Copy(socket, socket)
	client.expect("server", &protocol.Leading{Term: 1})
}

func TestAPeerThatCannotBeDialledIsAnsweredWhenItCalls(t *testing.T) {
	frozen, err := net.Listen("tcp", loopback.Address(t))
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	d := directory(t)
	d.Member("client").Address = frozen.Addr().String()
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	server.send("client", &protocol.Leading{Term: 1})
	client.send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
	server.send("client", &protocol.Leading{Term: 2})
	client.expect("server", &protocol.Leading{Term: 1}, &protocol.Leading{Term: 2})

	frozen.Close() // The end of the dial must not end the link.
	client.send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
}

func TestASuccessorsCallEndsTheLinkThatWeDialledToAHungProcess(t *testing.T) {
	d := directory(t)
	d.Member("client").Address = loopback.Address(t)
	server, hung := start(t, "server", d, true), start(t, "client", d, false)
	if err := hung.Listen(d.Member("client").Address); err != nil {
		t.Fatal(err)
	}
	server.send("client", &protocol.Leading{Term: 1})
	hung.expect("server", &protocol.Leading{Term: 1})

	successor := start(t, "client", d, false)
	successor.send("server", &protocol.Hello{})
	server.expect("client", Down{})
	server.expect("client", &protocol.Hello{})
	server.send("client", &protocol.Leading{Term: 2})
	successor.expect("server", &protocol.Leading{Term: 2})
}

func TestARestartIsReportedBeforeWhatFollowsIt(t *testing.T) {
	d := directory(t)
	server := start(t, "server", d, true)
	start(t, "client", d, false).send("server", &protocol.Leading{Term: 1})
	server.expect("client", &protocol.Leading{Term: 1})
	// The old connection stays open, as it would after a power cut.
	start(t, "client", d, false).send("server", &protocol.Leading{Term: 2})
	server.expect("client", Down{}, &protocol.Leading{Term: 2})
}

func TestWhatWasSentToAPeerWithNoAddressIsReportedLostWhenItHasOne(t *testing.T) {
	d := directory(t)
	expelled := &config.Directory{Format: d.Format, Members: slices.Clone(d.Members)}
	expelled.Members[0].Address = ""
	if err := expelled.Index(); err != nil {
		t.Fatal(err)
	}
	client := start(t, "client", expelled, false)
	client.send("server", &protocol.Hello{})
	var told []any
	client.SetDirectory(d, func(_ string, m any) { told = append(told, m) })
	if !slices.Equal(told, []any{Down{}}) {
		t.Errorf("its owner is told %v, and will never say Hello again", told)
	}
}

// The old process hangs with its sockets open, so its kernel goes on acknowledging what is sent.
func TestALinkFollowsAPeerThatHasMoved(t *testing.T) {
	d, moved := directory(t), directory(t)
	old, client := start(t, "server", d, true), start(t, "client", d, false)
	client.send("server", &protocol.Leading{Term: 1})
	old.expect("client", &protocol.Leading{Term: 1})

	server := start(t, "server", moved, true)
	var told []any
	for range 2 { // Only the first changes anything.
		client.SetDirectory(moved, func(_ string, m any) { told = append(told, m) })
		client.send("server", &protocol.Leading{Term: 2})
	}
	if !slices.Equal(told, []any{Down{}}) {
		t.Fatalf("its owner is told %v", told)
	}
	server.expect("client", &protocol.Leading{Term: 2}, &protocol.Leading{Term: 2})
}

func TestOnlyTheListedKeyWillDo(t *testing.T) {
	d := directory(t)
	start(t, "server", d, true)
	stranger := start(t, "stranger", d, false)
	stranger.send("server", &protocol.Hello{})
	stranger.expect("server", Down{})

	d = directory(t)
	start(t, "client", d, true) // A member, at another member's address.
	client := start(t, "client", d, false)
	client.send("server", &protocol.Hello{})
	client.expect("server", Down{})
}

func TestHangsUpOnBadBytes(t *testing.T) {
	d := directory(t)
	server := start(t, "server", d, true)
	id, _ := newCredentials(key("client"), d)
	for _, data := range [][]byte{{0xff, 0, 0, 0}, {0, 0, 0, 1, 0}, {0, 0, 0, 2, 0xff, 0x7f}} {
		socket, err := tls.Dial("tcp", d.Member("server").Address, id.Config)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := socket.Write(data); err != nil {
			t.Fatal(err)
		}
		server.expect("client", Down{})
		_, _ = io.Copy(io.Discard, socket) // Returns only if the server has closed it.
	}
}

func TestCutsOffAReaderThatNeverReads(t *testing.T) {
	d := directory(t)
	server := start(t, "server", d, true)
	id, _ := newCredentials(key("client"), d)
	socket, err := tls.Dial("tcp", d.Member("server").Address, id.Config)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if _, err := socket.Write(appendFrame(nil, &protocol.Hello{})); err != nil {
		t.Fatal(err)
	}
	server.expect("client", &protocol.Hello{})
	for range 3 * maxQueue >> 20 {
		server.send("client", &protocol.Void{Note: make([]byte, 1<<20)})
	}
	if c := server.peers["client"].conns[0]; c.ctx.Err() == nil {
		t.Error("it is still queueing")
	}
	server.expect("client", Down{})
}

func TestStrangersCannotSitOnEveryHandshake(t *testing.T) {
	d := directory(t)
	server := start(t, "server", d, true)
	var first net.Conn
	for range maxHandshakes + 1 {
		socket, err := net.Dial("tcp", d.Member("server").Address)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		first = cmp.Or(first, socket)
	}
	_ = first.SetReadDeadline(time.Now().Add(handshakeTimeout / 2))
	if _, err := first.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest handshake did not make way")
	}
	start(t, "client", d, false).send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
}

func TestAFloodWaitsInItsSendersSocket(t *testing.T) {
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	large := &protocol.Void{Note: make([]byte, window)}
	client.send("server", large, large, large, large)
	server.expect("client", large)
	time.Sleep(200 * time.Millisecond) // For it to read more than it should.
	if n := len(server.events); n > 1 {
		t.Errorf("%d large messages wait in memory", n)
	}
	server.expect("client", large, large, large)
}

func TestAVerdictDoesNotQueueBehindCallers(t *testing.T) {
	d := directory(t)
	server := start(t, "server", d, true)
	for len(server.events) < cap(server.events) {
		server.events <- Event{}
	}
	start(t, "notary", d, false).send("server", &protocol.Verdicts{})
	for heard := false; !heard; {
		select {
		case e := <-server.Urgent():
			server.Handle(e, func(_ string, m any) { _, heard = m.(*protocol.Verdicts) })
		case <-time.After(time.Minute):
			t.Fatal("it is still waiting for room")
		}
	}
}

func TestAnswersDoNotPileUpWithinARound(t *testing.T) {
	client := start(t, "client", directory(t), false)
	for range 2 * maxQueue >> 20 {
		client.Send("server", &protocol.Void{Note: make([]byte, 1<<20)})
	}
	if n := len(client.peers["server"].batch); n > maxQueue+MaxMessage {
		t.Errorf("the batch has %d bytes", n)
	}
	client.Flush()
	client.expect("server", Down{})
}

func TestAMessageThatIsSentAgainIsEncodedAfreshAfterAFlush(t *testing.T) {
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	m := &protocol.Leading{Term: 1}
	client.send("server", m, m, &protocol.Leading{Term: 2}, m)
	m.Term = 3
	client.send("server", m)
	first := &protocol.Leading{Term: 1}
	server.expect("client", first, first, &protocol.Leading{Term: 2}, first, m)
}

func TestALedgersQuestionsDoNotQueueWithACommitteesVotes(t *testing.T) {
	d := directory(t)
	d.Ledgers = []config.Ledger{{ID: "L"}}
	d.Members[0].Role = config.Notary
	d.Members[1].Role, d.Members[1].Ledger = config.Replica, "L"
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	server := start(t, "server", d, true)
	start(t, "client", d, false).send("server", &protocol.Ask{})
	select {
	case <-server.Events():
	case <-server.Urgent():
		t.Error("the notary takes a replica's link for urgent")
	}
}

func TestAShortcutNeedsNeitherOwner(t *testing.T) {
	d := directory(t)
	server, client := start(t, "server", d, false), start(t, "client", d, false)
	taken := make(chan wire.Value, 1)
	server.Shortcut = func(from protocol.PublicKey, m wire.Value) bool {
		_, wanted := m.(*protocol.Void)
		if wanted && from == key("client").Public() {
			taken <- m
		}
		return wanted
	}
	if err := server.Listen(d.Member("server").Address); err != nil {
		t.Fatal(err)
	}
	to, large := key("server").Public(), &protocol.Void{Note: make([]byte, window)}
	if client.SendNow(to, large) {
		t.Error("it was sent with no link")
	}
	first := &protocol.Void{Note: []byte("goes to the owner")}
	client.send("server", first)
	for range 4 { // More than may wait for the owner.
		if !client.SendNow(to, large) || !reflect.DeepEqual(<-taken, large) {
			t.Fatal("it did not arrive")
		}
	}
	client.send("server", &protocol.Leading{})
	server.expect("client", first, &protocol.Leading{})
	if !client.Linked(to) {
		t.Error("an open link is not up")
	}
	server.stop()
	for began := time.Now(); client.Linked(to); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a link that has ended is up until its owner hears of it")
		}
	}
	if client.expect("server", Down{}); client.SendNow(to, large) {
		t.Error("it was sent on a link that has ended")
	}
}

func TestDiallingAgainGainsAFloodNoRoom(t *testing.T) {
	d := directory(t)
	server := start(t, "server", d, true)
	start(t, "client", d, false).send("server", &protocol.Hello{})
	for len(server.events) < 2 {
		time.Sleep(time.Millisecond)
	}
	again := start(t, "client", d, false)
	again.send("server", &protocol.Hello{})
	again.expect("server", Down{})
	server.expect("client", &protocol.Hello{})
	again.send("server", &protocol.Leading{})
	server.expect("client", Down{}, &protocol.Leading{})
}

// Left to itself, TCP would go on sending into the partition for a quarter of an hour.
func TestALinkEndsInAPartitionAndIsDialledAfterIt(t *testing.T) {
	slow.Medium(t)
	if !drop.Possible {
		t.Skip("a partition needs Linux")
	}
	t.Parallel()
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	board := drop.NewBoard(func(int, string, int64) {})
	client.Socket = board.Add
	client.send("server", &protocol.Leading{Term: 1})
	server.expect("client", &protocol.Leading{Term: 1})

	board.Set([]drop.Cut{{Deaf: []string{"server"}}})
	client.send("server", &protocol.Leading{Term: 2}) // It arrives, but no acknowledgement does.
	client.expect("server", Down{})
	board.Set(nil)
	client.send("server", &protocol.Leading{Term: 3})
	server.expect("client", &protocol.Leading{Term: 2}, Down{}, &protocol.Leading{Term: 3})
}

// Sockets that were open before the silence stay deaf. A queue delays a later knock too, and a cut that has healed does not.
func TestAConnectorsSilentLinkToAReplicaEndsOnlyOnceAKnockOvertakesIt(t *testing.T) {
	slow.Test(t)
	if !drop.Possible {
		t.Skip("a partition needs Linux")
	}
	t.Parallel()
	d := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "L"}}, Members: []config.Member{
		{Name: "server", Role: config.Replica, Ledger: "L", Key: key("server").Public(), Address: loopback.Address(t)},
		{Name: "client", Role: config.Connector, Key: key("client").Public()},
	}}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	board := drop.NewBoard(func(int, string, int64) {})
	var sockets atomic.Int32
	client.Socket = func(peer string, fd syscall.RawConn) {
		if sockets.Add(1) <= 2 { // The link's, and the first knock's.
			board.Add(peer, fd)
		}
	}
	client.send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
	board.Set([]drop.Cut{{Deaf: []string{"server"}}})
	began := time.Now()
	client.send("server", &protocol.Hello{})
	select {
	case <-client.Urgent():
	case <-time.After(time.Minute):
		t.Fatal("the link has not ended")
	}
	if sockets.Load() < 3 && time.Since(began) < longestQueue {
		t.Error("the link ended though no knock was answered")
	}
}

func TestAPeerThatIsSlowToReadIsNotSilent(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	var want []any
	for range 16 { // More than the window and both sockets hold.
		m := &protocol.Void{Note: make([]byte, 1<<20)}
		client.send("server", m)
		want = append(want, m)
	}
	time.Sleep(4 * time.Second)
	server.expect("client", want...)
}

func TestADialDoesNotWaitForItsFirstAttempt(t *testing.T) {
	if !drop.Possible {
		t.Skip("a partition needs Linux")
	}
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	board := drop.NewBoard(func(int, string, int64) {})
	board.Set([]drop.Cut{{Deaf: []string{"server"}}})
	var first sync.Once
	client.Socket = func(peer string, fd syscall.RawConn) { first.Do(func() { board.Add(peer, fd) }) }
	client.send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
}

// withThreads gives the meshes that a test makes so many.
func withThreads(t *testing.T, threads int) {
	before := runtime.GOMAXPROCS(threads)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
}

func TestAPeersRateGrowsWithTheNodesThreads(t *testing.T) {
	d := directory(t)
	for threads, want := range map[int]int{1: 16 << 20, 2: 16 << 20, 4: 64 << 20, 16: 128 << 20} {
		withThreads(t, threads)
		if got := start(t, "server", d, false).rate.PerSecond; got != want {
			t.Errorf("with %d threads the rate is %d, and should be %d", threads, got, want)
		}
	}
}

func TestNoPeerIsReadFasterThanItsRate(t *testing.T) {
	slow.Test(t)
	withThreads(t, 2)
	d := directory(t)
	server, began := start(t, "server", d, true), time.Now()
	large := &protocol.Void{Note: make([]byte, 1<<20)}
	for i := range 4 { // Dialling again earns it nothing.
		client := start(t, "client", d, false)
		if i > 0 {
			client.send("server", &protocol.Hello{})
			server.expect("client", Down{}, &protocol.Hello{})
		}
		for range peerBurst >> 20 {
			client.send("server", large)
			server.expect("client", large)
		}
	}
	if took, least := time.Since(began), (3*peerBurst-1<<20)*time.Second/time.Duration(peerRate(2)); took < least {
		t.Errorf("it took %v, and should take %v", took, least)
	}
}

func TestEmptyItemsCostMoreThanTheirBytes(t *testing.T) {
	slow.Medium(t)
	withThreads(t, 2)
	d := directory(t)
	server, client, began := start(t, "server", d, true), start(t, "client", d, false), time.Now()
	empties := &protocol.Compare{Names: make([]string, 1<<15)}
	for range (peerBurst+peerRate(2)/2)/itemCost>>15 + 1 {
		client.send("server", empties)
		server.expect("client", empties)
	}
	if took := time.Since(began); took < time.Second/2 {
		t.Errorf("it took only %v", took)
	}
}

func TestOnlyALedgersOwnReplicasAreReadWithoutLimit(t *testing.T) {
	d := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "A"}, {ID: "X"}}}
	for name, role := range map[string]config.Role{"A/0": config.Replica, "A/1": config.Replica, "A/wallet": config.Wallet, "X/0": config.Replica} {
		d.Members = append(d.Members, config.Member{Name: name, Role: role, Key: key(name).Public(), Ledger: name[:1]})
	}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"A/0", "A/wallet"} {
		m := start(t, name, d, false)
		if own, other := m.newConn(d.Member("A/1"), true), m.newConn(d.Member("X/0"), true); own.charge(2*peerBurst) > 0 || other.charge(2*peerBurst) == 0 {
			t.Errorf("%s limits its own ledger's replica, or not another's", name)
		}
	}
}

// The stranger has used up its host's handshakes for minutes to come, and tries the member's name too.
func TestAStrangerAtAMembersAddressCannotKeepItOut(t *testing.T) {
	d := directory(t)
	server := start(t, "server", d, true)
	server.own.Load().handshakes.mu.Lock()
	server.own.Load().handshakes.limit.Charge(protocol.InstantOf(time.Now()), "127.0.0.1", 600*handshakeRate)
	server.own.Load().handshakes.mu.Unlock()
	stranger, _ := newCredentials(key("stranger"), d)
	stranger.ServerName = newHandshakes(key("stranger")).with(key("server").Public()).spell(key("client").Public(), 1)
	if _, err := tls.Dial("tcp", d.Member("server").Address, stranger.Config); err == nil {
		t.Error("the stranger was given a handshake")
	}
	start(t, "client", d, false).send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
}

// Tickets travel in the clear, so the stranger has seen one.
func TestATicketIsGoodOnlyOnce(t *testing.T) {
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	server.own.Load().handshakes.mu.Lock()
	server.own.Load().handshakes.limit.Charge(protocol.InstantOf(time.Now()), "127.0.0.1", 600*handshakeRate)
	server.own.Load().handshakes.mu.Unlock()
	stranger, _ := newCredentials(key("stranger"), d)
	stranger.ServerName = client.own.Load().handshakes.ticket(key("server").Public())
	for _, first := range []bool{true, false} {
		socket, err := tls.Dial("tcp", d.Member("server").Address, stranger.Config)
		if (err == nil) != first {
			t.Fatalf("the first use: %v; the handshake: %v", first, err)
		}
		if first {
			socket.Close()
		}
	}
	client.send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
}

func TestOneHostsConnectionsDoNotEndAnothers(t *testing.T) {
	var l lobby
	ended := map[string]int{}
	enter := func(host string) (leave func()) { return l.enter(host, func() { ended[host]++ }) }
	enter("far away")
	enter("done")()
	for range 3 * maxHandshakes {
		enter("stranger")
	}
	if want := map[string]int{"stranger": 2*maxHandshakes + 1}; !maps.Equal(ended, want) {
		t.Errorf("it ended %v", ended)
	}
}

func TestAnUnknownMessageIsSkippedAndTheLinkStaysUp(t *testing.T) {
	d := directory(t)
	server := start(t, "server", d, true)
	id, _ := newCredentials(key("client"), d)
	socket, err := tls.Dial("tcp", d.Member("server").Address, id.Config)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	var frames []byte
	for _, m := range []wire.Value{&wire.Unrecognized{Number: 999}, &protocol.Hello{}} {
		frames = appendFrame(frames, m)
	}
	if _, err := socket.Write(frames); err != nil {
		t.Fatal(err)
	}
	server.expect("client", &protocol.Hello{})
	server.send("client", &protocol.Hello{})
	want := appendFrame(nil, &protocol.Hello{})
	got := make([]byte, len(want))
	_ = socket.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := io.ReadFull(socket, got); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %x, want %x: %v", got, want, err)
	}
}
