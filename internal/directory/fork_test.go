package directory

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

func TestNoEntryFromAnOldCopyBringsARevokedKeyBack(t *testing.T) {
	firm := connector("C")
	r := register(t, firm)
	backup := Edit(firm.Entry, firm.Signer())
	firm.Replace("C", key("next"), 1)
	r, _ = r.With(entries(firm.Sign()), Peer)
	backup.Sign()
	later := backup.Sign()
	for _, from := range []Source{Peer, Operator, Self, Editor} {
		if next, _ := r.With(entries(later), from); next != r {
			t.Errorf("it is taken from source %d", from)
		}
	}

	firm.Join(&later)
	if next, err := r.With(entries(firm.Sign()), Peer); next == r || firm.Serial <= later.Serial {
		t.Errorf("an entry that follows both is refused: %v", err)
	}
}

// A firm signs from two copies of its offline folder, and gives each entry to a node that has yet to hear of the other.
func TestARevocationSpreadsPastARivalWithItsSerial(t *testing.T) {
	bugs.Open(t, 405, bugs.Always)
	firm := connector("C")
	r := register(t, firm)
	backup := Edit(firm.Entry, firm.Signer())
	firm.Replace("C", key("next"), 1)
	revoking, _ := r.With(entries(firm.Sign()), Operator)
	rival, _ := r.With(entries(backup.Sign()), Operator)
	c := newChain(revoking, rival)
	if c.pass(time.Minute); !c.last().Firm("C").Entry.Revoked(key("C").Public().Key()) {
		t.Error("the revocation has not crossed an honest link in a minute")
	}
}
