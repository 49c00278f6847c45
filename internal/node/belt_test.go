package node

import (
	"math/rand/v2"
	"testing"
)

func TestABeltDoesEachItemOnceAndInOrderHoweverBusyItsCoreIs(t *testing.T) {
	defer SetBusy(false)
	random, done := rand.New(rand.NewPCG(1, 2)), 0
	belt := Belt[int]{Load: 3, Do: func(item *int) {
		if *item != done {
			t.Errorf("item %d comes in place %d", *item, done)
		}
		done++
	}}
	for item := range 20_000 {
		belt.Put(&item)
		switch random.IntN(40) {
		case 0:
			SetBusy(random.IntN(3) > 0)
		case 1:
			if belt.Wait(); done != item+1 {
				t.Fatalf("%d of %d are done after a wait", done, item+1)
			}
		}
	}
}

func TestABusyCoreGoesOnWhileItsBeltWorks(t *testing.T) {
	defer SetBusy(false)
	SetBusy(true)
	passed := make(chan int)
	belt := Belt[int]{Load: 1, Do: func(item *int) { passed <- *item }}
	belt.Put(new(7)) // It would never return if it did the work itself.
	if got := <-passed; got != 7 {
		t.Errorf("the belt was given %d", got)
	}
	belt.Wait()
}
