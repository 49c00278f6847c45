package local

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestTheKeeperCannotPassForALedgerAtANodeThatHasLostItsDisk(t *testing.T) {
	bugs.Open(t, 6280, bugs.Always)
	o := newOffice(t)
	o.run("L00/0")
	o.check(os.Remove(filepath.Join(o.Path("L00/0", DataFolder), config.MemoryFile)))
	o.publish(directory.Edit(o.draft("L01").Entry, config.NewKey()))
	if _, err := o.Config("L00/0"); !errors.Is(err, protocol.NameTaken) {
		t.Errorf("it starts with an impostor under a name that it knew: %v", err)
	}
}
