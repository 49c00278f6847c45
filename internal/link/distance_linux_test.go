package link

import (
	"bytes"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestADelayHoldsBackEachMessageAndTheEndInOrder(t *testing.T) {
	const far = 50 * time.Millisecond
	d := directory(t)
	server, client := start(t, "server", d, false), start(t, "client", d, false)
	server.Delay = func(string) func(int) time.Duration {
		return func(int) time.Duration { return far }
	}
	if err := server.Listen(d.Member("server").Address); err != nil {
		t.Fatal(err)
	}
	takes := func(act func(), want ...any) {
		t.Helper()
		began := time.Now()
		act()
		if server.expect("client", want...); time.Since(began) < far {
			t.Errorf("it took only %v", time.Since(began))
		}
	}
	for _, size := range []int{1, readSize, 1 << 20, 2} {
		m := &protocol.Void{Note: bytes.Repeat([]byte{7}, size)}
		takes(func() { client.send("server", m, &protocol.Hello{}) }, m, &protocol.Hello{})
	}
	takes(func() { client.drop(client.peer("server"), func(string, any) {}) }, Down{})
}
