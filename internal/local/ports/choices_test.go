package ports

import "testing"

func TestPortsOfOutgoingConnectionsAreChosenLast(t *testing.T) {
	const low, safe = 16384, (16384 - firstPort) / blockSize
	order := choices(low, 32767)
	if len(order) != blocks {
		t.Fatalf("%d blocks of %d can be chosen", len(order), blocks)
	}
	for i, block := range order {
		if (block < safe) != (i < safe) {
			t.Fatalf("choice %d begins at port %d", i, firstPort+block*blockSize)
		}
	}
}
