package lab

import (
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
	indirect  bool // They may not even depend on them.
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
		packages: []string{"client", "protocol/", "internal/"}, except: []string{"internal/notary/comet"},
		forbidden: []string{"github.com/cometbft/"},
	},
	{
		why: "what decides does no I/O, so that the simulator runs the real thing",
		packages: []string{
			"internal/connector/", "internal/delay", "internal/flow", "internal/ledger/", "internal/ledgerclient",
			"internal/notary/", "internal/wallet/",
		},
		except:    []string{"internal/ledger/store", "internal/notary/store", "internal/wallet/api", "internal/wallet/openpayments/"},
		forbidden: []string{"os/", "net/", "runtime/", "syscall", "github.com/cockroachdb/pebble/v2"},
	},
	{
		why:      "what firms agree on does no I/O",
		packages: []string{"protocol/"}, forbidden: []string{"os/", "net/", "syscall"},
	},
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
				if among(r.forbidden, path) && (ours || !strings.HasPrefix(path, "internal/")) { // The standard library has its own.
					t.Errorf("%s must not import %s: %s", name, path, r.why)
				}
			}
		}
		if checked == 0 {
			t.Errorf("no package is under the rule that %s", r.why)
		}
	}
}
