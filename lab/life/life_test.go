package life

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed that TestOtherLives plays")
	seeds     = flag.Uint64("seeds", 1, "how many it plays")
	restores  = flag.Int("restores", 2, "how many restores a life has")
)

func TestAProvidersLife(t *testing.T) {
	slow.Test(t)
	live(t, 1)
}

func TestASecondProvidersLife(t *testing.T) {
	slow.Test(t)
	live(t, 2)
}

func TestAThirdProvidersLife(t *testing.T) {
	slow.Test(t)
	live(t, 3)
}

func TestOtherLives(t *testing.T) {
	if *firstSeed == 0 {
		t.Skip("give -seed, or run lab/long seeds")
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { live(t, seed) })
	}
}

func live(t *testing.T, seed uint64) {
	w := newWorld(t, seed)
	var all sync.WaitGroup
	all.Go(func() {
		defer w.end()
		w.found()
		for _, p := range w.providers {
			all.Go(p.answerOffers)
		}
		w.play((*plan).firstDay)
		w.payEveryWay()
		story := rand.New(rand.NewPCG(seed, 0))
		for round := range *restores {
			w.turnover = []int{0, 2, 4}[(int(seed)+round)%3]
			w.harsh = round >= 2
			doomed := pick(story, w.providers)
			w.play((*plan).ordinaryDay)
			w.play(func(c *plan) { c.backUp(doomed); c.ordinaryDay() })
			for range story.IntN(3) {
				w.play((*plan).ordinaryDay)
			}
			w.play(func(c *plan) { c.disaster(doomed) })
			if w.harsh && story.IntN(2) == 0 {
				w.play((*plan).ordinaryDay)
				w.play(func(c *plan) { c.disaster(doomed) })
			}
			doomed.backup = nil
		}
		w.play((*plan).ordinaryDay)
		w.play(func(c *plan) { c.theft(w.providers[seed%2]) })
		w.play((*plan).ordinaryDay)
		w.payEveryWay()
		w.askAgain(w.moves)
	})
	all.Wait()
	t.Log(w.tally())
}
