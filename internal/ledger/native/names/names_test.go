package names

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

// Among so many, some hashes clash.
func TestEveryNameIsFoundAndListedInOrder(t *testing.T) {
	slow.Medium(t)
	const count = 300_000
	table, all := New(), make([]string, count)
	for i := range all {
		all[i] = fmt.Sprint("Al_", i*7919%count)
	}
	slices.Sort(all[100 : count/2])
	for i, name := range all {
		if i >= 100 && i < count/2 {
			table.Load(name)
		} else {
			table.Add(name)
		}
	}
	for i, name := range all {
		if n, found := table.Find(name); !found || n != i || table.Add(name) != i {
			t.Fatalf("%s is number %d, and not %d", name, n, i)
		}
		typed := "al-" + name[3:]
		if _, found := table.Find(typed); found || !table.HasLikeness(0, typed) || table.HasLikeness(1, typed) {
			t.Fatalf("%s is not just how %s is typed", typed, name)
		}
	}
	want := slices.DeleteFunc(slices.Sorted(slices.Values(all)), func(name string) bool { return strings.Compare(name, "Al_77") < 0 })
	var got []string
	for name := range table.From("Al_77") {
		got = append(got, string(name))
	}
	if !slices.Equal(got, want) {
		t.Errorf("%d names are listed, of %d", len(got), len(want))
	}
}
