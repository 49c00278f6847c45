package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"example.com/relay/internal/files"
)

// readTOML refuses a setting that it does not know, and shows the line of any mistake.
func readTOML(path string, into any) (text []byte, err error) {
	if text, err = os.ReadFile(path); err != nil {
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
	return os.WriteFile(path, text, 0o644)
}

// DecodeJSON reads one value with no unknown field. An error names its line, if that is known.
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
	switch {
	case err == io.EOF:
		return errors.New("it is empty")
	case err == nil && decoder.More():
		return fmt.Errorf("line %d: there is more text after the end", lineAt(text, int(decoder.InputOffset())))
	}
	return err
}

// WriteJSON replaces a file in one step, so that nobody ever reads half of it.
func WriteJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return files.Replace(vfs.Default, path, append(text, '\n'))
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
