package link

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Each message's first packet is lost. Then so are the first two repeats of one, which on a sound line would end the link.
func TestALinkOutlastsASilenceOnALineThatKeepsLosingPackets(t *testing.T) {
	slow.Timed(t)
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	hello := &protocol.Leading{Term: 1}
	client.send("server", hello)
	server.expect("client", hello)
	ours, theirs := client.peers["server"].conns[0], server.peers["client"].conns[0]
	loseUntil := func(enough func(delivery) bool) {
		drop := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		_ = theirs.fd.Control(func(fd uintptr) {
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &drop)
		})
		client.Send("server", hello)
		for state := underWay; !enough(state) && ours.ctx.Err() == nil; state, _ = ours.delivery() {
			client.Flush()
			time.Sleep(time.Millisecond)
		}
		if ours.checkDelivery(time.Now()); ours.ctx.Err() != nil {
			t.Fatal("the link has ended")
		}
		_ = theirs.fd.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
		server.expect("client", hello)
		for ours.checkDelivery(time.Now()) != acknowledged && ours.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	for range 3 {
		loseUntil(func(state delivery) bool { return state >= repeated })
	}
	loseUntil(func(state delivery) bool { return state == silent })
}

// TCP probes a peer whose process answers late, and the peer's machine reports each probe as a duplicate.
func TestRepeatsThatWereNotNeededAreNoLoss(t *testing.T) {
	m, now := &Mesh{}, time.Now()
	c := lineTo(m, "C")
	var info unix.TCPInfo
	deliver := func(repeats, duplicates uint32) {
		info.Bytes_acked, info.Data_segs_out = info.Bytes_acked+1, info.Data_segs_out+1+repeats
		info.Total_retrans, info.Dsack_dups = info.Total_retrans+repeats, info.Dsack_dups+duplicates
		c.noteOutput(now, outputOf(&info))
	}
	for range 20 {
		deliver(1, 1)
	}
	deliver(1, 0)
	if deliver(0, 1); c.loss.lossy(now) { // That report came after its delivery was noted.
		t.Fatal("a line that has lost nothing is lossy")
	}
	deliver(1, 0)
	if deliver(1, 0); !c.loss.lossy(now) {
		t.Error("repeats that were needed have not made it lossy")
	}
}
