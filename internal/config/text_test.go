package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestJSONIsReadInOnlyOneWay(t *testing.T) {
	type item struct {
		Amount int `json:"amount"`
	}
	for text, good := range map[string]bool{
		`{"items": [{"amount": 1}, {"amount": 2}], "named": {"a": {"amount": 1}, "A": null}} `: true,
		`{"items": [{"amount": 1, "amount": 2}]}`:                                              false,
		`{"items": [{"amount": 1, "\u0061mount": 2}]}`:                                         false,
		`{"items": [{"Amount": 1}]}`:                                                           false,
		`{"itemſ": []}`:                                                                        false,
		`{"named": {"a": {"AMOUNT": 1}}}`:                                                      false,
		`{"named": {"a": null, "a": null}}`:                                                    false,
		`{"items": []}} {"items": [{"amount": 2}]}`:                                            false,
	} {
		var into struct {
			Items []item           `json:"items"`
			Named map[string]*item `json:"named"`
		}
		if err := DecodeJSON([]byte(text), &into); good != (err == nil) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAReplacedFileKeepsItsMode(t *testing.T) {
	for name, replace := range map[string]func(string) error{
		"key":       func(path string) error { return AddKey(path, NewKey()) },
		"directory": func(path string) error { return WriteJSON(path, Entries{}) },
	} {
		path := filepath.Join(t.TempDir(), name)
		for _, err := range []error{WriteKey(path, NewKey()), os.Chmod(path, 0o440), replace(path)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if info, err := os.Stat(path); err != nil || info.Mode() != 0o440 {
			t.Errorf("%s: %v, %v", name, info.Mode(), err)
		}
	}
}
