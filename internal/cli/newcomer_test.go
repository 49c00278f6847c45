package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"strings"
	"testing"

	"example.com/relay/internal/config"
)

func TestANewcomerIsNoFounderForWantOfADirectoryAtHand(t *testing.T) {
	t.Chdir(t.TempDir())
	keygen := func(args string) []byte {
		cmd, out := keygenCommand(), new(bytes.Buffer)
		cmd.SetArgs(strings.Fields(args))
		cmd.SetOut(out)
		cmd.SetErr(io.Discard)
		if err := cmd.Execute(); err != nil {
			t.Fatal(err)
		}
		return out.Bytes()
	}
	keygen("operator L/operator --asset KES")
	keygen("ledger L/a --address 127.0.0.1:7000")
	printed := keygen("ledger L/b --address 127.0.0.1:7010 --directory elsewhere.json")
	var entries config.Entries
	err := json.Unmarshal(printed, &entries)
	if entries.Keeper = config.NewKey().Public(); err == nil {
		err = config.WriteJSON("elsewhere.json", entries)
	}
	if err != nil {
		t.Fatal(err)
	}
	keygen("ledger L/c --address 127.0.0.1:7020 --config L.b/node.toml")
	for folder, founds := range map[string]bool{"L.a": true, "L.b": true, "L.c": false} {
		if _, err := os.Stat(folder + "/data/" + config.FirstRunFile); (err == nil) != founds {
			t.Errorf("%s is marked for a first run: %v", folder, !founds)
		}
	}
}
