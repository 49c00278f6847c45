package sim

import (
	"os/exec"
	"testing"

	"example.com/relay/lab/bugs"
)

func wantSeedToPass(t *testing.T, kind, seed string) {
	t.Helper()
	if said, err := exec.Command("go", "run", "../../cmd/relay-lab", "sim", kind, "--seed", seed, "--seeds", "1").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

func TestAReceiptVerifiesInTheRestoreOfSeed1283(t *testing.T) {
	bugs.Open(t, 3301, bugs.Always)
	wantSeedToPass(t, "--restore", "1283")
}

func TestABlameNamesSomebodyInSeed1523(t *testing.T) {
	bugs.Open(t, 3302, bugs.Always)
	wantSeedToPass(t, "--members", "1523")
}
