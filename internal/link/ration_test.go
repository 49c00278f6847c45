package link

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/protocol"
)

// A slower machine makes no more attempts in a second, so the limit is worked out from the time that has passed.
func TestAWalletsAttemptsDoNotGrowWithThePeersThatItCannotReach(t *testing.T) {
	const peers = 100
	nobody := loopback.Address(t)
	d := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "L"}}, Members: []config.Member{
		{Name: "L/0", Role: config.Replica, Ledger: "L", Key: key("L/0").Public()},
		{Name: "L/wallet", Role: config.Wallet, Ledger: "L", Key: key("L/wallet").Public()},
	}}
	for i := range peers {
		name := fmt.Sprint("C", i)
		d.Members = append(d.Members, config.Member{Name: name, Role: config.Connector, Key: key(name).Public(), Address: nobody})
	}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	wallet, began := start(t, "L/wallet", d, false), time.Now()
	defer wallet.stop()
	var attempts atomic.Int64
	wallet.Socket = func(string, syscall.RawConn) { attempts.Add(1) }
	for _, name := range d.Names(config.Connector) {
		wallet.send(name, &protocol.WatchListing{})
	}
	const free = peers * freeDials
	for downs := 0; downs < free+4*rationPerBeat; downs++ {
		wallet.Handle(<-wallet.Events(), func(from string, _ any) { wallet.send(from, &protocol.WatchListing{}) })
	}
	time.Sleep(2 * beat)
	made := attempts.Load()
	if most := free + 2*rationPerBeat*int64(time.Since(began)/beat+2); made > most {
		t.Errorf("it has made %d attempts in %v, where %d are allowed", made, time.Since(began), most)
	}
}

func TestOneAnsweredTurnSoonBringsEveryLinkBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peers, roundTrips = 384, 20 * time.Millisecond
		var r ration
		var healed atomic.Bool
		var attempts, linked atomic.Int64
		for range peers {
			go func() {
				for r.await(t.Context()) {
					attempts.Add(1)
					answered := healed.Load()
					if time.Sleep(roundTrips); answered {
						linked.Add(1)
						r.earn()
						return
					}
				}
			}()
		}
		time.Sleep(10 * beat)
		if n := attempts.Load(); n > 11*rationPerBeat {
			t.Errorf("%d attempts were made in ten beats", n)
		}
		healed.Store(true)
		if time.Sleep(beat + 5*roundTrips); linked.Load() != peers {
			t.Errorf("only %d links are back", linked.Load())
		}
	})
}

func TestADialThatHasEndedTakesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r ration
		ended, end := context.WithCancel(t.Context())
		for range 100 {
			go r.await(ended)
		}
		synctest.Wait()
		end()
		synctest.Wait()
		began := time.Now()
		if r.await(t.Context()); time.Since(began) > beat {
			t.Errorf("the next has waited for %v", time.Since(began))
		}
	})
}
