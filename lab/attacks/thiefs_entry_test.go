package attacks_test

// The connector H has copied the key file of N1. It lists that key in its own entry, with a good proof.

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestAThiefCannotKeepItsVictimFromRevoking(t *testing.T) {
	bugs.Open(t, 43, bugs.Always)
	const victim = "N1"
	for _, attack := range []bool{false, true} {
		t.Run(map[bool]string{false: "control, it only has the key", true: "it lists the key as its own"}[attack], func(t *testing.T) {
			n := start(t, spec, "H")
			h, stolen := must(n.Config("H")), must(n.Config(victim))
			own := must(config.Safe(filepath.Join(n.Dir, local.SafeFolder)).Open("H", h.Self().Firm))
			if attack {
				own.Nodes[0].Key, own.Nodes[0].Proof = stolen.Key.Public(), stolen.Key.Sign(protocol.Possession(own.Identity, "H"))
			}
			news := &protocol.Directory{Entries: []protocol.Entry{own.Sign()}}
			ctx, hangUp := context.WithTimeout(t.Context(), 2*time.Second)
			defer hangUp()
			mesh := must(link.New(ctx, h.Key, h.Network))
			serve(ctx, mesh, ignore, 500*time.Millisecond, func(int) { mesh.Send(victim, news, false) })

			// The commands of docs/guides/keys.md, "After a theft".
			script := `"$0" keys change "$1" --stolen 24h >entry.json && "$0" directory add entry.json && "$0" admin reload "$1"`
			cmd := exec.Command("sh", "-c", script, n.Executable, n.Path(victim, local.ConfigFile))
			cmd.Dir = n.Dir
			if output, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("%s cannot revoke its key: %v\n%s", victim, err, output)
			}
			time.Sleep(2 * time.Second)
			if firm := must(n.Config("A/0")).Network.Member(victim).Firm; !firm.Revoked(stolen.Key.Public().Key()) {
				t.Errorf("the stolen key still signs for %s", victim)
			}
			if _, err := n.Config(victim); err != nil {
				t.Errorf("%s could not start again: %v", victim, err)
			}
		})
	}
}
