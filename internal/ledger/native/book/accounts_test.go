package book

import (
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

func TestCustomersTakeNoMoreMemoryOnceUsed(t *testing.T) {
	s, err := store.Open(vfs.Default, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	genesis := &config.LedgerSettings{Customers: 100_000, CustomerBalance: 10}
	b, err := New("L", genesis, s)
	if err != nil {
		t.Fatal(err)
	}
	// Each of these customers gives the next one a unit.
	pay := func(every int) (live int) {
		for n := 0; n < genesis.Customers; n += every {
			b.adjust(strconv.Itoa(n), -1, 0)
			b.adjust(strconv.Itoa(n+1), 1, 0)
		}
		if err := s.Checkpoint(store.Mark{})(b.Save()()); err != nil {
			t.Fatal(err)
		}
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // The first only ages what is in pools.
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	if few, most := pay(100), pay(4); most-few > 1<<20 {
		t.Errorf("48,000 more customers took %d bytes", most-few)
	}
	if b, err = New("L", genesis, s); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]int{"300": 8, "301": 12, "302": 10, "304": 9, "0304": 0, "100000": 0} {
		if got := b.Balance(name).Available; int(got) != want {
			t.Errorf("after a restart, %s has %d and not %d", name, got, want)
		}
	}
	var listed []string
	for page := (&protocol.Balances{More: true}); page.More; {
		page = b.Balances(strings.Join(listed[max(len(listed)-1, 0):], ""), 3000)
		for _, a := range page.Accounts {
			listed = append(listed, a.Account)
		}
	}
	if !slices.IsSorted(listed) || len(slices.Compact(listed)) != 50_000 {
		t.Errorf("page by page, %d accounts are listed", len(listed))
	}
	if used := len(b.Balances("", genesis.Customers).Accounts); used != 50_000 {
		t.Errorf("%d accounts are listed as used", used)
	}
}
