package openpayments

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/slow"
)

// busyLedger is a ledger on which the reading of account 1 never ends. It says when another of the register's is read.
type busyLedger struct {
	slate
	other node.Bell
}

func (w *busyLedger) Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error) {
	switch address[len(address)-1] {
	case '1':
		<-ctx.Done()
		return nil, ctx.Err()
	case '2':
		w.other.Ring()
	}
	return w.slate.Inscribe(ctx, address, name, text)
}

func TestABusyAccountDoesNotHoldUpTheReadingOfAnIdleOne(t *testing.T) {
	slow.Timed(t)
	w := &busyLedger{slate{texts: map[string][]byte{registerName(0): []byte("1 2")}}, node.NewBell()}
	s := bareServer(t, w)
	ctx, stop := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	reading.Go(func() { s.keepRegister(ctx, "0") })
	select {
	case <-w.other:
	case <-time.After(2 * time.Second):
		t.Error("account 2 has not been read")
	}
}

// A tallied ledger is 50 ms away, and notes what has been read. The grants of an account named busy… never end.
type tallied struct {
	slate
	read sync.Map
}

func (w *tallied) Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error) {
	if name == placeName(0) && strings.Contains(address, "busy") {
		<-ctx.Done()
	}
	if !node.Sleep(ctx, 100*time.Millisecond) {
		return nil, ctx.Err()
	}
	w.read.Store(address+" "+name, true)
	return w.slate.Inscribe(ctx, address, name, text)
}

func TestALongRegisterIsReadInSeconds(t *testing.T) {
	const idle = 300
	for _, busy := range []int{registerWidth - 1, registerWidth} {
		synctest.Test(t, func(t *testing.T) {
			w := &tallied{slate: slate{texts: map[string][]byte{}}}
			for i := range busy {
				w.texts[registerName(i)] = []byte("busy" + strconv.Itoa(i))
			}
			for i := range idle {
				w.texts[registerName(busy+i)] = []byte(strconv.Itoa(i))
			}
			s := bareServer(t, w)
			var reading sync.WaitGroup
			defer reading.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			reading.Go(func() { s.keepRegister(ctx, "0") })
			wantAll := func(name string) {
				for i := range idle {
					if _, ok := w.read.Load(s.address(strconv.Itoa(i)) + " " + name); !ok {
						t.Fatalf("behind %d busy accounts, %q of account %d has not been read", busy, name, i)
					}
				}
			}
			time.Sleep(5 * time.Second)
			wantAll(keyListName(0))
			if busy < registerWidth { // One reader is left for their grants.
				time.Sleep(30 * time.Second)
				wantAll(placeName(0))
			}
		})
	}
}
