package flow

import (
	"strconv"
	"testing"

	"example.com/relay/protocol"
)

var accounts = func() (names []string) {
	for i := range 1 << 12 {
		names = append(names, strconv.Itoa(i))
	}
	return names
}()

// Each round has twenty items, from accounts that seldom come again.
func BenchmarkQueue(b *testing.B) {
	var q Queue[int]
	for i := 0; b.Loop(); i++ {
		q.Push(i, 100, accounts[i%3], accounts[i%len(accounts)])
		for i%20 == 0 && q.Len() > 0 {
			q.Pop()
		}
	}
}

func BenchmarkRoom(b *testing.B) {
	r := Room{Size: 1 << 20}
	for i := 0; b.Loop(); i++ {
		if account := accounts[i%len(accounts)]; r.Fits("wallet", 1, account) {
			r.Take("wallet", 1, account)
		}
		if i >= 20 {
			r.Free("wallet", 1, accounts[(i-20)%len(accounts)])
		}
	}
}

func BenchmarkLimit(b *testing.B) {
	l := Limit{PerSecond: 1000, Burst: 1000}
	for i := 0; b.Loop(); i++ {
		l.Charge(protocol.Instant(1e15+i), accounts[i%30], 1)
	}
}
