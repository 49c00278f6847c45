package cli

import (
	"os"
	"strings"
	"testing"

	"example.com/relay/internal/config"
)

// exitStatus runs a command line in this process.
func exitStatus(line string) int {
	defer func(args []string) { os.Args = args }(os.Args)
	os.Args = append([]string{"relay"}, strings.Fields(line)...)
	return Main()
}

func TestAURLIsNotTakenForAFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, line := range []string{
		"ledger backup node.toml gs://backups/kenya", "ledger backup node.toml backup@nas:/kenya", "notary backup node.toml gs://backups",
		"ledger restore node.toml nightly gs://backups/kenya", "ledger verify gs://backups", "archive move node.toml s3://cold", "archive verify cold https://cold.example/a --trust 00",
		"keygen notary accra --address 127.0.0.1:7000 --folder s3://accra", "keygen notary accra --address 127.0.0.1:7000 --identities s3://keys",
		"init network.json --net s3://net", "pay a:1 b:1 5 --receipt s3://receipts/1", "pay a:1 --file wages.csv --key k --results s3://out",
	} {
		if status := exitStatus(line); status != 2 {
			t.Errorf("relay %s exits with %d", line, status)
		}
	}
	if made, err := os.ReadDir("."); err != nil || len(made) > 0 {
		t.Errorf("they made %v: %v", made, err)
	}
	if status := exitStatus("keygen notary accra --address 127.0.0.1:7000 --folder accra-2030-01-31T12:00"); status != 0 {
		t.Fatalf("with a colon in a folder's name, it exits with %d", status)
	}
	for _, setting := range []string{"data", "archive", "directory", "key_file"} {
		url := map[bool]string{true: "gs", false: "s3"}[setting == "archive"] + "://cold/accra"
		if err := os.WriteFile("node.toml", []byte("format = 1\n"+setting+" = '"+url+"'\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := config.Load("node.toml"); err == nil || !strings.Contains(err.Error(), "node.toml:2: "+url+" is a URL") {
			t.Errorf("with a URL as its %s: %v", setting, err)
		}
	}
}
