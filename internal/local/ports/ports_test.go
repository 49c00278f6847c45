package ports

import "testing"

func TestNetworksShareNoPortEvenWithEveryNodeDown(t *testing.T) {
	// Were blocks not locked, 60 picks out of 352 would nearly always clash.
	taken := map[int]bool{}
	for range 60 {
		var p Range
		t.Cleanup(p.Release)
		port, err := p.Next()
		if err != nil || taken[port] {
			t.Fatalf("port %d: taken %v, error %v", port, taken[port], err)
		}
		taken[port] = true
	}
}

func TestAPortIsFreeUnlessSomebodyListensThere(t *testing.T) {
	var p Range
	t.Cleanup(p.Release)
	port, err := p.Next()
	if err != nil || !Free(port) {
		t.Fatalf("port %d is not free: %v", port, err)
	}
	l, err := listen(port)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if Free(port) {
		t.Errorf("port %d has a listener, and is called free", port)
	}
}
