package lab

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "example.com/relay/"

// A rule forbids some packages to import others. A name that ends in a slash includes all within it.
type rule struct {
	why       string
	packages  []string
	except    []string
	forbidden []string
	allowed   []string // Among those.
	indirect  bool     // They may not even depend on them.
}

var rules = []rule{
	{
		why:      "the product has no cheats, faults or simulator in it",
		packages: []string{"cmd/relay"}, forbidden: []string{"lab/"}, indirect: true,
	},
	{
		why:      "another module must be able to use these, and all of their types",
		packages: []string{"client/", "protocol/"}, forbidden: []string{"internal/", "lab/"}, indirect: true,
	},
	{
		why:      "the consensus engine can be replaced",
		packages: []string{"client", "protocol/", "internal/"}, except: []string{"internal/notary/committee/comet"},
		forbidden: []string{"github.com/cometbft/"},
	},
	{
		why: "what decides does no I/O, so that the simulator runs the real thing",
		packages: []string{
			"internal/connector/", "internal/link/delay", "internal/flow", "internal/ledger/", "internal/ledger/client/ledgerclient",
			"internal/notary/", "internal/wallet/",
		},
		except:    []string{"internal/ledger/native/store", "internal/notary/store", "internal/connector/api", "internal/connector/treasury", "internal/wallet/api", "internal/wallet/api/http1", "internal/wallet/openpayments/"},
		forbidden: []string{"os/", "net/", "runtime/", "syscall", "github.com/cockroachdb/pebble/v2"},
	},
	{
		why:      "what firms agree on does no I/O",
		packages: []string{"protocol/"}, forbidden: []string{"os/", "net/", "syscall"},
	},
	{
		why:      "a connector knows the other roles only by their messages",
		packages: []string{"internal/connector/"}, forbidden: roles, allowed: []string{"internal/connector/", "internal/ledger/client/"},
	},
	{
		why:      "a wallet knows the other roles only by their messages, and by the rules for its own rows",
		packages: []string{"internal/wallet/"}, forbidden: roles, allowed: []string{"internal/wallet/", "internal/ledger/client/", "internal/ledger/firms/rows"},
	},
	{
		why:      "a notary knows the other roles only by their messages",
		packages: []string{"internal/notary/"}, forbidden: roles, allowed: []string{"internal/notary/"},
	},
	{
		why:      "a ledger knows the other roles only by their messages, and by how votes add up",
		packages: []string{"internal/ledger/"}, forbidden: roles, allowed: []string{"internal/ledger/", "internal/notary/ballot"},
	},
	{
		why:      "an account holder needs nothing of a replica",
		packages: []string{"internal/ledger/client/"}, forbidden: []string{"internal/ledger/"}, allowed: []string{"internal/ledger/client/"},
	},
	{
		why:      "a ledger's state and its log know nothing of who calls it",
		packages: []string{"internal/ledger/native/", "internal/ledger/firms/", "internal/ledger/replication/"}, forbidden: []string{"internal/ledger/server/"},
	},
	{
		why:      "what a gateway decides does no I/O",
		packages: []string{"internal/gateway/clearing", "internal/gateway/iso"}, forbidden: []string{"os/", "net/", "syscall", "github.com/jackc/"},
	},
	{
		why:      "a gateway knows its wallet only by the API and the bank's contract",
		packages: []string{"internal/gateway/"}, forbidden: roles,
	},
	{
		why:      "only a gateway needs a database",
		packages: []string{"client/", "protocol/", "internal/"}, except: []string{"internal/gateway"}, forbidden: []string{"github.com/jackc/"},
	},
	{
		why:      "a hub needs nothing of ours",
		packages: []string{"examples/iso20022/"}, forbidden: []string{"client/", "protocol/", "internal/", "lab/"},
	},
	{
		why: "what every role stands on knows none of them",
		packages: []string{
			"internal/config/", "internal/directory/", "internal/flow/", "internal/link/", "internal/node/", "internal/storage/", "internal/text/",
		},
		except:    []string{"internal/storage/backup"}, // It copies a replica's folder.
		forbidden: roles, allowed: []string{"internal/ledger/client/"},
	},
}

var roles = []string{"internal/connector/", "internal/ledger/", "internal/notary/", "internal/wallet/"}

func TestTheManualNamesEveryFolderOfTheProduct(t *testing.T) {
	manual, err := os.ReadFile("../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	folders, err := os.ReadDir("../internal")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(manual), "| In `internal/` |")
	for _, folder := range folders {
		if !strings.Contains(table, "\n| `"+folder.Name()+"` |") {
			t.Errorf("internal/%s has no row in docs/architecture.md: put it in a folder that has one, or add that", folder.Name())
		}
	}
}

func among(names []string, path string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return name == path || strings.HasSuffix(name, "/") && strings.HasPrefix(path+"/", name)
	})
}

func TestImports(t *testing.T) {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}};{{join .Imports " "}};{{join .Deps " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range rules {
		checked := 0
		for line := range strings.Lines(string(listing)) {
			parts := strings.Split(line, ";")
			name, imports := strings.TrimPrefix(parts[0], module), parts[1]
			if !among(r.packages, name) || among(r.except, name) {
				continue
			}
			checked++
			if r.indirect {
				imports = parts[2]
			}
			for path := range strings.FieldsSeq(imports) {
				path, ours := strings.CutPrefix(path, module)
				if among(r.forbidden, path) && !among(r.allowed, path) && (ours || !strings.HasPrefix(path, "internal/")) { // The standard library has its own.
					t.Errorf("%s must not import %s: %s", name, path, r.why)
				}
			}
		}
		if checked == 0 {
			t.Errorf("no package is under the rule that %s", r.why)
		}
	}
}
