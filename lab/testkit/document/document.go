// Package document checks an OpenAPI document against the code that serves it.
package document

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

// Check expects the document to have exactly some routes, and a schema with the JSON fields of each value.
func Check(t *testing.T, text []byte, routes []string, values ...any) {
	t.Helper()
	var document struct {
		Paths      map[string]map[string]any
		Components struct {
			Schemas map[string]struct{ Properties map[string]any }
		}
	}
	if err := yaml.Unmarshal(text, &document); err != nil {
		t.Fatal(err)
	}
	agree := func(what string, code, documented []string) {
		slices.Sort(code)
		if slices.Sort(documented); !slices.Equal(code, documented) {
			t.Errorf("%s:\nthe code has     %q\nthe document has %q", what, code, documented)
		}
	}
	var documented []string
	for path, methods := range document.Paths {
		for method := range methods {
			if method != "parameters" {
				documented = append(documented, strings.ToUpper(method)+" "+path)
			}
		}
	}
	agree("routes", routes, documented)
	for _, value := range values {
		var names []string
		kind := reflect.TypeOf(value)
		for field := range kind.Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "-" {
				names = append(names, name)
			}
		}
		agree(kind.Name(), names, slices.Collect(maps.Keys(document.Components.Schemas[kind.Name()].Properties)))
	}
}
