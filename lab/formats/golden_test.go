package formats

import (
	"flag"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const root = "../.."

var (
	update      = flag.Bool("update", false, "rewrite the schema and the vectors, unless that breaks something")
	allowBreaks = flag.Bool("break", false, "with -update, rewrite them even so")
)

// pin compares a committed file with what the code gives now. breaks lists what would stop working if that replaced it.
func pin(t *testing.T, name, now string, breaks func(committed string) []string) {
	path := filepath.Join(root, name)
	committed, err := os.ReadFile(path)
	if !*update || !*allowBreaks {
		if err != nil {
			t.Fatal(err)
		}
		if broken := breaks(string(committed)); len(broken) > 0 {
			t.Fatalf("This change breaks %s:\n\n%s\n\ndocs/formats.md says how to change a format safely. If you have only renamed something in Go, or no release has this format yet, run:\n\tgo test ./lab/formats -update -break",
				name, strings.Join(broken, "\n"))
		}
	}
	if *update {
		if err := os.WriteFile(path, []byte(now), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if string(committed) != now {
		t.Fatalf("%s is out of date, though nothing breaks. Run:\n\tgo test ./lab/formats -update", name)
	}
}

// sources parses the code in some folders and those within them, but for its tests.
func sources(t testing.TB, folders ...string) (files []*ast.File) {
	for _, folder := range folders {
		err := filepath.WalkDir(filepath.Join(root, folder), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "test/") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
			files = append(files, file)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return files
}
