// Reference writes the manual's reference from the code. Run it from the top of the tree:
//
//	go run ./lab/reference
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
)

const folder = "docs/reference"

var pages = map[string]func(p *page){
	"commands.md": commands,
	"settings.md": settings,
	"limits.md":   limits,
	"refusals.md": refusals,
}

func main() {
	log.SetFlags(0)
	for name := range pages {
		text, err := render(".", name)
		if err == nil {
			err = os.WriteFile(filepath.Join(folder, name), []byte(text), 0o644)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}

func render(tree, name string) (string, error) {
	p := &page{tree: tree}
	p.WriteString("<!-- Written from the code by `go run ./lab/reference`. Do not edit. -->\n")
	pages[name](p)
	if len(p.faults) > 0 {
		return "", fmt.Errorf("%s: %s", name, strings.Join(p.faults, "; "))
	}
	return p.String(), nil
}

// A page is Markdown in the making.
type page struct {
	strings.Builder
	tree   string
	faults []string // What the code does not say, and should.
}

func (p *page) fault(format string, args ...any) {
	p.faults = append(p.faults, fmt.Sprintf(format, args...))
}

// block writes a heading or a paragraph.
func (p *page) block(format string, args ...any) { fmt.Fprintf(p, "\n"+format+"\n", args...) }

func (p *page) table(columns ...string) {
	p.block("| %s |\n|%s", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
}

var inCell = strings.NewReplacer("|", `\|`, "\n", " ", "<", "&lt;")

func (p *page) row(cells ...string) {
	for _, cell := range cells {
		fmt.Fprintf(p, "| %s ", inCell.Replace(cell))
	}
	p.WriteString("|\n")
}

func code(text string) string { return "`" + text + "`" }
