package api

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"example.com/relay/protocol"
)

// valuesInSource finds the names that the wallet's code can send, by kind. A kind is the type of a constant, the field that a
// literal is put in, such as Deed.Action, or Refusal for a code that is spelt out where it is used.
func valuesInSource(t *testing.T) map[string][]string {
	values := map[string][]string{}
	add := func(kind string, e ast.Expr) {
		if literal, ok := e.(*ast.BasicLit); ok && literal.Kind == token.STRING {
			if text, _ := strconv.Unquote(literal.Value); text != "" {
				values[kind] = append(values[kind], text)
			}
		}
	}
	name := func(e ast.Expr) string {
		if qualified, ok := e.(*ast.SelectorExpr); ok {
			e = qualified.Sel
		}
		return fmt.Sprint(e)
	}
	for _, root := range []string{"..", "../../../protocol", "../../../client"} {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && (entry.Name() == "openpayments" || entry.Name() == "banking") { // Those have specifications of their own.
				return fs.SkipDir
			} else if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			for node := range ast.Preorder(file) {
				switch n := node.(type) {
				case *ast.ValueSpec:
					for _, value := range n.Values {
						add(name(n.Type), value)
					}
				case *ast.CallExpr:
					if len(n.Args) > 0 && slices.Contains([]string{"Refuse", "Explain", "Refusal"}, name(n.Fun)) {
						add("Refusal", n.Args[0])
					}
				case *ast.CompositeLit:
					for _, element := range n.Elts {
						if field, ok := element.(*ast.KeyValueExpr); ok {
							add(name(n.Type)+"."+name(field.Key), field.Value)
						}
					}
				case *ast.AssignStmt:
					for i := range min(len(n.Lhs), len(n.Rhs)) {
						add(file.Name.Name+" sets "+name(n.Lhs[i]), n.Rhs[i])
					}
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return values
}

func names[T fmt.Stringer](values ...T) (all []string) {
	for _, v := range values {
		all = append(all, v.String())
	}
	return all
}

// The types of webhooks are tested where they are made.
func TestTheDocumentHasEveryValueThatTheAPICanSend(t *testing.T) {
	type schema struct {
		Enum       []string
		Const      string
		Items      *schema
		Properties map[string]*schema
		Any        []*schema `yaml:"anyOf"`
		All        []*schema `yaml:"allOf"`
	}
	var document struct {
		Components struct{ Schemas map[string]*schema }
	}
	if err := yaml.Unmarshal(openAPI, &document); err != nil {
		t.Fatal(err)
	}
	listed := map[string][]string{}
	var collect func(string, *schema)
	collect = func(place string, s *schema) {
		if s == nil {
			return
		}
		if len(s.Enum) > 0 {
			listed[place] = s.Enum
		} else if s.Const != "" {
			listed[place] = append(listed[place], s.Const)
		}
		for _, part := range slices.Concat(s.Any, s.All, []*schema{s.Items}) {
			collect(place, part)
		}
		for field, part := range s.Properties {
			collect(place+"."+field, part)
		}
	}
	for place, s := range document.Components.Schemas {
		collect(place, s)
	}

	source, standings := valuesInSource(t), names(protocol.Active, protocol.Frozen, protocol.Closed)
	chosen := slices.DeleteFunc(slices.Clone(source["Mode"]), func(mode string) bool { return mode == "auto" })
	sent := map[string][]string{
		"Code":                   slices.Concat(source["Refusal"], source["Error.Code"]),
		"Order.mode":             source["Mode"],
		"Quote.mode":             chosen,
		"Payment.mode":           chosen,
		"Payment.state":          source["State"],
		"Hop.state":              slices.Concat(source["send sets State"], names(protocol.Prepared, protocol.Executed, protocol.Refunded)),
		"NameResult.result":      append(source["NameResult.Result"], string(protocol.CloseMatch), string(protocol.NoMatch), string(protocol.NoName)),
		"Account.standing":       standings,
		"ListedAccount.standing": standings,
		"AccountChange.action":   source["Action"],
		"AuditEntry.action":      slices.Concat(source["Action"], source["Deed.Action"]),
		"TokenRequest.scopes":    source["Scope"],
		"Info.scopes":            source["Scope"],
		"NamedToken.state":       source["accounts sets State"],
	}
	for place, values := range sent {
		for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
			if slices.Contains(listed[place], value) {
				continue
			} else if place == "Code" {
				t.Errorf("add this line to the schema Code in openapi.yaml:\n- {const: %s, description: \"WHAT IT MEANS.\"}", value)
			} else {
				t.Errorf("add %s to the enum of %s in openapi.yaml", value, place)
			}
		}
		for _, value := range listed[place] {
			if !slices.Contains(values, value) {
				t.Errorf("take %s out of %s in openapi.yaml: the code does not have it", value, place)
			}
		}
	}
	for place := range listed {
		if sent[place] == nil && place != "WebhookType" && !strings.HasPrefix(place, "Key.") {
			t.Errorf("say in this test where the values of %s come from", place)
		}
	}
}
