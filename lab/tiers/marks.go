package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
)

// A test is listed once for each mark that it has.
type test struct{ folder, name, mark string }

// findMarked leaves out the tests of open bugs, which lab/bugs/list finds.
// It refuses a mark outside a Test function, since no tier would run the tests that it skips.
func findMarked(root string) (tests []test, err error) {
	err = filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			calls := callsIn(declaration)
			for _, mark := range []string{"Timed", "Heavy", "Test", "Wanted"} {
				if !calls["slow."+mark] || calls["bugs.Open"] {
					continue
				}
				f, ok := declaration.(*ast.FuncDecl)
				if !ok || f.Recv != nil || !strings.HasPrefix(f.Name.Name, "Test") {
					return fmt.Errorf("%s: call slow.%s in the Test function itself", path, mark)
				}
				tests = append(tests, test{filepath.ToSlash(filepath.Dir(path)), f.Name.Name, mark})
			}
		}
		return nil
	})
	return tests, err
}

// callsIn returns the calls of the form a.B.
func callsIn(node ast.Node) map[string]bool {
	calls := map[string]bool{}
	for n := range ast.Preorder(node) {
		if call, ok := n.(*ast.CallExpr); ok {
			if selector, ok := call.Fun.(*ast.SelectorExpr); ok {
				if from, ok := selector.X.(*ast.Ident); ok {
					calls[from.Name+"."+selector.Sel.Name] = true
				}
			}
		}
	}
	return calls
}
