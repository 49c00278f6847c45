package openpayments

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// An earlier release did not note whose token it was, so it may have been one that has since leaked and been changed.
func TestAStoreWithNoFingerprintKeepsNoConsent(t *testing.T) {
	s, err := openStore(vfs.NewMem(), "store")
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	g := &grant{head: head{Kind: grants, ID: recordID("1", time.Now(), "thief")}, State: issued}
	if err := s.do(func(t *tx) error { t.put(g); return nil }); err != nil {
		t.Fatal(err)
	}
	if err := s.adopt([]byte("the new token")); err != nil {
		t.Fatal(err)
	}
	if _, err := load[grant](s, grants, g.ID); !refused(err, protocol.NotFound) {
		t.Errorf("the grant is still there: %v", err)
	}
}
