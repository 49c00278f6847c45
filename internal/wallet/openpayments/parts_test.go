package openpayments

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

func (s *store) add(r record) error {
	return s.do(func(t *tx) error { t.put(r); return nil })
}

func day(text string) time.Time {
	t, _ := time.Parse(time.DateOnly, text)
	return t
}

func TestIntervals(t *testing.T) {
	for _, c := range [][3]string{
		{"R/2027-01-31T00:00:00Z/P1M", "2027-01-30", "-1 false"},
		{"R/2027-01-31T00:00:00Z/P1M", "2027-02-27", "0 true"},
		{"R/2027-01-31T00:00:00Z/P1M", "2027-02-28", "1 true"},
		{"R/2027-01-31T00:00:00Z/P1M", "2027-03-30", "1 true"},
		{"R-1/2027-01-31T00:00:00Z/P1M", "2127-01-31", "1200 true"},
		{"R2/2027-01-01T00:00:00Z/P1W", "2027-01-14", "1 true"},
		{"R2/2027-01-01T00:00:00Z/P1W", "2027-01-15", "2 false"},
		{"R/2027-01-01T00:00:00Z/2027-01-11T00:00:00Z", "2027-01-21", "2 true"},
		{"R/0001-01-01T00:00:00Z/PT1S", "2027-01-01", "63934358400 true"},
		{"R3/P1DT12H/2027-01-10T00:00:00Z", "2027-01-06", "-3 true"},
		{"R3/P1DT12H/2027-01-10T00:00:00Z", "2027-01-05", "-4 false"},
		{"R3/P1DT12H/2027-01-10T00:00:00Z", "2027-01-10", "0 false"},
	} {
		v, ok := parseInterval(c[0])
		if !ok || fmt.Sprint(v.periodAt(day(c[1]))) != c[2] {
			t.Errorf("%v: got %+v", c, v)
		}
	}
	for _, text := range []string{"", "R/P1M/P1M", "R/2027-01-01T00:00:00Z/P", "R/2027-01-01T00:00:00Z/PT0S", "R/2027-01-02T00:00:00Z/2027-01-01T00:00:00Z"} {
		if _, ok := parseInterval(text); ok {
			t.Errorf("%q was read", text)
		}
	}
}

func TestALimitStartsAfreshOnlyInALaterPeriod(t *testing.T) {
	g := &grant{Access: []access{{Type: outgoingPayments, Limits: &limits{Interval: "R/2027-01-01T00:00:00Z/P1M", Debit: &amount{Value: 100}}}}}
	pay := func(date string, cost int64, allowed bool) *outgoing {
		p := &outgoing{head: head{Created: day(date)}, price: price{Debit: amount{Value: cost}}}
		if err := g.admit(p); (err == nil) != allowed {
			t.Fatalf("%d on %s: %v", cost, date, err)
		} else if allowed {
			g.Spent = g.Spent.in(p.Period).plus(p)
		}
		return p
	}
	january := pay("2027-01-31", 100, true)
	pay("2027-01-31", 1, false)
	february := pay("2027-02-01", 100, true)
	pay("2027-01-15", 1, false) // The clock went back.
	january.Failure = &client.Error{}
	g.Spent.settle(january)
	pay("2027-02-01", 1, false)
	february.Sent = 90
	g.Spent.settle(february)
	pay("2027-02-01", 11, false)
	pay("2027-02-01", 10, true)
}

func TestWhatStrangersMakeIsBoundedAndPerishes(t *testing.T) {
	s, err := openStore(vfs.NewMem(), "store")
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	s.room.Size = 8 // Of which one source has a quarter.
	server := &Server{store: s}
	server.network.Store(new(config.Directory))
	add := func(id, perishes string) error {
		return server.add(&quote{head: head{Kind: quotes, ID: id, Perishes: day(perishes)}}, "source")
	}
	got := []error{add("kept", ""), add("b", "2027-01-01"), add("b", "2027-01-03"), add("a", "2027-01-01")}
	if full := add("c", "2027-01-01"); !refused(full, protocol.Busy) {
		t.Errorf("a full store said %v", full)
	}
	got = append(got, s.sweep(day("2027-01-02")), add("c", "2027-01-03"), s.sweep(day("2027-01-04")))
	var left []string
	got = append(got, s.do(func(t *tx) error { left = slices.Collect(t.scan("", "", false)); return nil }))
	if !slices.Equal(got, make([]error, len(got))) || !slices.Equal(left, []string{"format", madeBy("") + "quote/kept", "quote/kept"}) {
		t.Errorf("got %v, and left %q", got, left)
	}
}

func TestNoClientCanTakeTheRoomOfOthers(t *testing.T) {
	disk := vfs.NewMem()
	s := new(Server)
	open := func() {
		var err error
		if s.store, err = openStore(disk, "store"); err != nil {
			t.Fatal(err)
		}
		s.store.room.Size = 64
	}
	open()
	defer func() { s.store.close() }()
	network := &config.Directory{
		Ledgers: []config.Ledger{{ID: "B"}},
		Members: []config.Member{
			{Name: "B/0", Role: config.Replica, Ledger: "B", Key: protocol.PublicKey{1}},
			{Name: "B/wallet", Role: config.Wallet, Ledger: "B", Key: protocol.PublicKey{2}, API: "https://b.example"},
		},
	}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	s.network.Store(network)
	fill := func(client, source string) (made int) {
		for s.add(&quote{head: head{Kind: quotes, ID: rand.Text(), Client: client, Perishes: day("2027-01-01")}}, source) == nil {
			made++
		}
		return made
	}
	got := []int{
		fill("key one", "here"), fill("key two", "here"), fill("https://elsewhere.example/op/accounts/1", "here"),
		fill("https://b.example/op/accounts/../1", "here"), fill("key three", "there"), fill("https://b.example/op/accounts/1", "here"),
	}
	s.store.close()
	open()
	got = append(got, fill("key four", "here"), fill("https://b.example/op/accounts/1", "there"), fill("https://b.example/op/accounts/2", "here"))
	if want := []int{16, 0, 0, 0, 8, 10, 0, 0, 5}; !slices.Equal(got, want) {
		t.Errorf("they made %v, want %v", got, want)
	}
}

func TestAStoreThatAReadFindsCorruptIsSetAsideAtTheNextStart(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewMem()
	s, err := openStore(disk, "store")
	check(err)
	for i := range 1000 {
		check(s.add(&grant{head: head{Kind: grants, ID: fmt.Sprint(i)}, Token: rand.Text()}))
	}
	check(errors.Join(s.db.Flush(), s.close()))
	names, err := disk.List("store")
	check(err)
	table := "store/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	data, err := files.Read(disk, table)
	check(err)
	data[len(data)/3]++
	check(files.Replace(disk, table, data))

	count := func() (n int, err error) {
		s, err := openStore(disk, "store")
		check(err)
		err = s.do(func(t *tx) error { n = len(slices.Collect(t.scan("grant/", "", false))); return nil })
		return n, errors.Join(err, s.close())
	}
	if n, err := count(); err == nil {
		t.Errorf("it read %d grants from a corrupt table", n)
	}
	if n, err := count(); n != 0 || err != nil {
		t.Errorf("after a restart: %d grants, %v", n, err)
	}
}

func TestPublicAddresses(t *testing.T) {
	for want, addresses := range map[bool][]string{
		true:  {"203.0.114.1", "2a00::1"},
		false: {"127.0.0.1", "10.1.2.3", "169.254.169.254", "100.64.0.1", "0.0.0.0", "::1", "::ffff:10.0.0.1", "fd00::1", "64:ff9b::a00:1", "2002:a00:1::"},
	} {
		for _, address := range addresses {
			if public(netip.MustParseAddr(address)) != want {
				t.Errorf("%s: want %v", address, want)
			}
		}
	}
}

func TestOffersAreAnsweredInTheirSendersTurns(t *testing.T) {
	var o offers
	for _, id := range []string{"ended", "dust", "more dust", "yet more"} {
		o.add(&offer{Payment: client.Payment{ID: id, Sender: "B:flood"}})
	}
	o.add(&offer{Payment: client.Payment{ID: "other", Sender: "B:other"}})
	o.remove("ended")
	var order []string
	for p := o.next(); p != nil; p = o.next() {
		order = append(order, p.ID)
	}
	if !slices.Equal(order, []string{"other", "dust", "more dust", "yet more"}) {
		t.Errorf("they were answered in the order %q", order)
	}
}

func TestOneSourceCannotTakeEveryPlaceForRequests(t *testing.T) {
	s := &Server{requests: flow.Room{Size: maxRequests}}
	for range maxRequests {
		s.enter("here")
	}
	if s.enter("here") || !s.enter("there") {
		t.Error("the flood should be refused, and nobody else")
	}
}

func TestAFewAddressesCannotTakeEveryStrangersRoom(t *testing.T) {
	s, err := openStore(vfs.NewMem(), "store")
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	for _, source := range "abcdefghijklmnopqrstuvwxyz" {
		for s.room.Fits("", 1, string(source)) {
			s.room.Take("", 1, string(source))
		}
	}
	server := &Server{store: s}
	server.network.Store(new(config.Directory))
	if err := server.add(&quote{head: head{Kind: quotes, ID: "a", Perishes: day("2027-01-01")}}, "newcomer"); err != nil {
		t.Error(err)
	}
}
