package node_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/memdisk"
)

func TestNodesThatAnnounceThemselvesDoNotAllCallTheSameMembers(t *testing.T) {
	const notaries = 40
	var listed []string
	for i := range notaries {
		listed = append(listed, fmt.Sprintf(`{"id": "N%d"}`, i))
	}
	spec, err := local.ParseSpec([]byte(`{"format": 1, "bounds": {"message_ms": 100, "skew_ms": 50}, "trust": {"one": {"notaries": ["N0"], "f": 0}},
		"notaries": [` + strings.Join(listed, ",") + `], "ledgers": [{"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "trust": "one"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	n, err := local.Create(t.TempDir(), spec, local.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	called := map[string]bool{}
	for i := range notaries {
		c, err := n.Config(fmt.Sprint("N", i))
		if err != nil {
			t.Fatal(err)
		}
		u := node.WithUpdates(c, memdisk.New(), new(claimer), nil)
		u.Step(1, "", node.Announce{})
		for _, e := range u.Ready(1).Send {
			called[e.To] = true
		}
	}
	if len(called) < notaries/2 {
		t.Errorf("between them they have called %d members", len(called))
	}
}
