package formats

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A Code method is run once, on a zero value. One that decided anything would silently leave fields out.
func TestACodeMethodOnlyListsFields(t *testing.T) {
	files, methods := token.NewFileSet(), 0
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return nil // Other tests make and remove files meanwhile.
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		byName := map[string]map[string]*ast.FuncDecl{"Code": {}, "Varies": {}}
		for _, d := range file.Decls {
			if f, ok := d.(*ast.FuncDecl); ok && f.Recv != nil && f.Type.Results == nil && byName[f.Name.Name] != nil {
				byName[f.Name.Name][types.ExprString(f.Recv.List[0].Type)] = f
			}
		}
		for receiver, f := range byName["Code"] {
			methods++
			isNoCall := func(s ast.Stmt) bool { _, call := s.(*ast.ExprStmt); return !call }
			if byName["Varies"][receiver] == nil && slices.ContainsFunc(f.Body.List, isNoCall) {
				t.Errorf("%s: %s does more than list its fields, so it must be a wire.Varying", files.Position(f.Pos()), receiver)
			}
		}
		return nil
	})
	if err != nil || methods < 100 {
		t.Fatalf("found %d methods: %v", methods, err)
	}
}
