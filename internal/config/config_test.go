package config

import "testing"

func TestSet(t *testing.T) {
	connector, wallet := File{Connector: &ConnectorSettings{Pairs: []Pair{{From: "A"}}, Limits: Limits{Heavy: 7}}}, File{}
	for _, f := range []*File{&connector, &wallet} {
		if err := f.Set("connector.limits.off=true"); err != nil {
			t.Fatal(err)
		}
		if f.Set("connector.limits.of=true") == nil {
			t.Error("a misspelt setting was taken")
		}
	}
	if c := connector.Connector; c.Limits != (Limits{Off: true, Heavy: 7}) || len(c.Pairs) != 1 || wallet.Connector != nil {
		t.Errorf("the setting left %+v and %+v", c, wallet.Connector)
	}
}

// A ledger writes zeros for the watcher of an account that has none.
func TestNoMemberHasAKeyOfZeros(t *testing.T) {
	if d := (Directory{Format: Format, Members: []Member{{Name: "mallory", Role: Client}}}); d.Index() == nil {
		t.Error("it could read every account")
	}
}
