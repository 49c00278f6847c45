package directory

import (
	"testing"

	"example.com/relay/protocol"
)

func TestOnlyAnAdmittedNewcomersOwnPapersAreWelcome(t *testing.T) {
	old, ours := register(t, connector("old")), key("new").Public()
	papers := register(t, connector("old"), connector("new")).Papers("new")
	if !old.Welcomes(papers, ours) {
		t.Fatal("a newcomer is not welcome")
	}
	with := func(r *Register, news *protocol.Directory) *Register {
		next, err := r.With(news, Operator)
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	changed := func(change func(*protocol.Directory)) *protocol.Directory {
		other := register(t, connector("new")).Papers("new")
		change(other)
		return other
	}
	known, identity := with(old, papers), papers.Entries[0].Identity
	expelled := with(known, &protocol.Directory{Admissions: []protocol.Admission{known.Admission(keeper, "new", identity, false)}})
	namesake := Edit(protocol.Entry{Name: "old", Role: protocol.ConnectorRole}, key("another identity"))
	namesake.Add(protocol.Node{Name: "old"}, key("new"))
	for name, welcome := range map[string]bool{
		"a stranger's replay":   old.Welcomes(papers, key("stranger").Public()),
		"what is already held":  known.Welcomes(papers, ours),
		"an expelled firm's":    expelled.Welcomes(papers, ours),
		"a name that is taken":  old.Welcomes(register(t, namesake).Papers("old"), ours),
		"no papers":             old.Welcomes(new(protocol.Directory), ours),
		"no admission":          old.Welcomes(changed(func(d *protocol.Directory) { d.Admissions = nil }), ours),
		"a forged entry":        old.Welcomes(changed(func(d *protocol.Directory) { d.Entries[0].Serial++ }), ours),
		"another keeper's word": old.Welcomes(changed(func(d *protocol.Directory) { d.Admissions[0] = old.Admission(key("thief"), "new", identity, true) }), ours),
		"a second firm":         old.Welcomes(admitted(old, connector("new"), connector("friend")), ours),
	} {
		if welcome {
			t.Errorf("%s is welcome", name)
		}
	}
	again := with(expelled, &protocol.Directory{Admissions: []protocol.Admission{expelled.Admission(keeper, "new", identity, true)}})
	if !expelled.Welcomes(again.Papers("new"), ours) {
		t.Error("a firm that has been admitted again is not welcome")
	}
}
