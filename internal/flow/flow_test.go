package flow

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func fill(q *Queue[string], n, cost int, path ...string) {
	for range n {
		q.Push(path[len(path)-1], cost, path...)
	}
}

func served(q *Queue[string], n int) map[string]int {
	counts := map[string]int{}
	for range n {
		name, _ := q.Pop()
		counts[name]++
	}
	return counts
}

func wantShares(t *testing.T, got, want map[string]int) {
	t.Helper()
	for name, n := range want {
		if got[name] < n-2 || got[name] > n+2 {
			t.Errorf("served %v, want about %v", got, want)
			return
		}
	}
}

func TestNamesAreServedEqualCosts(t *testing.T) {
	var q Queue[string]
	fill(&q, 1000, 1, "cheap")
	fill(&q, 1000, 10, "dear")
	fill(&q, 1000, 1, Urgent)
	wantShares(t, served(&q, 910), map[string]int{"cheap": 100, "dear": 10, Urgent: 800})
}

func TestManyAccountsGainACallerNothing(t *testing.T) {
	var q Queue[string]
	for i := range 100 {
		fill(&q, 10, 1, "hostile", fmt.Sprint(i))
	}
	fill(&q, 100, 1, "honest", "a")
	fill(&q, 100, 1, "honest", "b")
	wantShares(t, served(&q, 200), map[string]int{"a": 50, "b": 50})
}

func TestALightSenderWaitsForNoBacklog(t *testing.T) {
	var q Queue[string]
	fill(&q, 100_000, 50, "heavy")
	for range 100 {
		served(&q, 7)
		q.Push("light", 1, "light")
		if served(&q, 2)["light"] != 1 {
			t.Fatal("it waited for more than one item")
		}
	}
}

func TestPausingCancelsNoDebt(t *testing.T) {
	var q Queue[string]
	fill(&q, 1000, 1, "steady")
	counts := map[string]int{}
	for range 1010 {
		if q.Len("sly") == 0 {
			q.Push("sly", 50, "sly")
		}
		name, _ := q.Pop()
		if counts[name]++; name == "sly" {
			q.Charge(50, "sly")
			q.Drop("sly")
		}
	}
	wantShares(t, counts, map[string]int{"sly": 10})
}

func TestEndlessNewNamesStarveNobodyAndAreForgotten(t *testing.T) {
	var q Queue[string]
	fill(&q, 10_000, 1, "old")
	old := 0
	for i := range 9000 {
		if q.Len() == q.Len("old") {
			q.Push("new", 1, fmt.Sprint(i))
		}
		old += served(&q, 1)["old"]
	}
	if old < 2000 || len(q.root.order) > 10 {
		t.Errorf("the old name had %d turns of 9000, and %d names are remembered", old, len(q.root.order))
	}
}

func TestARoundGivesEachNameAQuantum(t *testing.T) {
	var q Queue[string]
	fill(&q, 100, 1, "small")
	fill(&q, 100, 30, "large")
	var rounds []string
	for range 4 {
		counts := map[string]int{}
		for name := range q.Round(10) {
			counts[name]++
		}
		rounds = append(rounds, fmt.Sprint(counts["large"]))
		if counts["small"] < 10 || counts["small"] > 20 {
			t.Errorf("a round served %v", counts)
		}
	}
	if want := []string{"1", "0", "0", "1"}; !slices.Equal(rounds, want) && !slices.Equal(rounds, []string{"1", "0", "1", "0"}) {
		t.Errorf("the large items were served %v in four rounds", rounds)
	}
}

func TestEachPathKeepsItsOrderAndItsCounts(t *testing.T) {
	var q Queue[int]
	r, waiting := rand.New(rand.NewPCG(1, 2)), map[[2]string][]int{}
	pathOf := map[int][2]string{}
	for i := range 20_000 {
		path := [2]string{fmt.Sprint(r.IntN(4)), fmt.Sprint(r.IntN(4))}
		switch action := r.IntN(100); {
		case action < 50:
			q.Push(i, 3, path[:]...)
			waiting[path], pathOf[i] = append(waiting[path], i), path
		case action < 52:
			q.Drop(path[:]...)
			delete(waiting, path)
		case action < 60:
			q.Charge(r.IntN(20), path[:]...)
		case q.Len() > 0:
			item, _ := q.Pop()
			if path = pathOf[item]; waiting[path][0] != item {
				t.Fatalf("%v: got %d before %d", path, item, waiting[path][0])
			}
			waiting[path] = waiting[path][1:]
		}
		if n := len(waiting[path]); q.Len(path[:]...) != n || q.Cost(path[:]...) != 3*n || q.Cost() != 3*q.Len() {
			t.Fatalf("%v: %d are waiting, and the queue says %d", path, n, q.Len(path[:]...))
		}
	}
}

func TestALimitChargesOnlyItsName(t *testing.T) {
	l, now := Limit{PerSecond: 100, Burst: 10}, protocol.Instant(1e15)
	if !l.Allow(now, "a", 10) || l.Allow(now, "a", 1) || !l.Allow(now, "b", 10) {
		t.Error("each name should have one burst")
	}
	if wait := l.Charge(now, "a", 200); wait != 2*time.Second {
		t.Errorf("a debt of 200 takes %v to pay", wait)
	}
	for i := range 10_000 {
		l.Allow(now.Add(time.Duration(i)*200*time.Microsecond), fmt.Sprint(i), 1)
	}
	if now = now.Add(2 * time.Second); l.Allow(now, "a", 1) || len(l.buckets) > 200 {
		t.Errorf("a debt was forgotten, or idle names were not: there are %d", len(l.buckets))
	}
}

func TestALimitOutlivesAClockThatIsSetBack(t *testing.T) {
	l, now := Limit{PerSecond: 100, Burst: 10}, protocol.Instant(1e15)
	l.Charge(now, "a", 110)
	now = now.Add(-time.Hour)
	if l.Allow(now, "a", 1) || !l.Allow(now.Add(2*time.Second), "a", 1) {
		t.Error("the debt should take a second to pay, as before")
	}
}

func TestHeavyUsersLeaveRoomForALightOne(t *testing.T) {
	r := Room{Size: 1200}
	for range r.Size {
		for _, name := range []string{"a", "b", "c"} {
			if r.Fits(name, 1) {
				r.Take(name, 1)
			}
		}
	}
	if r.Total() != 900 || !r.Fits("light", 150) {
		t.Errorf("three names hold %d of %d", r.Total(), r.Size)
	}
	if r.Free("a", 300); !r.Fits("b", 150) {
		t.Error("what was freed cannot be used")
	}
}

func TestANamesPartOfARoomIsSharedWithinIt(t *testing.T) {
	r := Room{Size: 1000}
	fill := func(name, account string) (taken int) {
		for ; r.Fits(name, 1, account); taken++ {
			r.Take(name, 1, account)
		}
		return taken
	}
	if first, second := fill("wallet", "1"), fill("wallet", "2"); first != 250 || second != 125 || r.Held("wallet") != 375 {
		t.Errorf("two accounts took %d and %d", first, second)
	}
	r.Free("wallet", 250, "1")
	if again := fill("wallet", "1"); again != 187 {
		t.Errorf("the first took %d of what the second left", again)
	}
	if other := fill("other", "1"); other != 172 {
		t.Errorf("another wallet's account took %d", other)
	}
}

func TestAPathThatIsNotReadyKeepsItsItemsAndEarnsNothing(t *testing.T) {
	var q Queue[string]
	for range 100 {
		q.Push("held", 1, "caller", "held")
		q.Push("free", 1, "caller", "free")
	}
	served := 0
	for item := range q.Serve(func(item string) bool { return item == "free" }) {
		if served++; item != "free" || served == 50 {
			break
		}
	}
	if served != 50 || q.Len("caller", "held") != 100 || q.Cost() != 150 {
		t.Fatalf("%d were served, %d are held back, and %d wait", served, q.Len("caller", "held"), q.Cost())
	}
	held := 0
	for range 20 {
		if item, _ := q.Pop(); item == "held" {
			held++
		}
	}
	if held < 9 || held > 11 {
		t.Errorf("once ready, it got %d turns of 20", held)
	}
}
