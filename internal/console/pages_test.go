package console

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

// playPages runs a case of testdata/pages.js, which needs Node.js and no browser.
func playPages(t *testing.T, name string) {
	slow.Medium(t)
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS("web")))
	check(t, os.CopyFS(dir, os.DirFS("testdata")))
	check(t, os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type": "module"}`), 0o600))
	if output, err := exec.CommandContext(t.Context(), "node", filepath.Join(dir, "pages.js"), name).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestAPageDoesNotSayThatAReceiverWhoHasSignedIsAwaited(t *testing.T) { playPages(t, "awaited") }

func TestAHopThatWasNotTracedIsNotCalledNeverLocked(t *testing.T) { playPages(t, "untraced") }

func TestAConsoleThatSeesNoNodesDoesNotVouchForThem(t *testing.T) { playPages(t, "blind") }

func TestAHistoryShowsTheFilterThatIsInForce(t *testing.T) { playPages(t, "filter") }

func TestAHistorySaysThatThereAreOlderPayments(t *testing.T) { playPages(t, "older") }

func TestAnUntouchedFormOfCounterpartiesChangesNothing(t *testing.T) { playPages(t, "lists") }

func TestAMemoIsForOnePayment(t *testing.T) { playPages(t, "memo") }

func TestAnOrderInDoubtCanBeSentAgainBesideALikePayment(t *testing.T) {
	bugs.Open(t, 5451, bugs.Always)
	playPages(t, "again")
}
