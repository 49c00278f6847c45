package operator_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/operator"
)

func TestALateCommandIsNotToldOfAnotherThatDoesNotExist(t *testing.T) {
	c := new(config.Node)
	c.KeyFile = filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(c.KeyFile, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	late, cancel := context.WithCancel(t.Context())
	cancel()
	for range 50 {
		release, err := operator.NewLine(c, nil).Hold(late)
		if err != nil {
			t.Fatal(err)
		}
		release()
	}
}
