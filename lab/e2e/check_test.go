package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestMistakesInFilesNameTheirLineAndTheirFix(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.run(`for L in A B; do
		relay keygen operator $L/operator --asset X --scale 2 >$L.json && relay keygen ledger $L/0 --address 127.0.0.1:1 >$L.0.json
	done
	relay keygen notary N --address 127.0.0.1:1 >N.json && relay directory add *.json &&
	relay keygen connector C --address 127.0.0.1:1 --trust N >C.json`)
	t.expect(1, "relay check C/node.toml", "C/node.toml:3:", "relay directory add")
	t.run("relay directory add C.json C.json && relay check C/node.toml", "C: ok", "f = 1 takes 4 notaries, and 1 are named")
	t.expect(1, "cat C/key C/admin-token identities/C.key identities/keeper | grep -F -f - C.json directory.json C/node.toml")

	starter, err := os.ReadFile(filepath.Join(t.dir, "C", "node.toml"))
	t.check(err)
	good := string(starter) + "[[connector.pairs]]\nfrom = 'A'\nto = 'B'\nrate = [1, 1]\n[[connector.pairs]]\nfrom = 'B'\nto = 'A'\nrate = [2, 1]\n"
	for _, m := range []struct{ was, is, complaint string }{
		{"format = 1", "format = 2", "reads only format = 1"},
		{"key_file = 'key'", "key_file = '../N/key'", "the directory lists"},
		{"data = 'data'", "retention = '1h'\ndata = 'data'", "only a ledger's replica"},
		{"listen = '127.0.0.1:2'", "listen = '2'", "HOST:PORT"},
		{"token_file = 'admin-token'", "token_file = 'none'", "openssl rand"},
		{"[connector]", "[wallet]\n[connector]", "remove the [wallet] section"},
		{"[connector]", "[webhook]\nurl = 'https://hooks.example'\n[connector]", "openssl rand -base64"},
		{"[connector]", "[webhook]\nsecret_file = 'key'\n[connector]", "must start with http"},
		{"max_hold = '1h0m0s'", "max_hold = 'soon'", "soon"},
		{"max_hold = '1h0m0s'", "max_hlod = '1h'", "max_hlod"},
		{"rate = [2, 1]", "rate = [2, 0]", "two positive integers"},
	} {
		t.write("C/node.toml", strings.Replace(good, m.was, m.is, 1))
		line := 1 + strings.Count(good[:strings.Index(good, m.was)], "\n")
		for _, command := range []string{"check", "connector"} {
			t.expect(1, "relay "+command+" C/node.toml", fmt.Sprintf("C/node.toml:%d: ", line), m.complaint)
		}
	}
	t.write("C/node.toml", good)
	t.write("C/data/format-1", "")
	t.expect(1, "relay connector C/node.toml", "has format-1")

	// A start cannot tell this mistake from a ledger that it heard of on a lost disk. So it warns, and goes on to open its data.
	t.write("C/node.toml", strings.Replace(good, "to = 'A'", "to = 'Z'", 1))
	at := fmt.Sprintf("C/node.toml:%d: ", 1+strings.Count(good[:strings.Index(good, "to = 'A'")], "\n"))
	t.expect(1, "relay check C/node.toml", at, `no ledger "Z"`)
	t.expect(1, "relay connector C/node.toml", "WARN", at, `no ledger \"Z\"`, "has format-1")
	t.write("C/node.toml", good)

	t.run("relay keygen wallet A/wallet --address 127.0.0.1:1 >A.wallet.json && relay directory add A.wallet.json")
	t.expect(1, `echo "cert_file = 'none'" >>A.wallet/node.toml && relay check A.wallet/node.toml`, "A.wallet/node.toml:", "HTTPS needs")
	t.expect(1, "sed -i.bak 's/^customers = 0/customers = 5/' A.0/node.toml && relay check A.0/node.toml", "the identity of the ledger's wallet")

	t.run("cp directory.json before")
	t.expect(1, "relay keygen notary N --address 127.0.0.1:1", "never written over")
	t.expect(1, "relay keygen notary N --address 127.0.0.1:1 --folder N2", "--replace")
	t.expect(1, "relay keygen notary N --address 127.0.0.1:1 --folder N2 --identities other", "the name N is taken")
	t.run("relay keygen notary N --address 127.0.0.1:1 --folder N2 --identities other --directory none >N2.json")
	t.expect(1, "relay directory add N2.json", "name_taken")
	t.expect(1, "relay directory remove N --identities other", "only the directory's keeper")
	t.expect(1, "sed 's/127.0.0.1:1/127.0.0.1:2/; s/\"serial\": 1/\"serial\": 2/' N.json >N3.json && relay directory add N3.json", "bad_signature")
	t.expect(2, "relay keygen notary M --address 127.0.0.1:1 --spare", "only a ledger's replica")
	t.expect(1, "relay directory remove A/0", "relay ledger replicas")
	t.expect(2, "relay keygen operator Z/operator --asset X --scale -1", "decimal places")
	t.expect(2, "relay keygen ledger A/../1 --address 127.0.0.1:1", "letters, digits")
	t.expect(2, "relay admin relaod C/node.toml", "unknown command")
	t.run("cmp directory.json before")
	t.run("relay version && relay completion bash", "links: relay/5", "complete ")
}

func TestCheckRefusesAFolderOrAnAddressThatAStartCannotHave(test *testing.T) {
	t := newTerminal(test)
	t.run("relay keygen notary N --address 127.0.0.1:7000 >N.json && relay directory add N.json && cp N/node.toml good")
	t.run("ls -A N >before && relay check N/node.toml && ls -A N | cmp - before")
	for edit, complaint := range map[string]string{
		"s|^data = .*|data = 'key'|":       "cannot be a data folder",
		"s|^data = .*|data = 'key/below'|": "cannot be a data folder",
		"s|^data = .*|data = '/proc/x'|":   "cannot be a data folder",
		"s|127.0.0.1:7000|192.0.2.1:7000|": "cannot listen at 192.0.2.1:7000",
		"s|^listen = '127.0.0.1:7001'|plain_http = true\\\\\nlisten = '192.0.2.1:7001'|": "cannot listen at 192.0.2.1:7001",
	} {
		t.expect(1, `sed "`+edit+`" good >N/node.toml && relay check N/node.toml`, complaint)
	}
}

func TestCheckRefusesANotaryWithoutItsArchive(test *testing.T) {
	slow.Medium(test)
	t := newOffice(test)
	t.run(`sed -i -e '/^archive *=/d' -e '1i archive = "cold"' N/node.toml`)
	t.expect(1, "relay check N/node.toml", "the archive's folder must be made")
	t.run("mkdir N/cold && relay check N/node.toml", "N: ok")
}
