package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"sync"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText reads a file that a person may have saved, in UTF-8. A byte-order mark is dropped, or may say that it is UTF-16.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Text(data)
}

// Text is ReadText for bytes from elsewhere.
func Text(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}

// readTOML refuses a setting that it does not know, and shows the line of any mistake.
func readTOML(path string, into any) (text []byte, err error) {
	if text, err = ReadText(path); err != nil {
		return nil, err
	}
	return text, located(path, toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into))
}

func located(path string, err error) error {
	if at, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := at.Position()
		return fmt.Errorf("%s:%d: %w\n%s", path, line, at, at.String())
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeTOML(path string, v any) error {
	text, err := toml.Marshal(v)
	if err != nil {
		return err
	}
	return replaceFile(path, text)
}

// DecodeJSON reads one value that no other reader could take for another: each name is exactly a field's, and given once.
// An error names its line, if that is known.
func DecodeJSON(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if e, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", lineAt(text, int(e.Offset)-1), err)
	}
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("line %d: %s cannot be a %s", lineAt(text, int(e.Offset)-1), e.Field, e.Value)
	}
	switch rest := bytes.TrimLeft(text[decoder.InputOffset():], " \t\r\n"); {
	case err == io.EOF:
		return errors.New("it is empty")
	case err != nil:
		return err
	case len(rest) > 0:
		return fmt.Errorf("line %d: there is more text after the end", lineAt(text, len(text)-len(rest)))
	}
	return CheckNames(text, into)
}

// CheckNames refuses a repeated or misspelt name in JSON that has been decoded into a value. The
// standard decoder matches names in any case, and takes the last of several, where other readers may not.
func CheckNames(text []byte, into any) error {
	walker := json.NewDecoder(bytes.NewReader(text))
	walker.UseNumber()
	if err := checkNames(walker, reflect.TypeOf(into)); err != nil {
		return fmt.Errorf("line %d: %w", lineAt(text, int(walker.InputOffset())), err)
	}
	return nil
}

// checkNames walks over the next value, which is of some type.
func checkNames(walker *json.Decoder, t reflect.Type) error {
	token, err := walker.Token()
	if _, nested := token.(json.Delim); err != nil || !nested {
		return err
	}
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	inner := reflect.TypeFor[any]()
	if t.Kind() == reflect.Slice || t.Kind() == reflect.Array || t.Kind() == reflect.Map {
		inner = t.Elem()
	}
	for seen := map[string]bool{}; walker.More(); {
		if token == json.Delim('{') {
			key, err := walker.Token()
			if err != nil {
				return err
			}
			name := key.(string)
			if t.Kind() == reflect.Struct {
				inner = fieldsOf(t)[name]
			}
			switch {
			case inner == nil:
				return fmt.Errorf("unknown field %.64q", name)
			case seen[name]:
				return fmt.Errorf("%.64q is given twice", name)
			}
			seen[name] = true
		}
		if err := checkNames(walker, inner); err != nil {
			return err
		}
	}
	_, err = walker.Token()
	return err
}

var fieldTypes sync.Map // What fieldsOf has found, by structure.

// fieldsOf returns the types of a structure's fields, by their names in JSON.
func fieldsOf(t reflect.Type) map[string]reflect.Type {
	if known, ok := fieldTypes.Load(t); ok {
		return known.(map[string]reflect.Type)
	}
	fields := map[string]reflect.Type{}
	for _, f := range reflect.VisibleFields(t) {
		if name, _, _ := strings.Cut(f.Tag.Get("json"), ","); f.IsExported() && name != "-" {
			fields[cmp.Or(name, f.Name)] = f.Type
		}
	}
	fieldTypes.Store(t, fields)
	return fields
}

// WriteJSON replaces a file in one step, so that nobody ever reads half of it.
func WriteJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, append(text, '\n'))
}

// lineOf finds a setting such as connector.pairs.0.fee in a TOML file. If that
// was left out, it finds the nearest section that is there.
func lineOf(text []byte, setting string) int {
	var parser unstable.Parser
	parser.Reset(text)
	line, longest, section, repeats := 1, 0, "", map[string]int{}
	for parser.NextExpression() {
		e, name, offset := parser.Expression(), "", 0
		for key := e.Key(); key.Next(); {
			name, offset = name+string(key.Node().Data)+".", int(key.Node().Raw.Offset)
		}
		switch e.Kind {
		case unstable.KeyValue:
			name = section + name
		case unstable.ArrayTable:
			repeats[name]++
			name = fmt.Sprintf("%s%d.", name, repeats[name]-1)
			fallthrough
		default:
			section = name
		}
		if len(name) > longest && strings.HasPrefix(setting+".", name) {
			line, longest = lineAt(text, offset), len(name)
		}
	}
	return line
}

func lineAt(text []byte, offset int) int {
	return 1 + bytes.Count(text[:min(max(offset, 0), len(text))], []byte("\n"))
}
