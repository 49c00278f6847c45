package notary_test

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/memstore"
	"example.com/relay/protocol"
)

// A foundingRoom is honest notaries with the default limit on seats, whose logs do nothing.
type foundingRoom struct {
	*cast
	now   protocol.Instant
	cores []*notary.Notary
}

type idleLog struct{}

func (idleLog) Offer(int, []byte)         {}
func (idleLog) Receive(int, []byte)       {}
func (idleLog) Lost(int)                  {}
func (idleLog) Checkpoint(uint64, uint64) {}

// found has a wallet ask some of the notaries for the committee of a set of them, and lets ten seconds pass.
func (r *foundingRoom) found(wallet string, set, asked uint) protocol.CommitteeID {
	var c protocol.Committee
	for i, m := range r.committee.Members {
		if set&(1<<i) != 0 {
			c.Members = append(c.Members, m)
		}
	}
	for i, core := range r.cores {
		if asked&(1<<i) != 0 {
			core.Step(r.now, wallet, &protocol.Found{Committee: c})
		}
	}
	for range 10 {
		for i, core := range r.cores {
			for _, e := range core.Ready(r.now).Send {
				if to := slices.Index(r.names, e.To); to >= 0 {
					r.cores[to].Step(r.now, r.names[i], e.Message)
				}
			}
		}
		r.now = r.now.Add(time.Second)
	}
	for _, core := range r.cores {
		core.Ready(r.now)
	}
	return c.ID()
}

// Hostile wallets ask for committees that nobody needs. No notary is faulty. A day later an honest wallet asks for all seven.
func TestTwoWalletsCannotTakeAllOfANotarysSeatsForGood(t *testing.T) {
	bugs.Open(t, 113, bugs.Always)
	for hostile := 1; hostile <= 2; hostile++ { // One is the control.
		t.Run(fmt.Sprint(hostile, " wallets"), func(t *testing.T) {
			r := &foundingRoom{cast: newCast(t, 7, func() string { return "" }), now: dawn}
			for i := range hostile {
				name := fmt.Sprint("crook", i)
				r.network.Ledgers = append(r.network.Ledgers, config.Ledger{ID: name})
				r.network.Members = append(r.network.Members, config.Member{Name: name, Role: config.Wallet, Ledger: name, Key: keyOf(name).Public()})
			}
			if err := r.network.Index(); err != nil {
				t.Fatal(err)
			}
			for i, name := range r.names {
				openLog := func(protocol.Committee, protocol.PrivateKey, uint64) notary.Log { return idleLog{} }
				r.cores = append(r.cores, notary.New(r.config(name), memstore.New(), openLog, protocol.Hash{byte(1 + i)}))
			}

			var fours []uint // Committees of n0 and three others, eight for each wallet.
			for set := uint(1); len(fours) < 8*hostile; set += 2 {
				if bits.OnesCount(set) == 4 {
					fours = append(fours, set)
				}
			}
			// Each is first put to its members one at a time, so that none is finished. That passes the check of a wallet's share, for good.
			for i, set := range fours {
				for member := range r.cores {
					r.found(fmt.Sprint("crook", i%hostile), set, set&(1<<member))
				}
			}
			for i, set := range fours {
				r.found(fmt.Sprint("crook", i%hostile), set, set)
			}

			r.now = r.now.Add(24 * time.Hour)
			wanted := r.found("wallet", 1<<7-1, 1<<7-1)
			status := r.cores[0].Status()
			if !slices.ContainsFunc(status.Seats, func(s notary.SeatStatus) bool { return s.Committee == wanted }) {
				t.Errorf("the honest wallet gets no committee with n0, which has %d seats; willing: %v", len(status.Seats), status.Willing)
			}
		})
	}
}
