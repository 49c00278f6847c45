package place

import (
	"fmt"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload/generate"
)

func TestNoMachineNorTheFirstThirdHasWhatANationCannotDoWithout(t *testing.T) {
	slow.Medium(t)
	w, _, err := generate.Find("lost-machines").Make(generate.Options{Seed: 1, On: "national", Outside: true, Rate: 10_000_000, Seconds: 10})
	if err != nil {
		t.Fatal(err)
	}
	var hosts []string
	for i := range 27 {
		hosts = append(hosts, fmt.Sprint("m", i))
	}
	machines, err := Deal(w, hosts)
	if err != nil {
		t.Fatal(err)
	}
	at, thirds := map[string]*Machine{}, map[string]int{}
	for _, m := range machines {
		if even := m.Load * float64(len(hosts)); even < 0.95 || even > 1.05 {
			t.Errorf("%s has %.2f of an even share", m.Host, even)
		}
		for _, n := range m.Nodes {
			if at[n.Name] = m; n.Role == config.Replica {
				thirds[n.Ledger] |= 1 << m.Third
			}
		}
	}
	for _, n := range w.Network.Nodes() {
		if at[n.Name] == nil || n.Partner != "" && at[n.Name].Third == at[n.Partner].Third || n.Role == config.Replica && thirds[n.Ledger] != 1<<Thirds-1 {
			t.Errorf("%s is nowhere, or shares a third with its partner or another replica", n.Name)
		}
	}
	for name, trust := range w.Network.Trust {
		together, inFirst := map[*Machine]int{}, 0
		for _, notary := range trust.Notaries {
			if together[at[notary]]++; at[notary].Third == 0 {
				inFirst++
			}
			if max(together[at[notary]], inFirst) > trust.F {
				t.Errorf("more than f of the notaries of %s are on %s, or in the first third", name, at[notary].Host)
			}
		}
	}
	if len(at) != 8100 {
		t.Errorf("it placed %d nodes", len(at))
	}
}
