package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheReferenceSaysWhatTheCodeDoes(t *testing.T) {
	for name := range pages {
		want, err := render("../..", name)
		if err != nil {
			t.Error(err)
		} else if have, _ := os.ReadFile(filepath.Join("../..", folder, name)); string(have) != want {
			t.Errorf("%s/%s is stale: run go run ./lab/reference, and read the difference", folder, name)
		}
	}
}
