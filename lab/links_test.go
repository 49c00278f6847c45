package lab

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	fenced    = regexp.MustCompile("(?s)```.*?```")
	link      = regexp.MustCompile(`\]\(([^):\s]+)\)`) // One with a colon leads out of the tree.
	heading   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInSlug = regexp.MustCompile(`\]\(.*?\)|[^\pL\pN _-]`)
)

func TestEveryLinkBetweenPagesLeadsSomewhere(t *testing.T) {
	tree := os.DirFS("..")
	pages, anchors := map[string]string{}, map[string][]string{}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (name == "out" || name == ".git" || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if path.Ext(name) != ".md" {
			return nil
		}
		text, err := fs.ReadFile(tree, name)
		pages[name] = fenced.ReplaceAllString(string(text), "")
		for _, h := range heading.FindAllStringSubmatch(pages[name], -1) {
			anchors[name] = append(anchors[name], strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
		}
		return err
	})
	if err != nil || pages["README.md"] == "" {
		t.Fatalf("read %d pages: %v", len(pages), err)
	}

	for page, text := range pages {
		for _, l := range link.FindAllStringSubmatch(text, -1) {
			file, anchor, _ := strings.Cut(l[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(tree, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, l[1])
			} else if anchor != "" && !slices.Contains(anchors[target], anchor) {
				t.Errorf("%s links to %s, which has no such heading", page, l[1])
			}
		}
	}
}
