// Release builds the archives of a release. The same commit and Go toolchain give the same bytes, on any machine.
//
//	go run ./lab/release v4.4 [FOLDER]
package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var platforms = []platform{{"darwin", "amd64"}, {"darwin", "arm64"}, {"linux", "amd64"}, {"linux", "arm64"}}

type platform struct{ os, arch string }

// contents maps an archive's paths to their bytes.
type contents map[string][]byte

func main() {
	log.SetFlags(0)
	args := append(os.Args[1:], "out/release")
	if len(args) < 2 || len(args) > 3 || !regexp.MustCompile(`^v\d[\w.+-]*$`).MatchString(args[0]) {
		log.Fatal("usage, from the top of the tree: go run ./lab/release VERSION [FOLDER], with a version such as v4.4")
	}
	if err := release(".", args[0], args[1], platforms); err != nil {
		log.Fatal(err)
	}
}

func release(tree, version, out string, platforms []platform) error {
	common, err := commonFiles(tree)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	var sums []byte
	for _, p := range platforms {
		files := maps.Clone(common)
		if err := errors.Join(p.addProgram(files, tree, version), p.addLicences(files, tree)); err != nil {
			return err
		}
		name := fmt.Sprintf("relay-%s-%s-%s", version, p.os, p.arch)
		archive, err := files.pack(name)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(out, name+".tar.gz"), archive, 0o644); err != nil {
			return err
		}
		sums = fmt.Appendf(sums, "%x  %s.tar.gz\n", sha256.Sum256(archive), name)
		log.Println(filepath.Join(out, name+".tar.gz"))
	}
	return os.WriteFile(filepath.Join(out, "SHA256SUMS"), sums, 0o644)
}

func commonFiles(tree string) (files contents, err error) {
	if files, err = manual(os.DirFS(tree)); err != nil {
		return nil, err
	}
	for _, shell := range []string{"bash", "fish", "zsh"} {
		if files["completions/relay."+shell], err = (platform{}).goTool(tree, "run", "./cmd/relay", "completion", shell); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// goTool leaves out the C compiler and the caller's flags, since those differ between machines.
func (p platform) goTool(tree string, args ...string) ([]byte, error) {
	cmd := exec.Command("go", args...)
	cmd.Dir, cmd.Stderr = tree, os.Stderr
	cmd.Env = append(os.Environ(), "GOOS="+p.os, "GOARCH="+p.arch, "GOAMD64=v1", "GOARM64=v8.0", "CGO_ENABLED=0", "GOFLAGS=-trimpath -buildvcs=false")
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("go %s: %w", strings.Join(args, " "), err)
	}
	return out, nil
}

func (p platform) addProgram(files contents, tree, version string) error {
	scratch, err := os.MkdirTemp("", "relay-release")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	program := filepath.Join(scratch, "relay")
	if _, err = p.goTool(tree, "build", "-o", program, "-ldflags=-X example.com/relay/internal/admin.release="+version, "./cmd/relay"); err == nil {
		files["relay"], err = os.ReadFile(program)
	}
	return err
}

var licence = regexp.MustCompile(`(?i)^(licen[cs]e|copying|notice|patents)`)

// addLicences adds those of Go, and of each module that is linked into the program.
func (p platform) addLicences(files contents, tree string) error {
	const format = `{{if .Standard}}go {{.Root}}{{else if not .Module.Main}}{{.Module.Path}} {{.Module.Dir}}{{end}}`
	listing, err := p.goTool(tree, "list", "-deps", "-f", format, "./cmd/relay")
	if err != nil {
		return err
	}
	for _, line := range slices.Compact(slices.Sorted(strings.Lines(string(listing)))) {
		module, folder, _ := strings.Cut(strings.TrimSpace(line), " ")
		entries, err := os.ReadDir(folder)
		if err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.IsDir() || !licence.MatchString(e.Name()) })
		if len(entries) == 0 {
			return fmt.Errorf("%s has no licence in %s", module, folder)
		}
		for _, e := range entries {
			if files["licences/"+module+"/"+e.Name()], err = os.ReadFile(filepath.Join(folder, e.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// pack records no time and no owner.
func (files contents) pack(folder string) ([]byte, error) {
	var archive bytes.Buffer
	zipped := gzip.NewWriter(&archive)
	w := tar.NewWriter(zipped)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		header := &tar.Header{Name: folder + "/" + name, Size: int64(len(files[name])), Mode: 0o644}
		if name == "relay" {
			header.Mode = 0o755
		}
		if err := w.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := w.Write(files[name]); err != nil {
			return nil, err
		}
	}
	err := errors.Join(w.Close(), zipped.Close())
	return archive.Bytes(), err
}
