package node

import (
	"testing"
	"time"
)

func TestAWaitForACPUDoesNotEndASendersTurn(t *testing.T) {
	for strain, want := range map[time.Duration]int{2 * time.Millisecond: 1, 30 * time.Millisecond: 20} {
		var inbox Inbox[int]
		for i := range 20 {
			inbox.Add(i, "", true, 0)
		}
		served := 0
		inbox.Round(func(int) time.Duration {
			served++
			return Strain(strain).discount(100 * time.Millisecond)
		})
		if served != want {
			t.Errorf("with waits of %v for a CPU, a round took %d inputs", strain, served)
		}
	}
}
