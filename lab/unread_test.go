package lab

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// diskRead matches the calls that ask a disk what it has.
var diskRead = regexp.MustCompile(`\.(Stat|Lstat|List|ReadDir|ReadFile|Glob|Exists|has|firstStart|readBlock)$|^(files|raftlog|superblock)\.Read$`)

// mayGoUnread has the functions that take a failed read for an absent file, and why that does no harm.
var mayGoUnread = map[string]string{
	"admin.CheckData":      "it goes on to try the folder",
	"admin.checkWritable":  "a start meets the same error",
	"admin.readMachine":    "it reports no time of the machine",
	"backup.borrowOnce":    "the first error stands",
	"backup.growing":       "the file is copied, and not linked",
	"backup.put":           "the file is copied afresh",
	"backup.scrub":         "the file is copied afresh",
	"cli.isDirectoryOf":    "the flag is refused",
	"cli.isTerminal":       "it only chooses how to print",
	"cli.saveResults":      "it refuses to replace the file",
	"cli.versionCommand":   "it prints less",
	"cli.yieldCPU":         "it costs only speed",
	"closing.gone":         "the first error stands",
	"config.Pause":         "Safe.Open reads the same file",
	"config.private":       "reading the secret meets the same error",
	"connector.recallMark": "it searches further back for losses",
	"connector.save":       "it writes the file again",
	"ledger.Check":         "it refuses the settings",
	"ledger.checkFounded":  "a start reads the log again",
	"ledger.recallBoot":    "its clock must then be confirmed",
	"ledger.startAfresh":   "the disk is known to be corrupt, and the peers will say",
	"ledger.useUpMark":     "it removes the mark, and waits for witnesses",
	"local.Nodes":          "it lists the nodes of a trial network",
	"local.tail":           "it shows less of a log",
	"machineid.Boot":       "the clock must then be confirmed",
	"machineid.machineID":  "the node is taken to have moved, and waits",
	"ports.outgoing":       "there is a default",
	"prices.Recall":        "the file is never synced, so a start does without it",
	"wallet.Open":          "they are caches",
}

// "I could not read it" is never "there is none". files.Exists and files.List tell the two apart.
func TestNoFailedReadIsTakenForAbsence(t *testing.T) {
	err := filepath.WalkDir("../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, function := range droppers(file) {
			if name := file.Name.Name + "." + function; mayGoUnread[name] == "" {
				t.Errorf("%s: %s drops the error of a read", path, name)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheWaysToDropAnErrorAreRecognized(t *testing.T) {
	for body, drops := range map[string]bool{
		`names, _ := disk.List(dir)`:                                       true,
		`_, err := os.Stat(path); return err == nil`:                       true,
		`if _, err := os.Stat(path); err != nil { return nil }; use(err)`:  true,
		`_, err = os.Stat(path); err = next(); return err`:                 true,
		`if _, err := os.Stat(path); err != nil { return err }`:            false,
		`_, err := os.Stat(path); return errors.Is(err, fs.ErrNotExist)`:   false,
		`if _, err = os.Stat(path); err == nil { err = next() }; use(err)`: false,
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", fmt.Sprintf("package p; func f() { %s }", body), 0)
		if err != nil || drops != (len(droppers(file)) > 0) {
			t.Errorf("%s is misjudged (%v)", body, err)
		}
	}
}

// droppers names the functions that do nothing with the error of a read but compare it with nil.
func droppers(file *ast.File) (names []string) {
	ast.PreorderStack(file, nil, func(n ast.Node, around []ast.Node) bool {
		read, ok := n.(*ast.AssignStmt)
		if !ok || len(read.Lhs) != 2 || len(read.Rhs) != 1 {
			return true
		}
		call, isCall := read.Rhs[0].(*ast.CallExpr)
		failure, isLocal := read.Lhs[1].(*ast.Ident)
		function, inFunction := around[1].(*ast.FuncDecl)
		if isCall && isLocal && inFunction && diskRead.MatchString(types.ExprString(call.Fun)) && !heeded(failure.Name, read, around[len(around)-1], function) {
			names = append(names, function.Name.Name)
		}
		return true
	})
	return names
}

// heeded reports whether a variable is used after a read, and before a later statement of the same block sets it.
func heeded(name string, read *ast.AssignStmt, parent, function ast.Node) (used bool) {
	scope, end := function, function.End()
	if read.Tok == token.DEFINE {
		scope = parent
	}
	named := func(e ast.Expr) bool { return types.ExprString(e) == name }
	ast.PreorderStack(scope, nil, func(n ast.Node, around []ast.Node) bool {
		id, ok := n.(*ast.Ident)
		if !ok || !named(id) || id.Pos() < read.End() || id.Pos() > end {
			return true
		}
		switch user := around[len(around)-1].(type) {
		case *ast.BinaryExpr:
		case *ast.AssignStmt:
			if used = used || slices.ContainsFunc(user.Rhs, named); around[len(around)-2] == parent {
				end = user.End()
			}
		default:
			used = true
		}
		return true
	})
	return used && name != "_"
}
