package attacks_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/lab/slow"
)

// The older program is this tree, built without the reader of format 4.1.
func TestANetworkIsRolledAcrossASwitchOfFormatUnderLoad(t *testing.T) {
	slow.Heavy(t)
	s, replicas := newStaff(t, `"replicas": 3, "followers": 1`), []string{"A/0", "A/1", "A/2", "A/3"}
	newer, older := s.Executable, filepath.Join(t.TempDir(), "relay")
	must(exec.Command("go", "build", "-tags", "format4.0", "-o", older, "example.com/relay/cmd/relay").Output())
	s.Executable = older
	run(t, s.Network, "H")
	wallet, end := must(s.Client("A")), checkedLoad(t, s.Network)
	var opened []string
	// These are the accounts whose rows change.
	open := func(name string) {
		opened = append(opened, "A:"+name)
		s.await("an account to open", func() bool {
			r, err := wallet.ChangeAccounts(t.Context(), client.AccountChange{Action: "open", Accounts: opened[len(opened)-1:]})
			return err == nil && len(r.Refused) == 0
		})
	}
	restart := func(name, program string) {
		s.Stop(name)
		s.Executable = program
		must(0, s.Start(name))
		s.relay("admin", "wait", s.config(name))
	}
	hasFormat := func(format string) bool {
		return !slices.ContainsFunc(replicas, func(name string) bool { return s.status(name).Format != format })
	}
	open("ada")
	for _, node := range s.Spec.Nodes() {
		if node.Name != "H" && node.Name != "A/3" {
			restart(node.Name, newer)
		}
	}
	open("bob")
	if time.Sleep(time.Second); s.status(s.leader(replicas...)).Format != "4.0" {
		t.Fatal("the ledger has switched, though its follower could not read that")
	}
	restart("A/1", older) // There is still a way back.
	restart("A/3", newer)
	restart("A/1", newer)
	s.await("the switch", func() bool { return hasFormat("4.2") })
	open("eve")

	s.Stop("A/2")
	for _, command := range []string{string(config.Replica), "check"} {
		out, err := exec.Command(older, command, s.config("A/2")).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "switched to format 4.2, and this program reads only up to format 4.0") {
			t.Errorf("the older program's %q gives %v: %s", command, err, out)
		}
	}
	for _, name := range []string{"A/2", "A/0", "A/1", "A/3"} {
		restart(name, newer)
	}
	for _, account := range opened {
		s.await(account, func() bool { _, err := wallet.Account(t.Context(), account); return err == nil })
	}
	if paid, _ := end(); paid == 0 {
		t.Error("nothing was paid")
	}
	must(0, s.Err())
}
