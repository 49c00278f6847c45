package directory

import (
	"fmt"
	"testing"
)

func TestASieveHidesNoFirm(t *testing.T) {
	var firms []*Draft
	for i := range 60 {
		firms = append(firms, connector(fmt.Sprint("firm", i)))
	}
	table, err := OpenTable(register(t, firms...).Pack(), nil)
	if err != nil {
		t.Fatal(err)
	}
	for i := range firms {
		if f, _ := table.firm(fmt.Sprint("customer", i)); f.Entry != nil || table.sieve.Load() == nil {
			t.Fatalf("a customer has %v, or has left no sieve", f.Entry)
		}
		if f, _ := table.firm(fmt.Sprint("firm", i)); f.Entry == nil {
			t.Fatalf("firm %d is not found", i)
		}
	}
}
