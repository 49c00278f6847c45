package main

import (
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	fenced = regexp.MustCompile("(?s)```.*?```")
	link   = regexp.MustCompile(`\]\(([^):#\s]+)[^):\s]*\)`) // One with a colon leads out of the tree.
)

// manual returns the documents, the files for deploying, and whatever the documents link to, so that their links work in an archive too.
func manual(tree fs.FS) (contents, error) {
	files := contents{}
	for _, name := range []string{"README.md", "CHANGELOG.md", "LICENSE", "deploy", "docs"} {
		if err := files.add(tree, name, true); err != nil {
			return nil, err
		}
	}
	for _, page := range slices.Collect(maps.Keys(files)) {
		for _, target := range files.linksOf(page) {
			if err := files.add(tree, target, false); err != nil {
				return nil, err
			}
		}
	}
	return files, nil
}

func (files contents) linksOf(page string) (targets []string) {
	if path.Ext(page) == ".md" {
		for _, l := range link.FindAllSubmatch(fenced.ReplaceAll(files[page], nil), -1) {
			targets = append(targets, path.Join(path.Dir(page), string(l[1])))
		}
	}
	return targets
}

// add takes a file or a folder. Unless it is wanted whole, a folder that has a README is only that, and any other has no subfolders.
func (files contents) add(tree fs.FS, root string, whole bool) error {
	if _, err := fs.Stat(tree, path.Join(root, "README.md")); err == nil && !whole {
		root = path.Join(root, "README.md")
	}
	return fs.WalkDir(tree, root, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && name != root && !whole:
			return fs.SkipDir
		case !entry.IsDir() && !strings.HasPrefix(entry.Name(), "."):
			files[name], err = fs.ReadFile(tree, name)
		}
		return err
	})
}
